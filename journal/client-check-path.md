# The client's check path

## Problem

A unary gRPC call per check costs too much CPU on both sides, and a batching timer would use up a 1 ms latency budget.
The client must also leave a paused gateway quickly, without a timer per check.

## Design

- Checks are values in a batch, and a check's ID is its batch ID and index. A ring indexed by check ID was rejected
  without measurement: one check that waits 2 s would pin every later slot.
- The stream cursor advances per batch, not per check, so more gateways do not split a burst into smaller batches.
- Callers do not send inline, although that would save a goroutine hand-off: `SendMsg` blocks on flow control when a
  gateway is paused, and `CheckAsync` must not block.
- One scan every 10 ms does timeouts and hedging. Only a hedged check allocates its completion flag.
- The response decoder splits the outer message itself, so it allocates per message instead of per result.

## Measurements

`go test ./client -run xxx -bench . -cpu 4`, with a mock gateway over TLS in the same process, on a shared 32-core
machine with other load. Times are wall time per check for client and mock together, over three alternating runs of
400 ms. The second variant calls `runtime.Gosched` before the sender takes a batch, on the guess that the sender wakes
too early and so keeps the batches of blocking callers small.

| Load | Without the yield | With the yield |
|---|---|---|
| Asynchronous, 1 outstanding | 111 to 176 µs | 71 to 166 µs |
| Asynchronous, 64 outstanding | 4.4 to 5.3 µs | 3.4 to 4.5 µs |
| Asynchronous, 4,096 outstanding | 0.67 to 1.05 µs | 0.64 to 0.74 µs |
| Blocking, 256 callers | 3.6 to 5.7 µs, 3.5 to 4.6 per batch | 3.9 to 4.3 µs, 5.0 to 5.3 per batch |

The yield made batches slightly larger, but every time range overlaps, so it was left out. With large batches there is one
allocation per check, and the mock allocates each token string. A batch of one costs 26 allocations on both sides together.
Blocking callers form small batches because `SendMsg` only queues a message, so the sender is nearly always free; batches
were [later spaced by 150 µs](check-latency.md#changes-to-the-product) while one is unanswered. The figures above predate
that. Open-loop latency was not measured here.

## Write outcomes

The first version reported every rejection after an unanswered attempt as unknown. Shards store their rejections under
the request ID, so those four reasons now settle the outcome. Rejections by a gateway (authentication, permission, rate
limit) still do not. An attempt that never had a connection does not count as unanswered; otherwise one stopped
gateway would turn a plain permission error into an unknown outcome.
