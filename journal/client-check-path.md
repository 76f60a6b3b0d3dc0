# The client's check path

## Problem

A unary gRPC call per check costs too much CPU on both sides, and a batching timer would use up a 1 ms latency budget.
The client must also leave a paused gateway quickly, without a timer per check.

## Design

- Checks are values in a batch, and a check's ID is its batch ID and index. A ring indexed by check ID was rejected
  without measurement: one check that waits 2 s would pin every later slot.
- The gateway cursor advances per batch, not per check, so more gateways do not split a burst into smaller batches.
- Callers do not send inline, although that would save a goroutine hand-off: `SendMsg` blocks on flow control when a
  gateway is paused, and `CheckAsync` must not block.
- One scan every 10 ms does timeouts and hedging. Only a hedged check allocates its completion flag.
- The response decoder splits the outer message itself, so it allocates per message instead of per result. It was [later deleted](library-replacements.md).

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

## The number of streams

One goroutine serves a stream on each side. With the default of one stream per gateway, 2.6% of checks timed out at [ten times the traffic](separate-machines.md),
and the caller had to know to set `StreamsPerGateway`.

| Option | Result |
|---|---|
| The gateway spreads one stream's batches over goroutines | Not built. The client's receiver, with the benchmark's handler, needs 1.6 µs per check against the gateway's 1.8, so it would saturate next. |
| Several streams in turn, always | Not built. A batch on an idle stream is sent at once, so the standard load would pay for smaller batches. |
| One stream per 100,000 checks/s | Not built. A stream carried 200,000 to 600,000, depending on the machine. |
| The first stream with fewer than 512 unanswered checks | Kept, and the option removed. It needs no timer and no rule for shrinking. |

A further stream takes checks only once it is connected, and its failure does not mark the gateway unhealthy. So a paused gateway, or one that refuses connections, is treated as before.

All runs used `tessaly bench check --no-vault` on a 32-vCPU machine with a load average of 12 to 36 from builds at idle priority, and alternated. None had a wrong answer.
The last column also has the [shorter index entry and huge-page advice](validity-index.md#the-whole-process). The cause of its lower p99 in the last row was not isolated.

| Load | One stream | Two streams, fixed | Streams as needed |
|---|---|---|---|
| Closed loop (1), 1,000 checks/s | 1,759; 1,809; 1,749 | 2,158; 2,364; 2,365 | 2,503; 2,539; 2,592 |
| Its gateway cores, of 6 | 3.5; 3.5; 3.6 | 4.6; 5.0; 4.9 | 5.0; 5.1; 5.0 |
| Its p99, ms | 8.2; 8.6; 8.0 | 9.6; 7.4; 7.5 | 10.2; 9.0; 9.2 |
| 800,000/s to one gateway (2), p50 / p99, ms | 549 / timeout; 303 / 416; 216 / 444 | | 1.6 / 45; 5.1 / 59; 1.1 / 14 |
| Its failed checks | 466,556; 0; 0 | | 0; 0; 0 |
| Standard load (3), µs per check | 9.9; 10.6; 10.1 | | 10.3; 10.2; 10.5 |
| Its p50 / p99, ms | 0.51 / 9.7; 0.39 / 7.6; 0.68 / 10.3 | | 1.13 / 12.5; 0.61 / 9.3; 0.50 / 6.0 |
| The same for 5 s, later: µs per check | 10.6; 10.4; 10.3 | | 10.3; 10.5; 10.6 |
| Its p50 / p99, ms | 0.46 / 7.8; 0.41 / 7.6; 0.39 / 8.1 | | 0.52 / 3.3; 0.39 / 4.6; 0.41 / 2.7 |

1. `--tokens 600000 --warm-up 1s --duration 4s --rate 0 --write-rate 0 --gateway-cores 2`
2. `--tokens 150000 --warm-up 1s --duration 2s --zone zone-a --gateway-cores 4 --rate 800000 --write-rate 0`
3. `--tokens 150000 --warm-up 2s --duration 4s`

Offered 1.1 million checks/s, a gateway with one core answered 609,000/s on one stream and 645,000/s on several, in one run each.

### What limits the closed loop

At first the adaptive streams were slower than two fixed ones, and the gateways used 3.9 of 6 cores. The first guess was the gateway's scheduler: a saturated stream's goroutine never blocks,
so no thread may be polling the network. A yield after every 256 checks changed nothing (1,973 and 1,944 against 2,011 thousand checks/s).

An execution trace of the generator showed the limit. In one second its nine senders waited 0.65 s in total for answers, but 1.4 s for the streams' mutexes, and goroutines that an
unlock had woken waited 2.4 s more to run. All callers of a gateway append to one stream, and its receiver held that mutex for a whole message, longer than a caller spins.

| Single runs of 2 s with 150,000 tokens | 1,000 checks/s | Gateway cores | µs per check |
|---|---|---|---|
| Two fixed streams, before and after the others | 2,364; 2,420 | 4.1; 4.7 | 1.7; 1.9 |
| Streams as needed | 2,129 | 3.7 | 1.7 |
| With 6 or 18 senders instead of 9 | 1,907; 2,287 | 3.5; 4.0 | 1.8; 1.7 |
| With saturation at 128 checks | 2,596 | 4.9 | 1.9 |
| With 16 answers per hold of the mutex (kept) | 2,740 | 4.4 | 1.6 |
| The last two together | 2,610 | 5.1 | 2.0 |
| 16 answers, and the gateway's yield | 2,568 | 4.2 | 1.6 |
| 16 answers, and 18 senders | 2,459 | 4.5 | 1.8 |

Twice the senders do not help, so the callers' own contention for that mutex probably remains the limit, at about 850,000 checks/s from one client to one gateway. An open batch per
processor would remove it, but would make batches smaller at every lower load.

## Write outcomes

The first version reported every rejection after an unanswered attempt as unknown. Shards store their rejections under
the request ID, so those four reasons now settle the outcome. Rejections by a gateway (authentication, permission, rate
limit) still do not. An attempt that never had a connection does not count as unanswered; otherwise one stopped
gateway would turn a plain permission error into an unknown outcome.

## No batches at low rates

A check that followed another within the spacing was held until a further check arrived, or for 1 ms. At a few thousand checks per second the next one is far away, so the hold cost more time
than the spacing and saved few messages. The client now holds a check only if it expects two per spacing. The unanswered count over the latency gives that rate without a new estimator.

Two alternating runs of 4 s on four shared cores, with one gateway and zones 2 ms apart. That machine cannot rank p99s.

| Checks/s | p50 before, ms | p50 after | Server CPU before, µs per check with idle work | After |
|---|---|---|---|---|
| 1,500 | 2.86, 2.90 | 2.56, 2.54 | 531, 554 | 585, 590 |
| 4,000 | 2.74, 2.62 | 2.69, 2.75 | 244, 234 | 293, 271 |

The gain ends at about 4,000 checks/s, where the cost is 0.17 cores. A kernel timer that ends each hold at the spacing was not built: it costs a system call per batch at every rate.
