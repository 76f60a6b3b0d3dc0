# Reads of a bucket were sequential

**Found by** a model-run review, and measured with MinIO behind a proxy that adds 20 ms to each round trip.

**How it showed.** A restore read 2 MB/s per shard with documents of 3 KB, and 8 MB/s with 12 KB, if they were written after the last image. The other readers had the same bound.

| Reader | Before | Now |
|---|---|---|
| Restore, rebuild, and building an image | 16 documents at once, one batch after another | 64 at once for each of 2 to 8 batches, 256 for the node, and one request across gaps of up to 32 KiB |
| Refill, events, request IDs, and sending an image | Two requests for each frame, which is half a second of a shard | Chunks of 512 KiB across segments. Their number doubles up to 32 while the reads follow each other. |
| Verification, and the replay at a start | Up to four requests for each segment, one after another | 32 segments or 96 MiB ahead, and 32 checks of locks |

A directory is read as before, because parallel reads [delay a shared disk's fsyncs](bulk-disk-bursts.md). The history of one row already read its index files in parallel.

| Option | Why not |
|---|---|
| Download whole segments into the disk cache | A range that has a tenth of the writes would transfer ten times its size. |
| A shared cache of chunks for the frames | It keeps its memory after a query, many shards evict each other's chunks, and it hides damage. A cursor has none of those faults. |
| Only more workers for each batch | The slowest of its requests would still set the rate. |

**Result.** One shard on a 32-core AMD EPYC machine, `tessaly restore run` of accounts that were created in random order. The time includes the plan. Three alternating runs of f6611218 and of the fix:

| Documents | Before, s | After, s | The vault node's peak memory before and after, MB |
|---|---|---|---|
| 20 MB of 12 KB | 2.8; 2.6; 2.5 | 1.3; 1.4; 1.2 | 174 to 192, and 204 to 210 |
| 200 MB of 12 KB | 25.7; 25.5; 25.5 | 5.8; 6.7; 6.7 | 285 to 331, and 330 to 361 |
| 40 MB of 3 KB | 19.5; 19.3; 19.5 | 2.9; 2.9; 2.9 | 253 to 266, and 295 to 307 |

At 30 MB/s on each of 12 shards, 40 GB take two minutes. That is calculated, and needs buckets that serve 30,000 requests/s together. With 3 KB documents the limit of 256 requests per copy makes it six minutes.

**Tests.** `internal/vault/history/remotestore_test.go` counts the round trips of each reader in virtual time.

**Cost.** A shard's restore holds up to 14 MiB more, a cursor up to 16 MiB, and a verification up to 96 MiB for each of its shards. The first two shrink as the number of shards grows. A single read by a cursor transfers up to 512 KiB.
