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
shared machine. The cause of the tail at 10,000 connections was not isolated; garbage collections in the nodes and in the generator are
the first suspect.

Not built: a poller that collects the ready connections every 100 to 200 µs and serves them on one thread. It would approach the closed
loop's cost, but must take the sockets out of the runtime's poller, and adds its interval to every check.
