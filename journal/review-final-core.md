# Final review of the Raft host, the log and placement

The reviewer is a language model that wrote none of this code. It read `internal/raft/multiraft`, `internal/raft/raftlog`,
`internal/cluster/placement` and `internal/topology` against the source of etcd raft v3.7.0, and filled a real file system.

## A store could lead one term twice (fixed)

**Assumption.** Every message that Raft does not attach to a log write may be sent at once.

**What the library does.** `raft.send` holds back only `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp`. `MsgVote` leaves
before the candidate's term is durable. Its own vote waits for the disk, but `stepCandidate` does not need that vote: the two
other voters are a majority.

**Consequence.** Store 2 has a stalled disk and an unsynced entry 4. It wins term 3, sends its first entry as index 5 to
store 1 alone, and is killed. The high-water mark rightly finds nothing lost, so it restarts in term 2 with a log that ends
at 3. Store 3 repeats its vote for term 3, and the two commit new entries 4 and 5. Store 1 now matches them at index 5,
term 3, and keeps its own entry 4. The simulation reports `index=4 is applied with term=2 data=2, expected term=3`. The
simulation already rejected two leaderships of one term, but its random schedules had not reached one.

| Option | Verdict |
|---|---|
| Hold the vote responses until the candidate's term is durable | Its fsync would overlap with the voters'. But a vote for the longer, unsynced log could still reach the restarted process, in its second campaign for that term. Not built. |
| Hold the vote requests | Chosen (`deferVoteRequests`). It is the order that synchronous storage writes give. |

An election or a transfer now takes one more fsync, which was not measured; checks and writes take none. `electionSyncCount`
rose from 3 to 4. `TestCandidateRequestsVotesOnlyOnceItsTermIsDurable` failed in 3 of 3 runs before the change, and a scripted
schedule shows the divergence without the rule and none with it.

## A full disk under direct I/O (one fix)

A temporary test wrote to a log with 8 MiB segments on a loop-mounted ext4 of 48 MiB until a write failed. A ballast file of
random size moved the point of failure, and entries were of random size up to 20 KiB, 1 MiB or 7 MiB. It then reopened the log on
the full disk, compared every entry, deleted the ballast, wrote again, and compared again. The test is not kept, because
mounting needs privileges. XFS, and a whole node on such a disk, were not tested.
A timeout ended the run before the fix after its 21st failed write, so only 20 of its comparisons are certain to have finished.

| 21 rounds each | Before the fix | After |
|---|---|---|
| Acknowledged entries lost, or failed ones visible | none | none, of 10,763 |
| Error | `ENOSPC` | `ENOSPC` |
| Rounds that ended in a frame's write, and not at the creation of a segment | 21 | 4 |
| Free space afterwards, in the 7 rounds with small entries | 0 to 4 KiB | 72 to 7,696 KiB |

A failed `fallocate` keeps the blocks that it has found. The allocator left that file behind, so preparing the *next* segment
took all remaining space from the active segment and the state database. The store's check for 16 MiB of free space also runs before
recovery deletes such files. The file is now deleted at once (`TestFailedPreallocationLeavesNoFile`).

## Other assumptions, checked by reading

| Assumption | Verdict | Source in etcd raft |
|---|---|---|
| Responses are delivered in order, after all earlier writes, also if their own write is empty | Holds: `submitAppend` queues an empty write behind unsynced ones | `newStorageAppendMsg`, `raft.send` |
| A commit index alone need not be written | Holds. An append that carries a configuration change also commits the previous one, and both are one atomic write. | `MustSync`, `raftLog.maybeAppend` |
| Apply receives only locally durable entries | Holds | `raftLog.maxAppliableIndex` |
| Raft never reads the data of an entry from `Storage.Entries`, so placeholders suffice | Holds: it reads sizes, terms and types | `raftLog.slice`, `hasUnappliedConfChanges` |
| The log may be truncated during a call to `Storage` | Holds: `ErrCompacted` leads to a snapshot, and unapplied entries are never truncated | `raftLog.term`, `maybeSendAppend` |
| `Propose` does not retain its argument | Holds: the entry is cloned | `raft.appendEntry` |
| Entries and messages may be retained, and share pointers with a received batch | Holds: a conflict copies the array, and the codec copies the received bytes | `unstable.truncateAndAppend` |
| The snapshot that is sent may be newer than the one that Raft asked for | Holds: any acknowledgement that reaches the log ends the snapshot state | `stepLeader` |
| A snapshot can be refused or only advance the commit index | Handled: the sink is aborted unless Raft emits the snapshot | `raft.restore` |
| Raft silently replaces a second pending configuration change by an empty entry | Prevented by `changeIndex` | `stepLeader` |
| The exit from a joint configuration is dropped during a transfer | Handled by `resumeJointExit` | `raft.appliedTo` |
| `MsgTimeoutNow` bypasses PreVote and the CheckQuorum lease | Harmless: confirmation reads terms and uses neither that lease nor ReadIndex | `raft.Step`, `stepFollower` |
| A heartbeat's commit index is trusted without a log match | Guarded by `checkHeartbeat` | `raft.handleHeartbeat` |

Segment creation, recycling and deletion, the topology file and the metadata state each sync the file before its rename, where
it has new contents, and the directory after it. Nothing was found in placement or topology.

## Left as it is

- An error from a direct write names the file as it was opened, `N.spare`, although it is `N.log` by then. The message also has the segment number.
- A frame rewrites the end of its predecessor's last block. That is safe if a power loss leaves each sector either old or new.
  (Since fixed, because a sector can also be left unreadable: [raft-log.md](raft-log.md#torn-sectors).)
- Only tests call `topology.NewCache`, those of several packages.
