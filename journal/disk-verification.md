# Restarting from an older disk

## Problem

Stores A and B commit a revocation while C is cut off. A goes down, B returns with an earlier copy of its disk, and C
rejoins. With plain Raft, B and C elect a leader without the revocation. The starting rule was: a restarted voter
trusts a high-water mark within one boot, and otherwise asks enough voters to intersect every quorum, then votes only
above the highest term and for logs as new as the newest.

## Method

`simulation_test.go` runs real etcd raft nodes with the product's `inquiry` and message checks, on three or five
voters, with delayed, reordered and lost messages, unsynced writes, kills, reboots, whole-cluster restarts and older
disks. It checks one leader per term, one entry per applied index, and recovery once faults end. It has no
configuration changes; those are covered by tests on real hosts only.

6,000 seeds committed 191,481 entries during faults without a violation. Each rule is also left out in turn:

| Rule left out | Detected by | Violation |
|---|---|---|
| The inquiry | random seeds and a script | two leaders in a term; a replaced entry |
| Vote floor | random seeds | a replaced entry |
| Heartbeat check | random seeds | Raft panics: commit index out of range |
| New term after a follower's loss | random seeds | the follower never catches up |
| Term floor | a script | two leaders in a term |
| Second round | a script | a replaced entry |
| The last voter's reply | a script, five voters | a replaced entry |

The last three are too rare for a few hundred random seeds, hence the scripts.

## What changed in the starting rule

- **Intersecting every quorum is not enough.** With five voters, B's old acknowledgement is at the leader, three others
  reply without the entry, and then one of them receives it. The entry commits with B's lost copy, and B helps the
  other two to replace it. Every other voter must reply. With three voters that is the same rule; with five, one dead
  voter now keeps a rebooted one waiting.
- **One round is not enough, even with three.** C replies, then receives the entry; the leader commits with B and C
  before its own fsync, is killed, and replies without the entry. Holding acknowledgements until the leader's fsync
  would also fix this, but would block a stalled leader's handover. A second round costs one round trip per reboot.
- **Reports wait for the reporter's queued writes.** A position that was only in memory could vanish in a crash, and
  leave a floor that no log meets.
- **The mark has an epoch.** A bare sequence number would vouch for an older disk once that disk had written enough to
  pass it. Each replica records the epoch in which it was verified, and an invalid mark starts a new one.
- **A replica created on demand is verified too**, since the old disk may predate it. Asking all voters would prevent
  replacing a dead one, so a confirmed learner needs only the leader and a majority.
- **Clamping a heartbeat's commit index to the last index is wrong.** The old disk may hold a different, uncommitted entry
  at that index. Heartbeats carry the entry's term.

## What the simulation found

Recovery was expected whenever only one disk at a time is older. Seed 129 of the first version showed otherwise: two
followers reboot and take their floor from the leader's log, then the leader's disk goes back, and no log meets the floor.
The followers cannot tell this from having lost those entries themselves, in which case they were committed. The group stays
leaderless until an operator decides. That happened in 31 of the 6,000 seeds, half of which allow the overlap.

The simulation then dropped every floor, as an operator might. Committed entries were replaced in 9 of 5,000 seeds, so the
override's documentation says to force only a majority that includes the newest log.

That wait is unavoidable. A test of the reimplemented Raft host, since deleted with it, ran two histories that end with equal disks on all
three voters. In one the lost entry never left the leader; in the other it was committed, and both copies were rolled back. Any rule
that resumes the first loses an acknowledged write in the second. A leader could report what each follower has acknowledged, which would
lower some floors, but not after a reboot of all three, as in that test. Seeds without the overlap always recover.

## Incarnations

**Problem.** Two sequences on real processes elected a leader without an acknowledged revocation. In one, a store ran with a second
runtime directory, as on another host, and then returned to its first with the disk that the first mark described. In the other, the runtime
directory lay on the data's disk and was rolled back with it. The wrong assumption was that a mark sees every run of its store.

| Option | Verdict |
|---|---|
| Peers refuse the streams of an earlier incarnation, and the store then drops its verification | Not enough alone: a gateway reads its own store's term as a witness for a leader, on no Raft stream. And a running replica would have to become unverified. |
| Peers remember the last incarnation that asked them, unordered | A peer that was not asked cannot tell a later one from an earlier one. |
| **An ordered incarnation, and one voter's reply before a replica resumes** | Chosen. Every voter has recorded a later incarnation before that could vote, and a replica is useless without a second voter anyway. |

The refusal of streams remains as a second layer, for a paused process whose copy has run. The high half of an incarnation counts, and
the low half is random, since two copies of a disk would otherwise choose the same one. A mark of the first release counts as none.

A mark on another disk than the data's was considered, but a snapshot of a virtual machine covers all its disks. So only tmpfs counts.
Local clusters link their runtime directories into `/dev/shm`.

## Copying the tail instead of keeping a floor

**Problem.** After a power cycle, two voters took the third one's uncommitted entries as their floor. With that one slow or dead they were
verified and had no leader: `TestTwoVerifiedVotersServeWithoutTheLongestLog` timed out after 3 minutes.

A floor at the reported commit index is unsafe, because the tail may be committed with an acknowledgement that the rebooted disk has lost.
So the voter copies the tail first. That equals a delayed append from the leader of the tail's last term. The copy carries the source's commit
index, on which Raft's rule for configuration changes depends. Every voter is asked, so the second rebooted one can copy from the first.

The floor remains for a replica that needs a snapshot or a long catch-up, and beside a peer of the first release.

The first argument for that was wrong: "what the replica lacks is committed, so another voter has it and copies the short rest". Only a rebooted
voter copies. In the simulation a leader was cut off from its one follower, truncated its log, and reported an uncommitted tail to a third voter that had just rebooted.
That one could copy nothing and would not vote for the follower. Both were reported as verified when the leader's zone was cut off, 50 ms later.

| Option | Verdict |
|---|---|
| Vote for the follower | Unsafe: the rebooted disk may have acknowledged that tail. |
| Stay in the inquiry until the log is complete | Only a leader sends a snapshot, and only to a replica that takes part. Its vote may also be needed to elect that leader. |
| Let running voters copy the tail too | It gains little: the reporter can be elected, and then replicates its tail, in about the same time. Not built. |
| **Take part, but be reported as verified only at the floor** | Chosen. Of two verified voters, the newer log meets both floors. |

So the wait itself remains, from the report until one other voter has the tail. An older disk that needs a snapshot is the same case, and the simulation no
longer waits it out. `cluster status --wait` already waited, through the node's problems.

## A replaced disk

The old store ID stayed a voter until its successor had copied the shard, and a voter that rebooted meanwhile waited for it for good. A leader
now drops any voter whose ID has left the topology. The inquiry needed no change, and still believes only a shard's own log: a topology can be
ahead of it. The cost is that the replaced disk, should it turn up, can no longer stand in for a second lost one.
