# Final review: the store and its state database

The reviewer is a language model that wrote none of this code. It read `internal/store` and its state database, the evaluation, sweep and
document code of `internal/registry`, and most of `internal/recovery`, against the source of Pebble v2.1.7 and klauspost/compress v1.20.5.
It did not read `store/follow`, `store/pacing`, the registry's restore files or `logentry/keys.go`.

## Defects

| Found | Cause | Fix | Test |
|---|---|---|---|
| A store with a damaged document kept running. Every read of it, and every snapshot of its shard, failed there, although the runbook promised an exit. | Pebble gives its blob fetcher no corruption callback, in iterators and compactions (`db.go`, `compaction.go`). | A read or background error that `pebble.IsCorruptionError` matches fails the database. | `TestReadOfDamagedBlobFileFailsTheDatabase`, `TestCompactionOfDamagedBlobFileFailsTheDatabase` |
| A missing blob file, or a damaged footer, caused `panic: unknown metadata type: <nil>` on each read. | `findOrCreateBlob` passes nil to `reportCorruption` (`file_cache.go`, `event.go`). `checkConsistency` covers only table files (`open.go`). | A read recovers from that one panic and fails the database. | The first of those |
| If the disk filled while Pebble stalled a write, the node neither logged a failure nor exited. | The 30 s limit on a shutdown started when `Store.Run` returned, and that waits for the applier. A flush also blocks behind a stalled write (`AsyncFlush` takes the commit mutex), and its goroutine was the only one to watch for failures. | `Run` watches the database itself, and the node waits on `Store.WaitForStop`. | `TestFullDiskIsReportedWhileAWriteIsStalled`; the node's part has no test of its own |
| A delayed attempt could apply twice after a forward clock step in which only some shards committed. | One arrival time for all shards. | [One per shard](delayed-writes.md#one-arrival-time-per-shard). | `TestArrivalTimeIgnoresTheCommitTimesOfOtherShards` |

## Assumptions that hold

| Assumption | Source |
|---|---|
| The channel of `AsyncFlush` covers every earlier batch, and closes when its memtable has been flushed. | `db.go`, `compaction.go`; the crash test |
| `OnlyReadGuaranteedDurable` reads no memtable, and shows a consistent point. | `options.go`, `db.go` |
| `DisableIngestAsFlushable` keeps an ingestion out of the write-ahead log, and `Excise` takes the same path. A successful ingestion removes the staged files. | `ingest.go`, `excise.go` |
| A clone of an iterator has its files, memtables and sequence number, and no shared buffer. | `Iterator.CloneWithContext` |
| `SeekPrefixGE` clears an earlier error and copies its key. A value is valid until the iterator moves, and `View.Get` copies it. | `iterator.go` |
| A large batch may be closed after its commit, although the flush queue still has its bytes. | `db.go`, which detaches them |
| A checkpoint restricted to one shard has its blob files and virtual tables, and is durable on return. | `checkpoint.go`; new `TestCheckpointHasTheShardAfterExcisesOfItsNeighbors` |
| `Close` does not flush, and reports leaked iterators. | `db.go` |
| `StatelessDeflate` encodes up to 32,767 bytes as one block, and fails only if its writer does. | `flate/stateless.go` |
| zstd's `DecodeAll` enforces the size limit for declared sizes, undeclared sizes and concatenated frames. A document of the maximum size is one segment. | `zstd/decoder.go`, `zstd/encoder.go`; 20 s of `FuzzDecompressDocument` |

`deadcode` reports only the test helpers in `registrytest`.

## What remains

- A compaction or a blob rewrite that is first to read a damaged blob file can still reach Pebble's panic, on a goroutine that nothing can recover.
  The process exits and gives no wrong answer, but its message has no advice. The runbook names it. The fix belongs in Pebble.
- Nothing reads cold documents in the background, so their damage is found only by a read, a snapshot or a compaction.
- A write without an attempt time that is held before its gateway reads it can apply twice. [No default closes that](delayed-writes.md#what-remains).
