# Rebuild and forced recovery

## Problem

A shard that has lost two disks, and a cluster that has lost all of them, must continue from an older state. Three things
can then give a wrong answer: a revocation in the lost tail, a replica of the old history that comes back, and a gateway
whose index has entries that no survivor has.

## Choosing the mechanism

These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Replay the vault's rows through ordinary writes | It needs a quorum first, and the half-filled shard answers "unknown" for good tokens. |
| Make the survivor the only voter, and grow the group | Writes would be acknowledged by one disk, and one zone would have a majority. |
| Give every store a new ID, and re-form every group | The fencing is trivial, but healthy shards would go down and be quarantined too. |
| Add an incarnation number to every Raft message | It touches the hottest path, and every message type. |
| **Jump term, index and topology version to the time in microseconds** | Chosen. |

After the jump an old replica is, to Raft, a member that lags or no member. The new state reaches the other voters as an
ordinary snapshot. A counter plus one would not do: the highest value may be on a store that is down, or in an earlier
recovery that was itself lost. A rebuild is the same code with no survivor and no earlier topology.

Sequences have only 46 bits in the gateway, so they cannot hold the time. They jump by 2³², plus 2¹⁸ for each second since
the newest known entry. That allows about 8,000 recoveries.

The metadata group is re-formed every time, even if it has a quorum. Otherwise it could commit a rival to a topology that
it never saw.

The seed decides between its own log and the vault's offer, because only it can compare hashes. A longer log is not
always newer: its end may be a deposed leader's. The seed keeps its uncommitted tail, since the lost leader may have
acknowledged it, but the stated interval starts at the last entry known to be committed.

The wait for old leases needed no new code. The first roster has one holder that never acknowledges, and a new leader
already assumes that every roster member holds a lease.

## The quarantine

It is one validity row, read by `registry.Decide`. An unknown token is refused too, because its issuance may be what was
lost. A token known to be revoked could safely be reported as invalid. It is refused as well, so that the rule is one
sentence; `token get` shows its state.

## What the tests found

- **Two paused stores are a working quorum when they resume.** They learn of the recovery from their next probe, up to
  200 ms later. So a leader acts only while its node has recently asked every store for a topology. With that condition
  removed, the test with paused stores reported a revoked token as valid in its first run. The test with old disks
  passed without it, in one run.
- **No process test depended on the uncommitted tail.** With the tail ignored, the forced recovery test still passed. A
  store test with an isolated leader and a power cut now fails on that change.
- **`recovery status` right after `force` could report no shard**, because it reached a node that had not been probed yet.
  The start now waits until the reachable nodes have the topology.
- **A store panicked in the third rebuild of 270 MB.** Replacing a state opens a replica while the store runs, and the
  maintenance loop searched its log before the host had reset it. Maintenance now skips a replica that has not started.
  The small tests had never hit the window, and no test reproduces it. Restarting the store finished that rebuild.
- **That crash also showed seeded shards as awaiting the vault**, when they waited for the crashed voter. The status now
  asks the stores, and names the unreachable ones.

The measured times are in the [manual](../docs/disaster-recovery.md). A rebuild of 270 MB took 10 to 14 s, of which 5 s is
the fixed wait.

## The timeline's suggestion

The largest burst is often the initial import, and restoring to before it would remove everything. So bursts are weighted by
operation, and a principal's creations never move the suggested time before its deletions. The baseline is the lower
quartile, because the median is the incident's own rate once that fills half of the window. The weights and thresholds
were not tuned on real incidents.

## Duration of a small recovery

A local cluster (`tessaly dev up`: 3 nodes, 3 vault copies, 12 shards) with 20,000 accounts and 204,000 tokens, loaded by
`tessaly bench load --accounts 20000 --tokens 200000 --preload-document-bytes 4096`, which is 270 MB per store. One
32-core machine whose load average was 90 to 120 from other work; three runs each. Larger data has not been measured.

| From the first command until | Rebuild | Forced recovery from one survivor |
|---|---|---|
| `approve` returns | 6.7, 6.7, 4.7 s | 0.4, 0.5, 0.5 s |
| Every shard serves, the 5 s wait for old leases included | 12.6, 14.4, 10.4 s | 13.1, 11.1, 11.9 s |

## Epoch numbers

An epoch's Raft term, Raft index and topology version equal the time in microseconds, and its sequences start at 65,536 for each second since 2025. So every abandoned history is lower, even one that no reachable machine knows, unless a shard averaged more entries per second than that since its recovery. An earlier release, or an abandoned epoch whose clocks were ahead, can leave a vault copy above the cluster's sequences.

A starting store asks the others for a newer topology. If one does not answer, it also waits up to 2 s for the vault. An epoch's first leader releases nothing until every old lease has ended.

A forced recovery keeps the unconfirmed end of the surviving log, and a store that returns with a newer log before the shard has started takes it over. After `trust-disk`, a second voter needs a snapshot only if its log lacks over 8 MiB of the newest one, or differs from it. If a store cannot save an abandoned replica, it keeps the replica.

## Lost request IDs

A shard that comes from the vault lacks recent request IDs in three cases: a segment is unreadable, the copy lacks entries of its last 16 minutes (also from before an earlier recovery), or the IDs exceed 256 MiB. For 16 minutes, it then answers `UNAVAILABLE` to these writes, because they may be repeats:

- a write whose `request_id` the caller chose, or that predates the recovery, including a revocation by account name or prefix;
- the Go client's issuance of a supplied token ID.

The revocation of one token is exempt. So are the other new writes of the Go client and the command line, and writes without a `request_id`. While commit times are over 16 minutes ahead of the clocks, the refusals last until one leader has led the shard for 16 minutes, and cover the IDs from before its term.

## What a returned revocation covers

- If the surviving log ends with entries that never committed, a lost revocation of a name or prefix also covers the records with their sequences.
- A prefix revocation that comes from another shard has no sequence on this one. A shard that has the same revocation, or a later one, does nothing. Otherwise it revokes everything before its first token that was issued over 5 s after that revocation, or after the recovery.
- The other shards also send a revocation that was interrupted in the 16 minutes before `missing_since`, because its repeat may be lost. After `--allow-missing-copies`, a shard that was down sends its own once it has a leader.
- A copy whose storage was created after `missing_since` does not use up its one report, so that its former storage can still send one if it returns.
