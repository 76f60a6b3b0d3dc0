# A seal resumed the history that a recovery had abandoned

**Found by** a model's review of [seals](bug-two-zones-do-not-serve.md), and then shown on processes.

**How it showed.** C fails, and A stops with a seal at B. B is cut off and keeps running. The operator trusts a backup of A together with C, and revokes a token. Both fail, A boots from the sealed disk, and A and B call the token valid.

| A's own disk returns | Release 8c07e75 | With seals |
|---|---|---|
| With its mark, after the backup ran on another host | Valid | Not run |
| Without a reboot, after the backup ran on the same host | Not valid | Not run |
| After a reboot | Not valid | Valid |

The first row remains. It needs no seal: two stores with their marks are a quorum, as after a [forced recovery](bug-later-history-is-ignored.md).
To them it is a restart of two processes while C is down, after which they must serve. No refusal helps either: it also shows if both processes have ended before the recovery, and a mark does not expire.
`TestFirstMachineOfATrustedCopyResumesNoAbandonedHistory` marks it.

A refusal on their side was built and dropped: a replica resumed only on the report of a peer that was itself verified. That test then passed, but `TestTwoStoresServeAfterAllHaveStoppedInTurn` timed out, because
any two restarted stores then wait for the third. It would also leave the case in which B keeps running. An expiring mark would not cover a first machine that starts soon after the recovery.

**Cause.** A recovery refused only for a seal that a reachable disk had. To A and B the history is an orderly reboot during C's outage, in which they must serve, so only the recovery can prevent it.

**Fix.** Where trusting disks would re-form a group, both recovery commands assume that an unverified disk has a sealed copy, and refuse while another voter's node is unreachable. Three things end that:

- `--witness-stopped`. A witness keeps seals only in memory.
- The replica has waited for 21 minutes, so any seal has expired.
- A reachable voter holds a *witness limit* of that store which excludes the absent one. A store sends it when it stops in order or loses a voter, and seals accordingly until it has withdrawn it. So the usual case, a reboot during a zone's outage, needs no flag.

| Threat | Rule |
|---|---|
| The sender crashes | It logs a limit before it sends it, and the withdrawal after the reply. |
| The sender is rolled back | Its verification asks the holder, whose report has the limit. |
| The sender is the backup | It sends no active limit until it has verified every replica, which uses up any seal. |
| The command goes to a node of an earlier release | No store writes or accepts a seal while a node is below format level 3. |
| The holder is rolled back | The sender's disk is then current, and has its own seal. It sends the limit again to each new incarnation. |
| A limit arrives after its withdrawal | Limits are ordered by incarnation and sequence. |
| A new voter replaces the absent one | A limit lists the allowed witnesses. |
| Both peers have failed | A limit is logged only for a peer that has just answered. |

**The first fix was incomplete.** An independent model-run test gave the refused backup SIGTERM and started it again. Its final limit excluded every witness, `trust-disk` succeeded, and the revoked token was valid.
A backup that was verified in only some groups did the same when it lost a voter, since limits are per store. Reading the code also showed that only the node that gets the command refuses, which an earlier release does not.
The two rules above for the backup and the earlier release end these. Another such test started the backup with release 31139cc, which still sends that limit. So a limit now carries a flag, without which neither its holder
nor the recovery counts it. A store of that release therefore needs `--witness-stopped` or the wait. If both the sender and the holder are older disks, which the
[assumptions](../docs/guarantees.md#assumptions) exclude, a withdrawn limit can count again.

**Rejected.** A witness that voids its seals when it is cut off: with A rebooting and C down, it always is. Depositing seals in the vault: a cluster may have none, and it must have no say in a live answer. A refused connection as proof that the
witness has ended: firewalls refuse too. Refusing only a disk that is known to be older: a snapshot from the moment of C's failure is not.

**Tests.** `TestWitnessThatMissedARecoveryConfirmsNoSeal` and `TestTrustingDisksAfterACrashDuringAnOutageNeedsNoFlag` on processes, and `multiraft/witnesslimit_test.go`. The other tests of `trust-disk`, `tessaly verify` and the simulation now pass the flag.

**Cost.** `trust-disk` needs the flag or the wait after simultaneous failures, and if the reachable voter failed before the unreachable one. If C fails while it holds A's limit, as during a restart of A or B, A's later reboots in that outage have no seal.
`TestRebootWhileAZoneIsDownNeedsNoOperator` marks that, and [the withdrawal](bug-restarted-voter-counted-as-stopping.md) now starts at the first contact.
`trust-disk` also needs the flag or the wait if the store had an unverified replica when it stopped or lost the voter.
An orderly stop takes two more round trips and fsyncs, at most 1 s while the own disk works.
