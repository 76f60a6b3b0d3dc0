# 10,000 connections with one check per request

## Problem

180,000 checks/s over 10,000 gRPC connections were to have a p99 of 2 ms and cost 25 µs of server CPU each. The benchmark
answered 44 to 142 checks/s. All figures are from 32-vCPU AMD EPYC virtual machines: one *shared* with builds and tests, where
only large differences count, and a *quiet* one that ran nothing else but whose host has other tenants.

## Why it collapsed

The first guess was the server. But its profile showed 3.8 of 7 cores in use, and the generator's 9.2 of 11, mostly in grpc-go's
client. The generator queued checks in arrival order and sent each one that had any time left. Once the offered rate exceeded its
capacity, every check was sent just before its deadline, cost its full CPU on both sides, and timed out. So the goodput fell to
nothing instead of to the capacity.

The generator now fails a check that has waited for half its timeout, and has its own HTTP/2 sender. Against the unchanged
grpc-go server, on the shared machine, that gave 90,000 checks/s at 90 µs each. Then the server was saturated: revocation p99 was
1 s, and some checks were refused because a gateway could no longer prove its freshness.

With the server below and one core per node, about a fifth of the needed CPU, the cluster answered 39,000 checks/s and refused none for
lack of freshness; revocation p99 was 1.1 s. A gateway does not shed checks itself, because a refusal costs nearly as much as an answer.

## The server

In grpc-go's profile, system calls were 11% of the node and the check itself 6%. The rest was spread over three goroutines per
connection with two hand-offs per call, allocation (19%), HPACK, and garbage collection. No option removes those: windows were
static already, and stream workers were on.

| Option | Verdict |
|---|---|
| Tune grpc-go further | Its empty handler alone costs more than the whole check does now (table below). |
| Serve checks from a frame filter in front of grpc-go | Not built. Both would share one connection's HPACK table, windows and stream IDs. |
| A second port for checks | Not built. Every client would have to know it. |
| Replace the public listener's server | Chosen: package `grpcserver`. The generated handlers, `Guard` and the services are unchanged. |

A check runs on the goroutine that read it. The first plan was a second, non-blocking entry point in the gateway, with a fallback to
the ordinary one. Instead the context's `Done` passes the connection to another goroutine, because a handler calls it exactly when it
is about to wait. So there is one check path, and Envoy's service gets the same treatment.

Package `http2` parses the frames. The HPACK decoder is new, because clients add every call's `grpc-timeout` to the dynamic
table, for which package `hpack` updates two maps per connection; it was 5% of the first profile. Fuzz tests compare the two decoders,
and feed a connection arbitrary frames. The server was also tested with grpc-go, grpcurl and curl (nghttp2) as clients.

Smaller changes, which were not measured one by one:

- `Guard` checked each admin token once to recognize the caller, and the service checked it again. The first was 8% of the profile,
  and is skipped for a small check that has arrived completely.
- The caller's token is still checked on every request, but its parsed scopes are cached, and its check uses pooled memory.
- Sockets use raw system calls, and a call that repeats the previous call's metadata shares its context.

## Limit and result

The limit for this pattern is one read, one write and TLS. `tools/peers/compare.sh transports` measures it as an echo server, beside both
gRPC servers with an empty handler, at 180,000 requests/s over 10,000 connections. CPU per request, on the shared machine:

| Run | TLS echo | `grpcserver`, empty | grpc-go, empty |
|---|---|---|---|
| 1 s | 30 µs, at 80,000/s | 43 µs | 94 µs, at 103,000/s |
| 3 s | 48 µs | 52 µs, at 174,000/s | 77 µs, at 156,000/s |

So 25 µs is below what these machines need for an echo in this pattern. Single runs of the whole cluster on the quiet machine, with
`--no-vault --tokens 300000 --duration 5s` at commit `aee55a8`; *CPU wait* is the time that the vCPUs waited for the host:

| Flags besides `--protocol grpc --connections 10000` | Checks/s | Failed | p50 | p99 | CPU per check | CPU wait |
|---|---|---|---|---|---|---|
| None | 179,918 | 85 | 148 ms | 598 ms | 55 µs | 30 s |
| `--gateway-cores 5`, which leaves the generator 17 cores instead of 11 | 179,887 | 0 | 0.82 ms | 20 ms | 49 µs | 2 s |
| `--write-rate 0` | 179,940 | 0 | 0.73 ms | 35 ms | 53 µs | 10 s |
| `--write-rate 0 --connections 1000` | 179,940 | 0 | 0.36 ms | 3.4 ms | 51 µs | 2 s |
| `--protocol http` | 156,847 | 115,864 | 1,065 ms | Timeout | 85 µs | 23 s |

Three later runs with `--gateway-cores 5 --duration 4s`, at commit `1cb60b7`, met a busy host and did not repeat that result:

| Checks/s | Failed | p50 | p99 | Revocation p99 | CPU per check | CPU wait |
|---|---|---|---|---|---|---|
| 178,559 | 4,667 | 97 ms | 1,171 ms | 565 ms | 54 µs | 98 s |
| 179,934 | 0 | 99 ms | 831 ms | 434 ms | 50 µs | 87 s |
| 161,526 | 73,173 | 930 ms | Timeout | 461 ms | 60 µs | 57 s |

The generator needs 8 to 11 cores, so its default core set is marginal. Without writes, a node's 50 µs per check were:

| Part | µs |
|---|---|
| `write`, which on loopback includes the receiver's TCP processing and wake-up | 14.5 |
| The scheduler, mostly waking and parking threads | 7.5 |
| Authentication, the check and its messages | 12.3 |
| Two `read` calls, of which one finds nothing | 5.1 |
| Frames and headers | 5.1 |
| TLS and the rest | 5.5 |

A wrong guess was that the memory of 10,000 connections causes the cost: 1,000 connections cost the same, and only the tail differs.
What matters is that threads sleep between requests. In a closed loop over 192 connections, where they do not, a check cost 20 µs on the
shared machine.

## Second round: a poller

All runs are on the shared machine, with `--protocol grpc --connections 10000 --gateway-cores 5 --warm-up 2s --duration 5s`, and with
`--tokens 200000 --accounts 20000 --write-rate 0` unless writes are named. An instrumented build recorded each check above 2 ms with its
send time, every process's `gctrace`, and its threads' time in the kernel's run queues. No run gave a wrong answer.

### Where the tail comes from

| Cause | Evidence |
|---|---|
| Other programs on the machine | With 4 to 13 cores of other load, the generator's threads waited 5 to 8 s per second in run queues, and p99 was 100 ms or more in both designs. `SCHED_IDLE` does not prevent that, because the kernel's autogroups give each session an equal share. |
| Too few cores for the generator | It needs 9 to 11. With the default core sets it used 7.1, and its median lag was 2.5 ms. |
| Collections in the nodes | Each took 16 to 21 ms, and 0.9 to 1.0% of all checks were slow during one. That alone exceeds the percentile. With the poller they take as long, but the share is 0.06 to 0.2%. |
| Collections in the generator | One of 30 to 40 ms in 5 s slows 0.2 to 0.5% of the checks. |
| Stalls of single threads, of 2 to 10 ms | They slow 1 to 4% of the checks, outside any collection. Their cause is not isolated; first touches of huge pages and the host are the suspects. |
| With writes, the cores | A node used 3.5 of its 5 cores, and its threads waited 0.6 to 0.9 s per second; the generator's, beside the vault and the proxy, 3 to 4 s. The host took another 1.3 to 3.5 cores. Collections overlap only a sixth of the slow checks. |

The nodes also collected too often. `heap_headroom` raised `GOGC` only when it had to double, so a live heap of 146 MB had 146 MB of
headroom instead of 256 MiB. It now follows a change of a quarter; the collections of three nodes in 5 s fell from 6 to 3 or 4.

### Design

[Package `poller`](../internal/transport/poller/poller.go) has its own edge-triggered epoll set. One *runner* takes up to 8 ready connections and
runs their ordinary readers. Another starts only after a full batch, and ends when it finds nothing. So batches form under load, and no
interval is added to a check, as the first plan of polling every 100 to 200 µs would have done.

- The reader is unchanged, except that it returns at a frame boundary without input. `crypto/tls` survives a temporary error.
- Whatever must wait, such as half a frame, a full send buffer or a deadline, moves the socket back to the runtime's poller. So the
  package implements no waiting and no timers for sockets, and other systems simply never detach.
- A handler's `Done` passes the rest of the batch to another goroutine, as it already passed the connection.
- A connection detaches after 8 inline calls with no other call open, and only among 256 connections. A check stream never does. These numbers
  and the batch size were not tuned.

Rejected without building: nesting the epoll set in the runtime's, or leaving the socket in both, since either wakes a thread per message again.

The generator uses the same package, and starts a further writer only when its queue is long. A unary check now reads its caller from the
context once per connection and metadata, and the server encodes into pooled memory. Those two were not measured by themselves; runs
before and after them both gave 38 µs.

### Result

Alternating runs. The middle row has every change but the server's poller. Runs marked * met 2 to 9 cores of other load.

| Variant | Server CPU per check, µs | Generator's cores | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 46.4, 41.1*, 46.7 | 10.8, 7.7*, 10.8 | 0.45, 31*, 0.47 | 5.4, 350*, 7.4 |
| The generator's poller | 46.5, 47.6, 48.7 | 9.3, 9.3, 9.5 | 0.43, 0.38, 0.37 | 18.9, 8.2, 8.8 |
| Both pollers | 38.4*, 39.3, 38.2 | 8.9*, 9.3, 9.4 | 0.64*, 0.50, 0.49 | 11.3*, 7.6, 7.7 |
| TLS echo with a goroutine per connection (one run) | 34.1 | | 0.40 | 2.5 |
| Standard writes, 600,000 tokens: before | 46.6, 45.6 | 10.3, 9.6 | 2.4, 4.8 | 33, 59 |
| The same with both pollers | 37.2, 39.8 | 9.4, 9.3 | 1.1, 1.9 | 17, 33 |
| Barrier path at 60,000/s (one run): before | 132 | 5.6 | 3.8 | 10.5 |
| The same with both pollers | 133 | 4.1 | 3.4 | 10.3 |

The server's poller saves 9 µs, and the generator's saves the server nothing. A check now costs 1.13 times the echo, and the echo itself misses both
targets here. With writes, revocation p99 fell from 70 and 157 ms to 39 and 46 ms, but the servers' total only from 11.8 and 12.3 cores to 11.3 and 11.8.

An early wrong guess was that a poller would approach the closed loop's 20 µs. Of 37 µs in a profile, the scheduler is now 0.6. The kernel
has 16.4: the write 11.2, the read 3.5, epoll 1.2 and the clock 0.6. TLS, frames and the check have the rest, and its samples lie on first accesses to a
connection's state and to the index, which suggests cache and TLB misses. That would also explain why a check costs 4 µs here and 1.6 in a batch. Allocation is 1.1 µs,
so the remaining allocations, some of which are in `crypto/tls` and `http2`, were left. Prefetching the state of a batch's connections was not tried.

### Stalled runners

The pollers did not improve the tail in the table above. The slow checks came in episodes of up to 10 ms in which all answers of one gateway waited: a
stalled thread now delays every connection of its poller, where it used to delay a few. So a timer starts another runner each millisecond while none waits.

By the time that was measured, the episodes had gone. The likely cause is an unrelated change that halved the heap's range of huge pages, but that was
not isolated, and the design without a poller was not measured again. Alternating runs without writes:

| Variant | Server CPU per check, µs | p99, ms | p99.9, ms |
|---|---|---|---|
| Without the timer | 38.5, 37.5*, 39.1 | 1.81, 91*, 1.69 | 5.4, 129*, 5.4 |
| With it | 38.5, 39.1, 38.2 | 1.98, 2.22, 1.81 | 5.2, 5.1, 4.4 |

So the timer has no measured gain or cost. It was kept because one blocked handler otherwise stops all polled connections. With the standard
writes and some other load, one run with it had a p99 of 42 ms.
