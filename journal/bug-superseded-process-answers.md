# A superseded process reported a revoked token as valid

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** c1's host was cut off, and c1 started elsewhere from its volume. b1 and the new process committed a revocation while a1 was isolated. Once the first process reached a1, its gateway answered valid, indefinitely if its disk hung.

**Cause.** Raft streams refused an earlier incarnation, but a gateway counted probe replies by store ID alone. A grant's witness had the same flaw in both directions: a superseded witness, and a superseded leader with a current witness. The process also waited for an fsync before it stopped.

**Fix.** A store's probe responses carry the incarnations that it knows, whenever they change. A reply does not count if another reply of its round names a later incarnation of its store. Every majority has such a voter, because a process is verified only after all other voters have recorded it. A grant request names the witness's incarnation and the one that it knows of the leader. The host now stops without waiting for the disk, and rewrites the mark directly.

**Other options.** Exiting sooner only narrows the window. Having the store refuse the first host's gateway does not help any other gateway that reaches both processes.

**Tests.** `TestSupersededProcessNeverAnswersFromItsLog` on processes, `TestProbeCountsNoSupersededProcess`, `TestGatewayStoreDoesNotCountWithASupersededProcess` and `TestSupersededProcessStopsWhileItsDiskHangs`. Without the fix, the simulation's fault `second-host` failed 14 of 20 seeds.

**Cost.** 18 bytes per message with grant requests, and a few map reads per probe round; not measured. The rule holds once the gateway and both stores are upgraded.
