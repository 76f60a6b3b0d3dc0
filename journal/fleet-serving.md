# Serving the fleet load

## Problem

The [fleet load](fleet-load.md) had never run on a quiet machine. When it did, the cluster collapsed: it answered 31,000 of 180,000 checks/s, and
revocation p99 was 1.5 s. All figures are from quiet 32-vCPU AMD EPYC virtual machines, with 300,000 or 600,000 tokens and measured periods of 2 to 5 s.
They are single runs unless several are listed. No run gave a wrong answer.

## Roofline

A check needs one `read`, one `write`, a share of an `epoll_wait`, and at most one thread wake-up, which a batch shares.

| Per check | System calls | Goroutine wake-ups |
|---|---|---|
| TLS echo with a goroutine per connection | 3: one read finds nothing | 1 |
| Before: unary under a lease | 2 | 0 |
| Before: stream under a lease | 3 | 1 |
| Before: either on the barrier path, with an admin token | 3 | 3 to 5 |
| Now, on both paths | 2 | 0 |

These counts follow from the code, and omit `epoll_wait` and a reading of `CLOCK_BOOTTIME`. In a profile at 45,000 checks/s on a busy machine, the poller's runners took 45 µs per check:
the write 16, the read 3, `epoll_wait` 3, the check of the token 5 and of the admin token 2, TLS and frames 9. The scheduler took another 4. So the kernel's part is about 22 µs.

## Step 1: streams in the poller

A stream had a handler and a receiving goroutine, which borrowed the connection's reader inside `RecvMsg`. Now the reader calls the stream's receive
function when a message is complete, so a stream can leave the runtime's poller like a unary connection. That deleted the borrowed reader and its recall timer, in the commit
"Serve check streams from the connection's reader and the poller". A call now releases the reader explicitly; `ctx.Done()` used to.

The guess was that this would be enough. It took the goodput from 31,000 to 78,000 checks/s, and the cluster still collapsed. More processors (85,000) or more cores (80,000) for the
generator did not help either.

## Step 2: waiting without a goroutine

A profile of the barrier path showed that hardly any connection was polled there. A check that waited took the reader's goroutine with it, and its connection
never reached the eight inline calls that detach it. Thousands of goroutines were then runnable, in the same queues as those that renew leases and answer pings. A gateway that
has once lost its leases, as after a preload, probably never regained them; that was inferred, not traced.

| Option | Verdict |
|---|---|
| Pass the call to a worker, and keep the reader | Not built. It keeps a goroutine and two wake-ups per check. |
| One goroutine per gateway completes the waiting checks | Not built. A client that does not read would block it, unless writes got a second, non-blocking path. |
| The result is a task of the connection's reader | Chosen. The reader already knows how to give up its runner before any wait. |

Runners take tasks before new input, so an overload queues in the kernel. They yield between batches when no further one may start, and a connection detaches at its first call.
These were measured only together. The blocking protocols and gRPC share one state machine, `singleCheck`.

| Load | Cores per node | Checks/s | p50, ms | p99, ms | Generator's lag p99, ms | Revocation p99, ms | CPU per check, µs |
|---|---|---|---|---|---|---|---|
| Full, before both steps | 6 | 31,115 | Timeout | Timeout | 1,004 | 1,507 | 73 |
| Full, generator on 8 cores | 6 | 180,033 | 14.8 | 285 | 274 | 36 | 45 |
| Full, generator with 12 loops on 17 shared cores | 5 | 180,418 | 0.76 | 27.5 | 13.1 | 37 | 47 |
| The same, with the waiting runner on a locked thread with a 100 µs time slice | 5 | 180,341 | 1.46 | 58.1 | 10.4 | 42 | 47 |
| Without writes and vault | 5 | 180,181 | 0.34 | 3.2 | 1.6 | | 46 |
| TLS echo | 6 | 180,168 | 0.22 | 5.1 | 4.2 | | 39 |
| Half of the checks and writes | 6 | 90,060 | 0.35 | 2.4 | 1.3 | 16 | 50 |
| Barrier path without writes | 5 | 180,181 | 76 | 147 | 93 | | 60 |

CPU per check includes the idle cluster's. The locked thread, which helps [a busy stream](check-latency.md#a-thread-for-a-busy-stream), lost here and was not kept.

The tail with writes is a lack of cores. The generator needs 10 and the servers 13, beside the delay proxy. A node then uses about 4 of its 5, of which the poller may take 4.
At half the rates the p99 is a tenth. The generator's lag is 0.04 to 0.06 ms in the median, but still half of the p99, also against the echo: this machine cannot show the full load's tail.

## Checks without a send time

| Load | p50, ms | p99, ms | CPU per check, µs |
|---|---|---|---|
| HTTP, 60,000/s, without writes | 3.1 | 5.7 | 148 |
| Go clients on the barrier path, standard rates | 3.5 | 6.8 | 31 |

The rounds of probes are now spaced by a kernel timer. On a saturated machine, where threads never sleep, the same HTTP load cost 77 µs, so about half of its cost is wake-ups.
`net/http` starts a goroutine per request that watches the socket, and then interrupts it, and has no option against that. Reaching 80 µs probably needs an HTTP/1.1 server on the poller, which was not built. [It would not](#http-second-attempt).

## Step 3: the cache misses of a connection

In a profile the gateway's own code was flat: dozens of functions with about 1% each, on their first access to a connection's state. A walk of that state found 30 objects and 90 cache lines, half
of them in `crypto/tls`. By a connection's next check, 55 ms later, all have left the caches, and the reader misses them one after another.

A runner now loads a list of those lines in one loop before it resumes the reader, so the misses overlap (`poller.WorkingSet`). The fields of `crypto/tls` are found by name through reflection, and a test fails if
Go renames one. The first version walked every pointer, which would race with other goroutines. One gateway on an 8-vCPU machine, 45,000 checks/s on 3,333 connections, switched every second for 45 s: 48.2 µs without, **45.1** with.
The first version gained 2.4 and 3.4 µs in two such runs. [The index's nil checks](peak-checks.md) were a further miss per entry; their gain on this load was not measured.

## Whose tail it is

The generator's lag hides the gateway's latency. So an experiment also took the time from the generator's `write` to the kernel's receive timestamp of the answer, here called the *response time*. The commit "Add switches for the
experiments on the check path" has it (`XSTAMP`), and the variants below.

```sh
tessaly bench check --protocol fleet --dataset varied --tokens 600000 --warm-up 5s --duration 4s
```

Three alternating rounds on one 32-vCPU machine, whose vCPUs waited 137, 32 and 9 s for the host. No answer was wrong. The timestamps cost some CPU in every row but the last two.

| Servers | p99, ms | Response time p99 | Generator's lag p99 | CPU per check, µs | Failed checks |
|---|---|---|---|---|---|
| 6 cores per node, now the default | Timeout; 29.6; 24.7 | 80; 10.2; 20.1 | 1,004; 25.9; 15.5 | 49.9; 46.1; 47.5 | 22,305; 0; 0 |
| 5 cores per node | Timeout; timeout; 38.9 | 109; 91; 37.6 | 1,004; 1,004; 12.3 | | 49,834; 35,594; 0 |
| TLS echo, 6 cores each | 14.9; 9.4; 6.2 | 2.1; 0.41; 0.33 | 12.1; 8.6; 5.6 | 34.1; 35.1; 34.3 | 0 |
| `67ce6ce`, 5 cores, no required scopes, 300,000 tokens (one run) | 97 | | | | 0 |
| PostgreSQL on 18 cores, 10,000 connections, no writes (one run) | Timeout, at 108,000/s | | | 121 | 217,687 |

So the target is missed, and the total CPU per check is what it was on the earlier machine. Two experiments isolate the cause:

- **At half the rates**, on 5 cores per node, p99 was 2.7 ms, the response time's 0.8 ms, and revocations' 12 ms (one run of 12 s). So writes as such delay checks little. In an execution trace with writes, runners waited 0.06 s of 4 for locks, and 1.5 s for a processor.
- **At the full rate** a node averages 4 cores, 2.6 of them for checks, and all processes 23 of the 32. It collects garbage 0.7 times per second, with three quarters of the allocation from writes. A collection or a delay by the host
  then probably exceeds the spare capacity, and the backlog takes tens of milliseconds to drain. The echo has 2 busy cores of 6, and still a p99 of 6 ms, nine tenths of it the generator's.

Designs that lost, switched every second at half the rates (three seconds each, with a spinning generator):

| Variant | Response time p99, ms | CPU with the writes, µs per check |
|---|---|---|
| As shipped | 1.0; 1.1; 0.8 | 79 |
| Another runner from 3 ready connections instead of 8 | 0.6; 0.6; 0.9 | 91 |
| That, and a 100 µs time slice for the waiting runner's thread | 0.7; 0.7; 0.5 | 90 |

They buy 0.3 ms with a seventh more CPU, which the full load lacks: there neither helped. Twice as many processors as cores changed nothing on three 8-vCPU machines. Gateways in processes of their own, on 4 cores, did not hold the
rate in one run on a busy host, where the generator was short of cores too.

## HTTP, second attempt

At 60,000 checks/s without writes, on the barrier path, one run each: HTTP had a p99 of 7.2 ms and cost **147 µs**. Unary gRPC through the poller, on the same path, had 5.9 ms and **95 µs**. That is the limit for any HTTP server here, so
none would reach 80 µs: the rounds of probes cost about 50 µs per check at this rate.

The second design hijacked the connection, and looped over `http.ReadRequest` and the same handlers, without `net/http`'s watching goroutine, deadlines and response writer (`XHIJACK`). One gateway at 20,000/s, alternating runs:

| Server | µs per check |
|---|---|
| `net/http` | 129; 139; 133 |
| The loop | 118; 102; 131 |
| gRPC through the poller | 102; 98; 110 |

A gain of about a tenth does not pay for a second server, which would also need the timeouts, the draining and the return of other requests to `net/http`. fasthttp was not tried: it has no HTTP/2, and every adapter would need a second form.
Callers that need less use [the agent](agent.md#latency).

## Reconnect storms

At most one TLS handshake per three processors computes at a time, over both listeners. One holds its slot from the arrival of input until its next read or write, so a silent client holds none. Only the steps before the server's first flight take a
slot. With a second wait, a long storm would let each handshake time out behind newer ones, after its work was done; that was reasoned, not seen.

`--fault reconnect-storm` adds 10,000 callers within 2 s. One run each on 32 vCPUs, with the standard writes:

| Load, and the storm's protocol | Failed callers | Their first answer, p99 | Failed requests of the load | Its check p99 in the two seconds | Revocation p99 |
|---|---|---|---|---|---|
| Standard; gRPC | 0 | 165 ms | 0 | 126, 43 ms | 124, 78 ms |
| 30,000 HTTP checks/s; HTTP | 0 | 121 ms | 0 | 35, 20 ms | 205, 86 ms |

The generator makes those handshakes on its own 8 cores, and its lag had a p99 of 21 to 30 ms, so the latencies are upper bounds. Before the bounds were shared, all 10,000 at one gateway of two cores, beside a starved generator,
failed checks of the load on either protocol; that was not repeated.

## Three times the capacity

One gateway and store on 3 cores, with 1,000 writes/s, one run each: at 55,000 fleet checks/s it was saturated, with a revocation p99 of 31 ms. Offered 180,000, it answered 57,400, failed no write, and had a revocation p99 of 45 ms.
Other protocols needed [pacing](overload.md#pacing-checks). Writes were not tripled in these runs.

## Not measured

- The gain of the bound on handshakes by itself, the kernel timer by itself, a gateway without a store, and the cost of the memory budgets.
- This load with 30 million tokens, or for 60 s.

[The libraries' replacements](library-replacements.md) have an entry of their own.
