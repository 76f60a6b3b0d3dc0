# Immutable index files for the vault

## Problem

The vault had one local Pebble index of its whole history, and had only been run with a few million writes. An earlier model-run review measured one shard at 0.14, 1.4 and
4.2 million writes, and extrapolated to 14 days at 6,000 writes/s, a factor of 1,700. Its measurements were not repeated.

| Operation | At 4.2 million | Its estimate for 7.3 billion |
|---|---|---|
| Local index | 1.5 GB | 2.7 TB |
| Rebuilding it, offline | 54 s | 12 to 25 hours |
| A timeline of 14 days | 0.95 s | 27 minutes |
| The scan of `vault revocations` | 3.0 s | 90 minutes |
| Verifying 2% | 10.5 s | 10 days or more for all |
| Pruning a day | 4.1 s | 7 hours daily |
| Extending the retention | 358,000 requests for a shard's 89,600 segments, and again six hours later | 24 hours a pass |

## Options

| Option | Verdict |
|---|---|
| A larger block cache | The review's prototype cut a verification's reads from 2.3 million to 57,000, because Pebble charges its memtables to the cache. Taken, at 384 MiB. It bounds neither the disk nor a rebuild. |
| Uploading Pebble's own tables | Not built. Nothing authenticates a missing record in them, so a local deletion would become signed and permanent. Compactions would also rewrite locked objects. |
| Listing the index files in each manifest | Not built. 750 files would add an estimated 110 KB to every manifest, and an earlier release would drop or carry a list that it does not maintain. |
| **A file for each interval of manifests, derived from the signed segments and signed by itself** | Chosen. Building, migrating and repairing are one path. An earlier release ignores the files, so they need no format level. |
| The same, merged into daily files | Not built. It would cut the number of files 100-fold, which is what limits a start and a cold timeline. It needs an external sort, and stores the index twice while the locks last. |

A file is a Pebble sstable inside the segment encryption, so any block can be read and authenticated alone. Its Bloom filter is split into partitions of 2,048 rows, and has account names as well as rows.
An interval first ended only at 256 manifests. By arithmetic a new node would then replay 55 GB, so it also ends at 96 MiB of records.

Deriving a file reads each segment a second time. In the benchmark, building files and deleting their local records took 150 s of CPU for 15 million writes, against 115 s for appending them.

## Faults in the first version

Its tests passed, except one of memory use. Reading it against the ways in which a state can change found these. Each has a test that fails without its fix.

- **A node that started from files did not record that it relied on them.** If one was gone at the next start, nothing replayed its segments, and rows were silently absent.
- **A file omits what was lost or discarded when it was built.** If the chain later loses its newest manifests, that may be needed again. Binding the file to the newest manifest would
  work, but one damaged manifest would then invalidate a migration's files. The header lists its omissions instead, and a node compares them with its state.
- **Files of two chains in one directory** each matched their own manifest, and no replay looked at the link between them.
- **Two images of one sequence have the same keys.** Locally the newer overwrote the older. With the older in a file, the file won, and the newer image appeared empty. A second image is now never written.
- **Cursors of locks and holds survived a copy of the bucket,** whose objects have neither. The location alone misses a copy back to the same name, so a cursor also holds its manifest's version ID.
- **A migration freed the local index only at its end,** so with a directory store it could fill the disk and stop ingest.

`TestRestoresMatchAReplayOfTheSegments` compares restores with a replay that reads only manifests and segments. It passed 500 random histories of 80 steps, and found no further fault.
Running every other test of the package with a file for each manifest found one: the empty first image has ID 0, as do all segments of entries, so sending it scanned the index.

By hand, with processes: one copy was upgraded, downgraded to e4225d2 and upgraded again beside two copies of e4225d2, one of which was then refilled. Plans and `vault verify` agreed at each step.

## Measurements

[The manual](../docs/vault.md#capacity) has the results at three sizes. They stop at 15 million writes of one shard, which took 6 GB of disk. An earlier run of that size, at a lower load, took half
as long or less for the restores (31 and 1.5 s), so trust the request counts more than the seconds.

- Queries that missed the same 512 KiB chunk each downloaded it. Letting them wait for one download cut a list of revocations from 17,847 requests and 16.5 s to 853 and 2.4 s, at the smallest size.
- Reading 32 manifests ahead cut the verification of a tenth from 15.2 to 9.1 s. Segments are still read one at a time.
- The quota on history and the `filling` alarm assumed a local index of an eighth of the entries. Left so, a 200 GB disk would have refused the standard load.

## Open

A start costs four requests for each file, and a cold timeline two. Both follow the length of the history, at a small factor. The files' lists of segments take an estimated 8 MB per shard in memory. Daily files would fix the first two.
