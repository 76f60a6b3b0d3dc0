# Leaders that cannot serve

## Problem

With 30 s of apply delay on one store, a restart of another gave the delayed store about half of the elections. A new leader applies its
inherited log first, so those shards served nothing for 30 s. A leader with that delay stopped at 32 MiB of unapplied writes, and `cluster status` stayed healthy.

The Raft host knew slow disks, slow links and the `CanLead` hook. Lag only ranked the successors of a handover. The balancer shed the leaders of a store whose
apply queue was full, but that queue holds 256 MiB, and a shard stops proposing at 32 MiB.

## Decision

**Detect the effect.** A leader records the time whenever its write path runs and could take a write, which is at least every 50 ms. The
record starts with the commit of the term's first entry. If it is 300 ms old for five ticks of the host, the leader hands over. That covers an unapplied
inherited log, both full queues, and an evaluation that hangs in a read, without naming any of them. It replaced the balancer's rule.

A shard whose unapplied entries are at their limit counts as serving until its applier has made no progress for 2 s, because [a flood](bug-write-flood-causes-elections.md) reaches that limit too.

**Do not count what another leader would suffer too.** Waits for a quorum or for a gateway's lease leave the record current. Starting the record at the
election would have moved the leadership for ever in a cluster whose links or disks are all slow.

**Hand over only to a better store.** The successor must report no lag. A store that gave up a blocked leadership reports lag for 5 s, so a
cause that follows the leadership, such as an expensive request, moves it at most twice in that time.

**Lag is the age of the oldest unapplied entry,** with a limit of 300 ms. A lagging store does not campaign while another voter can serve, for up to 1.2 s,
after which its log is presumed to be the only one that can win. It then commits its tail and hands over as blocked.

## Options not built

| Option | Why not |
|---|---|
| Lag makes `CanLead` false | The leader would refuse revocations that it can serve from its overlay. Under a bulk load all stores lag, and none would lead. |
| Hand over on lag alone | Pebble's write stalls of 260 to 560 ms would move leaders under ordinary load, although no write waits for them. |
| The balancer's lag flag for elections | It is sampled twice a second and lasts 5 s. A store with the longest log and one past stall would delay a failover by 1.2 s. |

## Tests

`TestLaggingStoreLeavesElectionsToOthers` and `TestLeaderThatCannotApplyHandsOver` run real processes with an apply delay of an hour. Both timed out before the change.
In three runs on a loaded machine, the longest write across the handover took 406 to 421 ms, and all 12 shards had committed a write 719 to 827 ms after the kill.
