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
`net/http` starts a goroutine per request that watches the socket, and then interrupts it, and has no option against that. Reaching 80 µs probably needs an HTTP/1.1 server on the poller, which was not built.

## Reconnect storms

At most one TLS handshake per three processors computes at a time. One holds its slot from the arrival of input until its next read or write, so a silent client holds none.
The HTTP listener has no such bound.

## Not measured

- The bound on handshakes, a reconnect storm, three times the capacity, the kernel timer by itself, and a gateway without a store.
- The gain of the poller, the raw system calls, `grpcstream` and the hand-written codecs on this load, and the cost of the memory budgets. Runs that switched the poller, the raw calls
  and the budgets off met a load average of 140 to 180, at which most did not hold their rate.
