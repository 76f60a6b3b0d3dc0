# The outgoing voters committed a write after a change of voters

**Found by** a model's reading of the code, for the [argument about late voters](bug-late-voter-ends-the-wait.md). A deterministic test then showed the commit. No test goes on to the rollback.

**How it showed.** A leader proposed to replace two of three voters, and then a write. The two outgoing voters acknowledged both entries, and the write committed although neither incoming voter had it.
Suppose that all holders of the write then return to backups, and that the incoming voters have only the change. Raft completes the change by itself. The incoming voters have kept running, so they have no
[cold-start wait](cold-start-hold.md), and serve without the write and without the vault.

**Cause.** etcd raft uses a configuration from the moment at which it is applied. Until then the leader counts the previous voters, also for later entries. That is safe in Raft, but the cold-start wait assumes that
whoever knows a change and lacks a later write has a holder of that write in every quorum.

**Fix.** Until the leader has applied its change of voters, it counts a follower's acknowledgement only through that entry. Applying the change appends the entry that ends the joint configuration, and the
acknowledgements of that entry commit the rest with both majorities. Commit offers already waited for the same moment.

A transfer of the leadership needs an acknowledgement of the whole log. So a leader that must hand over, and cannot apply its change, steps down at its second attempt.

| Option | Result |
|---|---|
| Refuse proposals until the change is applied | Not built. Callers would see an error at every demotion. |
| Keep the acknowledgements, and count them later | Not built. It saves one round trip, but a store's new incarnation would have to void them too. |
| A waiting replica needs voters in every quorum of the previous set too | Not built. Two incoming voters of three are a quorum without any waiting replica. |
| **Count acknowledgements only through the change** | Chosen. It keeps one number, and forgetting an acknowledgement is always safe. |

**Tests.** `TestWriteAfterAChangeOfVotersNeedsTheIncomingVoters` and `TestLeaderThatCannotApplyAChangeOfVotersHandsOver`.

**Cost.** A write that is proposed between a change and its application takes two commits instead of one. Other writes pay one comparison for each acknowledgement. These are the medians of 20 writes directly after a change,
on four hosts in one process with a delay in each fsync:

| Fsync | Without a change | After a change, before the fix | After a change, now |
|---|---|---|---|
| 2 ms | 2.5 ms | 2.5 ms | 5.4 ms |
| 20 ms | 21 ms | 21 ms | 42 ms |

**What remains.** A new leader that inherits an unapplied change must commit its first entry with the previous voters, and so the inherited writes too. Their callers have been told that the outcome is unknown.
The leader evaluates no write before it has applied the change, so none is acknowledged by those voters alone. A check may reveal an inherited revocation one round trip before the incoming voters have it.
