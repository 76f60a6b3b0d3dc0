# Memory of calls

**Problem.** The documents promised 256 MiB for reads. The reservation ended when the handler returned, and counted the stored size of a document. A caller that
left responses unread held them outside any budget, and whoever filled a budget had everyone else refused too.

The figures are the live heap of one gateway and store, from `TestOneCallerCannotExhaustTheMemoryOfCalls` on a shared 32-core machine, one run each. The five loads
run in turn on one process. At 67ce6ce the heap was read after one collection, and so includes pooled buffers; now it is read after two.

| One caller's load | 67ce6ce | Now |
|---|---|---|
| 2,000 unread responses of 1 MiB, compressible | 2,148 MiB | 212 MiB |
| The same, random | 831 MiB | 191 MiB |
| 300 unread listings of the largest tokens | 821 MiB | 193 MiB |
| 600 unread responses over HTTP/2 | 930 MiB | 246 MiB |
| 100 incomplete requests of 8 MiB | 1,089 MiB | 486 MiB |
| Peak resident memory | 4.5 GiB | 1.1 GiB, under `RLIMIT_DATA` of 2 GiB |

## Who is refused

| Option | Verdict |
|---|---|
| One semaphore, as before | Refuses the bystander as often as the cause. |
| A fixed quota per caller | Too small for a lone bulk loader, or no protection against a few. |
| Evict the largest holder | Needs the cancellation of calls that may have committed. |
| Dynamic thresholds: a fraction of what the others leave | Chosen. No state but sums, and no wait. |

A fleet often shares one certificate, so the rule applies twice: to the principal, and to the connection within it. The fraction is 7/8. One half would leave a lone connection
64 MiB of 256. The rule for stalled shards now counts from one connection's 196 MiB; otherwise enough stalled shards would refuse that connection's writes to the others.

## What is charged

Each call has a `Charge`, which its server closes after the last byte. It covers receive buffers by capacity, the decoding overhead of a unary request, metadata, a response that has to wait,
check messages that waiting checks refer to, and streamed writes until their admission. A read's reservation ends with it. The first 64 KiB of a connection are exempt, so a
small check or revocation takes no shared lock and cannot be refused here. A response that does not fit is reset, because `OVERLOADED` would claim that the call had no effect.

Charging the buffers that a check stream reuses was rejected: ten thousand idle clients would hold the budget for good. They are pooled instead.

**A wrong guess.** With every buffer charged, the incomplete requests still left 732 MiB and a peak of 1.5 GiB. Freed buffers of up to 16 MiB waited in a `sync.Pool`, which the collector counts as live and
lets the heap double. Buffers above 2 MiB are no longer pooled.

A page ends at 1 MiB. The store stops its scan there, and the gateway trims again, which covers an old store.

## Not covered

- The queue of output of a connection, up to 256 KiB, and the one request of an HTTP/1.1 connection. `max_connections` bounds them.
- Unary checks that wait for a proof of freshness. They have a limit per shard, which callers share.
- The throughput of writes with the two map updates per reservation was not measured.
