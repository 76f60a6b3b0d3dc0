# Final review: the store and its state database

The reviewer is a language model that wrote none of this code. It read `internal/store` and its state database, the evaluation, sweep and
document code of `internal/core/registry`, and most of `internal/cluster/recovery`, against the source of Pebble v2.1.7 and klauspost/compress v1.20.5.
A [second reader](#second-reader) covered `store/follow`, `store/pacing`, the registry's restore files and `logentry/keys.go`.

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

All three were fixed later: see [the state database](state-database.md#damage-in-blob-files) and [delayed writes](delayed-writes.md#a-frozen-gateways-socket).

- A compaction or a blob rewrite that is first to read a damaged blob file can still reach Pebble's panic, on a goroutine that nothing can recover.
  The process exits and gives no wrong answer, but its message has no advice. The runbook names it. The fix belongs in Pebble.
- Nothing reads cold documents in the background, so their damage is found only by a read, a snapshot or a compaction.
- A write without an attempt time that is held before its gateway reads it can apply twice. [No default closes that](delayed-writes.md#what-remains).

## Second reader

Another language model read the remaining files, and the three fixes above (`e2d42e4`, `93a1f85`, `5fe520d`). It found no wrong answer,
data loss or leak, and changed no product code. Its verdicts come from reading and from the existing tests under `-race`, with no new fault runs.

The manual promised that a conflict leaves the whole account. A client's write between two batches of one account leaves it without the tokens
that the first batch removed. That follows from removing tokens first, and grants no access. The manual now says so, and
`TestConflictBetweenBatchesKeepsEarlierTokenRemovals` pins it.

| Suspicion | Why it does not apply |
|---|---|
| `Publisher.Commit` advances only one waiter. | `Apply` and `Publish` call it once per Raft entry, and each proposal has one `Watch`. |
| A grant overtakes the updates that it covers. | `buildResponse` takes the grants first. An update can still follow later, but the protocol makes a gateway wait for the grant's sequence. |
| A delayed lease return ends a later lease of the same holder. | A return is final: `Leader.Grant` gives that holder no further lease. |
| A subscriber's acknowledgement beyond the publisher's commit releases too much. | `Leader.Release` starts from the committed sequence. |
| A notification is lost while another goroutine sends. | The flags are cleared before the state is read, and a failed `TryLock` wakes the handler. |
| A range bound that ends in a zero byte separates an account from its tokens' keys. | `ResolveKeyRange` refuses a zero byte. |
| A write after the fence is not recorded. | Each account write, issuance, rotation and token deletion records it; a token's document shows in its revision. |
| The sweep removes rows that a job's differences rely on. | It postpones deleted accounts inside a fence, and no token at or below the watermark is recreated. |
| `WaitForStop` blocks a normal shutdown, or a second failure blocks its sender. | Cancelling `Run` ends it, and `stage.start` drops later failures. |
| A read of a row bypasses `readValue`. | `View.Get` and `View.Scan` both use it. The only other read is the format version, at open. |

A pacer without a baseline, as when background work starts with the process, sees no slowdown. Its rate then rises until the host reports an overload
or the rate is no longer the limit. That can cost latency, and was neither measured nor changed.
