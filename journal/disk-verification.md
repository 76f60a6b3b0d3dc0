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

That wait is unavoidable. `TestUnreachableFloorMayHideACommittedEntry` runs two histories that end with equal disks on all
three voters. In one the lost entry never left the leader; in the other it was committed, and both copies were rolled back. Any rule
that resumes the first loses an acknowledged write in the second. A leader could report what each follower has acknowledged, which would
lower some floors, but not after a reboot of all three, as in that test. Seeds without the overlap always recover.
