# The vault's storage layout

## Problem

A restore needs, for a range of names and a time T up to 14 days old, each changed row at T and now. At 6,000 writes/s
that history is 7 billion entries and 17 TB. A narrow restore must read little whatever the age of T, ingest must be
cheap, and the stored objects must be immutable.

## Options

Only the third was built. The others were rejected by arithmetic.

| Layout | Why not |
|---|---|
| Daily images plus the log, replayed at restore time | Any restore reads the log since the image before T, about 1.2 TB a day. |
| Deltas repartitioned by key, as in Neon's page server | Every byte is written again, and Object Lock keeps the first copy anyway. A narrow read touches every layer since T. |
| **Arrival-order segments, plus a derived version index** | Bytes are written once. The costs are a local index of 12% of the objects, and random reads. |
| The same, with the index partitioned by image | Expiry becomes one range delete, but reads during an image build need two partitions. Worth building if the daily pruning scan proves too slow. |

## Decisions

- **State at S is each row's newest version between the last image and S.** An image indexes all of its rows. Indexing
  only its differences would make its meaning depend on which gaps were filled at the time. With this rule backfill,
  repair and new epochs can index in any order.
- **512-byte encryption blocks.** They cost 3.2% in tags. With 4 KB, a 3 KB document would read over twice its size, and
  an idle shard would pad each second's entry to 4 KB. Tink's streaming AEAD has no random access in Go, so each segment
  has its own AES-GCM key, wrapped by Tink, with the block index as nonce. A segment is never reopened for writing.
- **The open segment is the write-ahead log.** It is synced every 500 ms and hard-linked into the object store when
  sealed. One object per flush would be 29 million objects in 14 days with 12 shards.
- **Small rows are inside the index**, so planning a restore reads no segment. To keep the index from being trusted over
  the signed data, every value is AES-GCM with its key as associated data. Its nonce is the row's position in its segment,
  so derivation is deterministic and verification compares bytes. Someone without the keys can still delete a record;
  only verification notices that. Names stay readable because they are the sort order.
- **Each manifest repeats the whole shard state**, which is small. Opening reads one manifest, and a lost one costs only
  its segment. Gaps are derived from the extents, so damage and truncation share one repair path.
- **A hash chain of manifests, not a Merkle log.** Verification reads everything anyway, and copies compare entry hashes.

## Measurements

On a shared 32-core machine with a load average between 10 and 80, so differences under 20% are noise.

| Measure | Result |
|---|---|
| Bytes per write: entry, objects, index | 2,319, 2,398, 288 |
| Read multiple for 20 documents of 3 KB, T 1 minute / 7 days / 14 days old | segments 1.20 each; index records 0.19 / 0.26 / 0.27 |
| One shard: append, `ScanChanges`, `ReadAllRows`, index rebuild, verification | 72 MB/s, 450,000 rows/s, 184 MB/s, 105 MB/s, 36 MB/s |
| Local cluster at 5,930 entries/s | lag p50 0.33 s, p99 0.58 s of 396 samples; 0.39 cores per copy |
| Cut off for 20 s | gap reported after 10.1 s; 295 MB caught up in 2.0 s |

The index multiple counts the records that a query visits, not the Pebble blocks around them. An earlier cluster run at a
load average of 150 to 240 reached only 1,700 entries/s, with a lag p99 of 4.4 s.

A profile blamed memtable insertion for about 30% of an append, so each frame's records are now sorted first. Insertion
became much cheaper in the profile, but the total did not move: 33.0 and 35.9 µs per write before, 31.5 and 36.3 µs after.
The sort stays because verification needs the duplicates removed. The largest remaining costs are system calls and SHA-256,
which runs over a document three times: chain, digest and segment.

## Mistakes that tests found

- A backfill indexed frames as they arrived. Only a gap's last hash reveals a forked source, so the discarded frames left
  versions that a later, correct backfill did not overwrite. A backfill now indexes nothing until its stream has ended.
- A node started with a keyring from before a rotation took its newest manifests for damage, and signed their loss. An
  unknown key at the end of a chain now stops the start.
- Verification rewrote wrong index records but left extra ones, which failed every later read of their row.

## Scattered versions: by arrival or by name

`BenchmarkLayout` reads 5,000 of 100,000 documents of 3 KB, uncached, from both layouts. The layout by name is an image
at the target time, which is the best that repartitioned deltas could reach. A bucket is emulated by 20 ms per request. Three
runs of one shard on the busy machine:

| | By arrival | By name |
|---|---|---|
| Requests | 4,968 | 65 |
| Local disk, MB/s | 76, 32, 79 | 353, 334, 355 |
| CPU per document, µs | 107, 95, 122 | 14, 10, 15 |
| Bucket, MB/s | 2.2, 2.1, 2.2 | 74, 71, 73 |
| Extra work for every document written | none | 57 to 73 µs, and its bytes stored again |

The order by name gains only with joined reads, which `LoadValues` now makes: without them it needed 5,000 requests too, and
reached 215 and 2.3 MB/s. Arrival order stays for deltas. Rewriting them would triple the CPU of ingest and double the locked
storage, while twelve shards on a local disk already read faster than the stores accept. Only rows written between the last
image and the target time are scattered, whatever the age of that time. From a bucket those are slow, about 700 documents
per second and shard, and a shorter `image_interval` is the remedy.

## Plans that cost what has changed

A plan had two costs that did not depend on the restore: one index key for every row of the range, and one look-up for every
revocation of the shard since the target time, to find its account. Each index block now records the interval of the entries
that wrote it, and a scan that meets 16 unchanged rows in a row asks a filtered iterator for the next written one. Images do
not count as writes. Across a gap nothing is skipped. Revocations have a record under their account's name, so those that
fell into a gap are no longer counted, which the plan reports as incomplete history.

`BenchmarkPlan`, one shard, mean of three iterations, with the earlier queries patched back in for the first column:

| Plan | Accounts | Before | After |
|---|---|---|---|
| Every name, 100 changed rows | 50,000 | 91 ms | 4.9 ms |
| | 500,000 | 900 ms | 7.1 ms |
| Ten names, after one revocation per account | 50,000 | 477 ms | 0.17 ms |
| | 500,000 | 5,635 ms | 0.31 ms |

## Capacity figures

These are from one 32-core AMD EPYC
machine with other load. The write mix is 40% issues and 25% updates with a 3 KB compressed document, 30% revocations and 5%
account changes.

| Measure | Result | Source |
|---|---|---|
| Object store per write | 2,400 bytes, of which 2,320 are the entry | `go test ./internal/vault/history -run xxx -bench . -benchtime 1x` |
| Index per write | 285 bytes | the same |
| One shard: ingest, index rebuild, reading all rows | 60 to 90, 97 and 45 MB/s (scattered documents, uncached); shards run in parallel | the same |
| Bytes read per restored byte of 3 KB documents, for target times up to 14 days old | 1.2 from segments, 0.2 to 0.3 from the index | `go test ./internal/vault/history -run Narrow -v` |
| The same on real processes, for a plan and its restore to 14 days ago, of 40 accounts written daily | 1.1 from segments, 2.6 to 2.7 from the index; the test requires at most 5 in total | `go test ./tests -run TestRetentionOverTwentyDays -v` |
| CPU at 6,000 writes/s | 0.25 cores per copy, without compactions of the index | the same |
