# Final review of the client, the gateway and the transport

The reviewer is a language model that did not write this code. It read the client's check and write paths, the public gRPC server, the
client's own stream, the adapters, the TLS configurations, and the gateway's authentication, checks, writes and reads. It did not read
the poller, the node transport, the index, the lease holder and leader, `peers` or `memory`; a [second review](#second-review) did.

## A reset stream counted as a rejection

grpc-go reports `RST_STREAM` with `ENHANCE_YOUR_CALM` or `FLOW_CONTROL_ERROR` as `RESOURCE_EXHAUSTED`. The client took that code for a
gateway's refusal, which changes nothing. If no retry of a batch or a large write then committed, it reported "rejected" and dropped the
token's ID, although the first attempt may have committed. It takes a proxy: a gateway resets no complete request of a conforming client in that way.

A gateway's refusal always has an `ErrorInfo`, so the code without one now leaves the outcome unknown.
`TestResourceExhaustedWithoutAReasonLeavesTheOutcomeUnknown` failed before. Its mock returns the status; no proxy was run.

## Health probes filled the anonymous budget

An anonymous connection was charged every byte that it had ever sent. 500 probes with an 8 KiB header on each port were charged 8.5 MB.

| Option | Verdict |
|---|---|
| Refund all input after a call | An incomplete header block would be uncharged, and so would buffers that keep their capacity. |
| Cap the charge of an idle connection at the largest header block | About 4,000 probing connections would still fill the budget. |
| Charge the peak input of two consecutive periods, each ending when no call is left running | Chosen. It needs no knowledge of the protocols. |

`TestHealthProbesDoNotAccumulateACharge` and two tests of the limiter failed before. A recognized connection runs the same code as before.
A connection that always has a running call, such as an anonymous health watch, still accumulates its answers to keepalive pings.

## A long latency counted as a queue

A slow shard was limited to 500 ms of its throughput. If a write takes about that long without any queue, the limit refuses writes, which
lowers the throughput and so the limit. The figures are from the simulation in `shardbacklog_test.go`: 60,000 writes in 30 s. No cluster with such a
latency was run.

| Rule | Refused at 450 ms | At 600 ms | Longer | Queue of a saturated shard after a stall of 2 s |
|---|---|---|---|---|
| Old | 16,376 | 22,800 | 34,540 at 950 ms | 500 ms |
| Allow twice the lowest latency since the backlog began, up to 1 s | 0 | 0 | 6,600 at 800 ms | 1 s |
| Start no limit until the lowest latency has grown by 100 ms or reached 1 s (chosen) | 0 | 0 | 0 at 950 ms | 500 ms |

Arrivals above the capacity make the latency grow, and a slow disk or link does not. The chosen rule delays the start of a limit, and leaves its size as it was.
The client's limit on checks does not use it. `TestLongLatencyWithoutAQueueRefusesNoWrite` failed before.

A latency that climbs gradually, or has one spike, still starts the limit, and it stays until an answer is prompt or the backlog is short. With a
ramp to 800 ms the old rule refused about half of the writes, and this case is unchanged. Telling it from a queue requires probing with a higher limit.

## Assumptions about libraries

The versions are grpc-go 1.85.0 and Go 1.26.8.

| Assumption | Verdict | Source |
|---|---|---|
| `RESOURCE_EXHAUSTED` means that the request had no effect | Wrong, see above | `http2ErrConvTab` in `internal/transport/http_util.go` |
| `grpc.Peer` is filled whenever the last attempt had a stream, also after an error | Holds | `clientStream.finish`, `PeerCallOption.after` |
| grpc-go repeats no call that a server may have processed | Holds, since no service configuration sets a retry policy | `csAttempt.shouldRetry` |
| A size error contains "message larger than max" | Holds without compression, which is not used | `rpc_util.go`, `stream.go` |
| A message may be reused after `SendMsg` | Holds only without stats handlers and tracing. Neither is installed, and the codec copies. | The comment of `ClientStream.SendMsg` |
| The client's keepalive interval of 10 s is not raised | Holds | `KeepaliveMinPingTime` |
| `VerifyConnection` runs for resumed sessions, and despite `InsecureSkipVerify` | Holds | `crypto/tls/common.go` |
| The vault's HTTP server closes idle connections without `IdleTimeout` | Holds, after `ReadTimeout` | `Server.idleTimeout` in `net/http` |

## Suspicions without a defect

- `TestEachCheckCompletesOnceUnderFaults` does use several streams per gateway. With a temporary counter in the mock, each gateway received 1,389 to
  39,870 checks on streams that were opened beside another, in each of ten runs. The test does not assert that.
- `deadcode` finds nothing in these packages but test helpers and the client's public `CheckHandlerFunc`.
- The repeated code in these packages consists of imports, constants and short functions or switch cases of the same shape. None was merged.

## Second review

Another language model read `freshness`, `gateway/index`, the node transport, `peers`, `poller`, `nonblocking`, `memory`, the locked thread of a
check stream, and the Raft fix `15e7835`. Of the `.proto` files it read those of `api/tessaly/v1`, and the nodes' shard, Raft, feed, membership and topology services.
It did not read the vault's, the disk formats, or the nodes' restore, recovery and testing services.

### Blocked check streams kept unbounded threads

A busy stream's goroutine stays locked to its thread between two reads, but only the threads inside `poll` were counted. A stream that then blocks,
because its client reads no response or too many of its checks wait, keeps the thread. The runtime ends a process at 10,000 threads, so that many
authenticated connections could have crashed a gateway. The crash itself was not reproduced.

| Option | Verdict |
|---|---|
| Unlock before each wait | The gateway's handler also waits on its own semaphore and mutex, which the server does not see. |
| Count a stream against the limit of waiting threads for as long as it is locked | A few blocked streams would take the gain from all others. |
| A separate limit of 256 locked threads, with the count released on unlocking or when the stream closes | Chosen. Further streams use the runtime's poller. |

`TestBlockedReadersKeepABoundedNumberOfThreads` failed before, with 512 of 512 readers locked. The change adds one atomic swap to the end of a call, and
nothing to a read on a thread that is already locked. It was not timed.

The tests of the locked thread passed 40 runs on two cores that four busy loops shared for up to a minute, and 40 runs on all cores, before the change.
After it they passed 30 runs on two such cores, together with `TestReaderRolePassesAmongConcurrentCalls`.

One limit remains. A streaming inline handler that reads on its own goroutine, and returns without a failed read, would leave a pooled worker locked
with the short time slice. The only such method, `CheckStream`, reads on a goroutine that ends with the stream.

### The API's comment on rejections

`registry.proto` still called every `RESOURCE_EXHAUSTED` a rejection, which the first review had corrected in the client and in `docs/api.md`. It now agrees with them.

### Holding vote requests until the term is durable

The fix `15e7835` is correct and needed, by the source of go.etcd.io/raft/v3 3.7.0. Its two tests passed five runs with the race detector.

| Assumption | Verdict | Source |
|---|---|---|
| Raft sends `MsgVote` before the term is durable | Holds. Only the three response types wait in `msgsAfterAppend`. | `raft.send` |
| Other voters alone can elect a candidate | Holds. A majority need not include its own vote. | `stepCandidate` |
| A `Ready` with a vote request has a log write, so no request is dropped | Holds. Only `campaign` creates one, after `becomeCandidate` has raised the term. | `raft.campaign`, `needStorageAppendMsg` |
| That write follows the requests, and is synced | Holds | `readyWithoutAccept`, `MustSync` |
| `Ready.Messages` and `Responses` may be modified in place | Holds. Raft drops both slices. | `acceptReady` |
| The candidate's earlier entries are durable too | Holds if the log syncs its writes in order, which all responses already require | `newStorageAppendMsg`, `Replica.submitAppend` |
| A request that is released after a later term has begun is harmless | Holds. It equals a delayed message. | |
| `MsgPreVote` need not wait | Holds. It only leads to a real campaign. | `stepCandidate` |

### Other assumptions

| Assumption | Verdict | Source |
|---|---|---|
| A new thread does not inherit the short time slice | Holds. A locked thread has the template thread create it, and the slice is set only while locked. | `newm` in `runtime/proc.go` |
| A goroutine that ends while locked returns no thread to the runtime | Holds | `gdestroy` |
| That thread's exit kills no child through `Pdeathsig` | Holds. Only `devcluster` sets it, on a thread that it reserves. | `internal/devtools/devcluster/process.go` |
| gRPC leaves a connection open after `ErrConnDispatched` | Holds | `Server.newHTTP2Transport` |
| A message of a direct stream does not alias its pooled buffer | Holds | `codec.DecodeMessage` uses the copying decoders |
| `freshness` implements the eleven rules of `docs/freshness.md` | No deviation found. Each rule has a mutant, and the simulation detects all 25. | `mutation_test.go` |

No defect was found in the index, `peers`, `poller`, `nonblocking`, `memory` or the node transport. That rests on reading them and on the existing tests.
