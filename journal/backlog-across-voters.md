# The backlog of a vault outage

A ten-minute outage [lost all of its history](bug-outage-discarded-history-that-fitted.md) on disks that had room for it. The goal was that history
which fits on the stores' disks in two zones is never discarded, and that no write is refused while it fits.

## The arithmetic of that run

The layout had 24 shards with six voters on nine stores, so each store had 16 shards. The rates are measured. The free space at the start
is derived from the first refusal, which came when the backlog was half of the budget.

| | Per store |
|---|---|
| Log: 6,000 writes/s of 2.7 KB, two thirds of them here | 10.8 MB/s, or 6.0 GiB in ten minutes |
| Growth of the state: the disk lost 15 MB/s in all | 4.2 MB/s, or 2.3 GiB |
| Free at the start: 9 GiB of reserve, 3.4 GiB of room left at second 341, and 4.8 GiB written until then | 17.2 GiB |

| Rule | Room after ten minutes | Backlog to keep | Longest outage without a loss |
|---|---|---|---|
| Before: 9 GiB stay free | 5.9 GiB | 6.0 GiB | 590 s, with refusals from 341 s |
| 2 GiB stay free | 12.9 GiB | 6.0 GiB | 1,090 s |
| Also two copies instead of six: at most 6 shards, and 1 GiB of Raft log | 12.9 GiB | 3.3 GiB | 1,850 s, with refusals from about 1,780 s |

So the smaller reserve alone holds the ten minutes, and the division adds 70%. It would add 170% if the state did not grow. With three voters on three stores it adds at
most half. These three rows are calculated; the layout was not run again.

## Options

Only the last row of each table was built.

| Where the backlog is kept | Judgment |
|---|---|
| In the Raft log, with a truncation limit for each shard | All groups share its segments, which are freed oldest first. Compaction starts only when half of the log is dead, so keeping a third of the shards would gain 50%, and keeping two thirds nothing. Without the 32 GiB cap, its index would also take about 2% of the backlog in memory, and a start would read all of it. |
| Copied out only once space is short | The copy of half a disk would run at full speed, at the worst moment. |
| Copied steadily into the files that snapshots already use | One shard's file can be deleted alone, and the vault already reads them. It costs a second write during an outage. |

| Who keeps an entry | Judgment |
|---|---|
| Two fixed voters, and the others delete without asking | One of the two may be down, full, or new with a snapshot. The entry is then in one zone or none. |
| Voters in the order of a hash of shard and store | It needs no common topology, but 24 shards are too few to even out. |
| An order for each range of sequences | It is even for any traffic, but the vault would change its source all the time. |
| The vault or the metadata group assigns them | The vault is absent, and the metadata group may have no leader. |
| An order from the topology, and a deletion only of what earlier voters report in two zones | It adapts to a voter that is down or full, and to one busy shard, because the next voter keeps whatever it does not see kept. |

The order is greedy. Its first version counted only each store's shards, and a test with three shards on six stores showed its fault: the last shard found both idle stores
in one zone, so another store kept two. Ties now go to the zone that keeps the fewest.

## Why deletions leave two zones

Within one topology, a store relies only on voters that precede it. The first voters that have an entry in two zones therefore have nobody to rely on, and keep it.
Two topologies have two orders, in which two stores could rely on each other. So a store counts only reports of its own topology version, and publishes a report only after the
deletions that it has decided. A report of the newest version under which anyone deletes is then true, except for deletions under that same order.

A store also offers its Raft log, but only below half of its budget, where it is certain to have room to save it.

## Which entries a full store gives up

The oldest entries continue the vault's history, so each of them is restorable. The newest ones are useless without all before them, until the next image. Keeping the oldest also
means that a store does not withdraw what others have relied on, unless its state grows into the margin. And the next voter then sees that the new entries are not kept, and keeps them.

That has a side effect. With three voters and one shard, the third voter keeps the new entries alone once the other two are full, so the history stays complete for longer
than one disk lasts. That is reported like a loss, because it is in fewer than two zones.

The first design judged a discard at the moment of the deletion. That is wrong: stores with equal disks discard the same entries together, and each sees
the others' stale reports that they still have them. A store now remembers the range, and compares it with the current reports until the vault has passed it.

## The margin

The margin above `store.minimum_free_space` absorbs what the store writes before it can react: four memtables, four segments, and half of the minimum for the writes of one
interval. It is defended in two steps. When the free space reaches the margin, the Raft log is truncated. If that fails to keep half of the margin free, because a flush is late or a follower holds the
log, the newest saved files are deleted, four times a second. With one threshold for both, each second's writes would have eroded the saved entries while the truncation was under way.

## Scaled-down runs

Each store had a disk of 160 MiB and a minimum of 16 MiB, with 8 MiB of retained log, segments of 1 MiB and memtables of 2 MiB. An admin token overwrote 240 documents of
64 KiB while the vault was cut off, and an operator continued after the first refusal. At this size both builds leave 48 MiB free, so the runs show the division alone. Each row
is one run on three cores of an overloaded machine, at 1 to 6 MiB/s.

| Layout | Build | Written, MiB | First refusal | First discard | Shards with a gap | Least free, MiB |
|---|---|---|---|---|---|---|
| 12 shards, three voters on three stores | Before | 140 | 43 | Not logged | 12 | 38 |
| | After | 100 | None | None | 0 | 56 |
| | After | 220 | 108 | 126 | 12 | 36 |
| 24 shards, six voters on nine stores | Before | 200 | 68 | Not logged | 24 | 43 |
| | After | 320 | None | None | 0 | 42 |
| | After | 420 | 357 | 376 | 24 | 39 |

The earlier build's refusals put a store's budget at 86 and 97 MiB, which is 86 and 145 MiB of writes. So the division gained 1.5 times with three voters, and 2.6 times
with six, where six shards of sixteen allow 2.7. Three of the nine stores keep six shards and the others five, and those three fill first.

With a ten-minute outage scaled by 1/64 (276 MiB disks, 150 MiB written), the nine stores lost and refused nothing, and 158 MiB stayed free.

These runs preceded the tie-break by zone, and the change by which the vault archives the stores' entries before an image. In the run of 320 MiB, 5 of the 72 shards of the three copies took an image when the vault returned, and then filled the gap from the stores. Their first poll had
probably reached only voters that did not keep the shard.
A run of 240 MiB with both changes lost nothing either, but took 10 such images. That is still open: the vault could wait some seconds for the remaining stores before it decides that a gap needs an image.
