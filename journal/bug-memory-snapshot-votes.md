# A voter from a snapshot of its memory votes without its later acknowledgements

This bug is open.

**Found by** a model's reading of the code. A deterministic test then showed it, with a copy of the disk and the runtime directory and a step of the clock in place of a virtual machine.

**How it shows.** Voters A and B commit a write while C is cut off. A fails before the vault has the write, and B resumes from an earlier snapshot. B notices the [gap in time](bug-memory-snapshot-skips-the-wait.md), and waits
for the vault, which knows nothing newer. B and C then serve without the write. Only one zone was rolled back, so this breaks the promise of durability.

If the vault has the write, B keeps waiting. But A may return without knowing that the write was committed. It is then overwritten, and serves with C until a vault copy reports the fork. That case comes from reading.

**Cause.** A gap starts the cold-start wait, but no new [verification](disk-verification.md). The wait keeps the replica from proving freshness, and not from voting, acknowledging or leading.

**Why no rule is right in both cases.** Suppose instead that B was only paused from the moment of the snapshot, and that A failed without a write. B, C and the vault are then in the same states, and get the same messages.
So any rule that saves the write also stops the shard whenever one voter pauses for 3 s, or its clock steps forward, while another is down. That would last until the other returns, or until `trust-disk` and its quarantine.

| Option | Result |
|---|---|
| Verify again after every gap | Not built. It is the only complete fix, at the cost above. With more than three voters it needs a new incarnation, and today only a new process can start one. |
| Refuse votes until the others have reported their logs | Not built. It has the same cost, and is incomplete. B may resume as the leader, or acknowledge a leader whose term it had ended. |
| Either of those, until a timeout | Not built. If A answers, it has usually been elected with C and has committed the write again, so the rule would seldom matter. |
| Peers remember a counter of each process | Not built. Only A has seen the later value. |
| Read the hypervisor's generation ID | Not built. It would tell a snapshot from a pause where a hypervisor has one, but no test here can run a virtual machine. |

A machine that boots from the snapshot's disk, without its memory, is verified and loses nothing.

**Test.** `TestVoterFromAMemorySnapshotLosesNoUnarchivedWrite`, which is expected to fail.
