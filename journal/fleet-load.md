# The fleet load and its generator

## Problem

The standard load comes from three busy Go clients. A fleet has 10,000 callers with one check in flight each, and the generator has to play all of them
on 8 cores. For unary calls alone it needed 9 to 11, and on the default core set its median lag was 2.5 ms ([many connections](many-connections.md)), as much as the
limit that the servers are compared with.

## The callers

| Option | Verdict |
|---|---|
| 5,000 Go clients and 5,000 grpc-go connections | Not run at that size. Each Go client has a 10 ms timer and further connections, and a check through it was known to cost 59 µs. |
| The generator's own HTTP/2 client, with a session for the check stream | Chosen. The servers see the same frames. They do not see a Go client's probes or its idle write connections. |

A replaced connection is closed while idle, and its successor joins the pool after a handshake and one check. So the servers pay for the handshake, but
no timed check waits for its own: those would be 1 check in 9,000, beyond p99.9.

`tools/peers` confirms the hand-written client with grpc-go and grpcio, with every answer verified. With 60,000 tokens on a busy host, grpc-go at 1,800 checks/s had a p50 of
0.74 ms and Python at 180/s one of 1.7 ms, with no wrong answer and no failure.

## The generator

A profile of the first version, a pacing thread that queued each check for writer goroutines while `internal/transport/poller` read the answers, at the full load on a busy host:

| Part | Share of 47 µs per check |
|---|---|
| `write`, which includes delivery over loopback | 24% |
| `read` | 16% |
| Sleeping between arrivals | 4% |
| Verification, on varied data | 4% |
| Building the token and choosing the key | 3% |
| The rest: TLS, HTTP/2, the writes' client, and hand-offs between three kinds of goroutines | about half |

The system calls are needed. The hand-offs are not, and they are where a check waits: three pacing threads, up to 24 writers and three pollers competed for 8 processors.
Now an event loop owns a part of the connections and its own Poisson schedule, and waits in `epoll_pwait2` for an answer or the next arrival.

- Sessions are written as blocking readers, and an answer may arrive in parts or after a control frame. A goroutine or coroutine per connection keeps 10,000 cold stacks, and a
  restartable parser would be needed once per protocol. Instead one coroutine reads every answer, and is left with a connection only if it must wait there.
- The loop sleeps instead of spinning. Spinning would spare the servers the cost of waking it, but its CPU time would then say nothing.

Against the TLS echo, with 3,300 connections and 20,000 checks/s, three alternating runs of 3 s while other programs used the machine:

| Generator | p50, ms | p99, ms | Lag until the write, p99, ms | Its CPU per check, µs |
|---|---|---|---|---|
| Writers and poller | 0.88, 1.03, 0.60 | 5.8, 18.2, 4.8 | 3.2, 8.3, 3.1 | 79, 77, 95 |
| Event loops | 0.18, 0.19, 0.25 | 1.7, 3.4, 5.4 | 0.8, 2.4, 3.3 | 69, 61, 59 |

The median is a quarter. The tail follows the machine's other load, and the lag is still about half of it.

## Wrong guesses

- **A loop that is behind need only send what is not yet overdue.** It then stayed just under 2 s behind, and nearly every answer was late: 3 to 622 of 180,000 checks/s
  succeeded on a saturated machine. The goroutine pool had met the same collapse before. A loop now fails a check that is a second late.
- **30,000 checks/s per loop.** At the full load a check cost 30 µs, so six loops were 90% busy. They held the rate, with a median latency of 135 ms, in the one run
  in which a third of the machine was idle. The limit is now 20,000.

## At the full load

On a quiet machine a check costs the generator 40 to 50 µs, not 30. Nine loops on 8 cores had a lag p99 of 274 ms, so a loop now sends 15,000 checks/s, and the servers get
half of the cores. [Serving the fleet load](fleet-serving.md) has the runs.

## A cheaper loop

None of this makes the product faster.

- A loop was bound to its thread, for the timer slack. The runtime preempts it every 10 ms, and a bound goroutine then resumes only after two other threads have run. Unbound, and with raw reads and writes, a check cost the generator
  32 and 33 µs instead of 45 and 44 at 60,000/s. That pair also had two loops instead of four, which were too busy. At 20,000 checks/s per loop it costs 41 to 42 µs at the full load, and the generator needs 9 cores with the writes instead of 10.
- 60% of the rest is the kernel, and 14% is one acknowledgement: a connection is idle for 55 ms, longer than TCP delays one.
- HTTP callers use the loops too: 36 µs per check instead of 54 to 60.

The lag is still most of the echo's p99. Switched every second on three 8-vCPU machines, at 20,000 checks/s with writes, the median of each second's lag p99 in ms:

| Loop | Quiet host | Busy host | Very busy host |
|---|---|---|---|
| Sleeps (kept) | 0.9 | 1.8 | 10.8 |
| Sleeps, and keeps its processor | 0.7 | 3.3 | 20 |
| The same, with a 100 µs time slice | 1.1 | 4.6 | 10.4 |
| Spins | 0.2 | 1.7 | 6.4 |

So the lag is probably the host waking a halted vCPU. Spinning was not kept: on 32 vCPUs it took the median from 0.38 to 0.22 ms at half the load, but left the p99, and it takes a whole core per loop from a machine that is short of them.

## The lag's real causes

That explanation was a wrong guess. On a quiet 32-core machine a spinning loop still had a lag p99 of 15 to 18 ms. Counters showed three causes:

- **Stalls of single threads.** A loop spent 7 to 8% of its time in system calls that took over 0.5 ms, on average 1.4 ms, partly waiting for a core and partly for the host.
  A loop that is two thirds busy then needs twice as long again to catch up. Separate callers would not stall together, so a loop now takes over a sibling's arrivals once they are 200 µs overdue,
  and reads that sibling's answers meanwhile. Each loop still has its own Poisson process.
- **Page faults**, 8,000 per second, because the heap grew into memory that was never touched. It is now made resident before the load starts.
- **Garbage collections**, one every 3 s, each of which marks 10,000 TLS connections. The headroom now grows with the connections, to 2.5 GB.

The lag's p99 in ms at the full load with `--path lease` (the barrier could not serve it yet), 100,000 tokens, 8 s. The host was busy in the first of the three runs.

| Each row adds to the one above | Runs |
|---|---|
| Before | 32.8, 10.6, 8.1 |
| A resident heap | 32.3, 9.7, 5.4 |
| Taking over | 11.7, 4.4, 3.7 |
| 12 loops instead of 9 | 6.7, 1.6, 2.3 |
| No collection during the run | 1.2, 0.7, 0.5 |

The generator now needs 9.3 cores instead of 8.8. These changed nothing in single runs: cores of its own (the proxy then waited for its single one), and `epoll_pwait2` as a raw system call.
Six spinning loops could not hold the rate. With `GOGC=off` the page faults quadrupled, and the load failed.
