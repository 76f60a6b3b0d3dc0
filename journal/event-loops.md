# One event loop for checks and probes

## Problem

The [poller](many-connections.md#second-round-a-poller) served only connections with one call at a time, only among 256 of them, and only on three or more processors.
A busy stream had a locked thread instead, and the probes and the round timer used the runtime's poller. So a check on the barrier path crossed three kinds of reader, and most crossings woke a thread.

## Roofline

A single check needs one `read` and one `write`, and a round two of each per remote store. In the fleet's profile on 32 vCPUs, the writes were 28% of the servers' samples and the reads 6%: 20 of 58 µs.
On loopback a write includes the receiver's TCP processing. An idle cluster of three nodes uses 0.26 cores, which is another 1.4 µs at 180,000 checks/s.

An earlier model-run prototype, not repeated here, had TLS but no HTTP/2, protobuf or index. It cost 21 µs with two epoll loops and 51 with a goroutine per connection. In it, io_uring saved 0.6 µs, an own
TLS record layer 2, and pinning nothing; one loop per core cost 8 more than two loops, and busy polling 23 more. Reading only once per round raised the product's median by 1 ms and saved nothing. None of those was built.

## Design

One poller per process serves every connection that carries checks, both ends of the probe streams, and the round timer.

| Decision | Reason |
|---|---|
| One queue for all runners, instead of connections that belong to a loop | The number of runners follows the load without moving a connection, and a stalled runner delays one connection. The cost is that a check's two turns may run on different cores. Ownership was not built. |
| Events are copied into that queue at once | Its age is then known, which [selects the checks to refuse](queue-age-shedding.md), and probes can pass it. Tasks that complete a request come second, and new input last. |
| Another runner starts when a turn has waited for 100 µs | The former rule, a full batch of eight, held after every round. |
| A turn reads at most 16 KiB, and a frame may end in a later one | A large message used to move its connection to a goroutine and back. |
| A runner waits in `epoll_wait` only while waits are short and there are three processors | Otherwise it parks in the runtime's poller, through a second epoll instance that is armed only meanwhile. So one core uses the same code, and an idle process wakes no monitor thread. |
| Runners on three quarters of the processors yield each millisecond, until the network has been polled | Raft and revocations stay in the runtime's poller, and so pass an overload of checks. |

## Measurements

Four shared cores ran the cluster and the generator, with 50,000 tokens and one loaded gateway. These are single runs of the first commit alone, before the single barrier; the nodes had fewer than three processors.

| Load | Before: µs per check; p50 | After |
|---|---|---|
| Fleet with leases, 3,333 connections, 30,000/s | 48.8; 3.0 ms | 39.2; 0.33 ms |
| Batches, 60,000/s | 17.3; 4.0 ms | 15.3; 3.2 ms |
| Batches, 10/s: cores of the cluster | 0.26 | 0.28 |

The next table is from one 32-vCPU machine, with the single barrier, 150,000 tokens and 5 s per run. Each variant ran once, so a difference of 4 µs in the fleet is within the two runs of the unchanged program. No answer was wrong or failed.

```sh
tessaly bench check --dataset varied --tokens 150000 --accounts 15000 --warm-up 2s --duration 5s [--protocol fleet --write-rate 0]
```

| Variant | Standard load: µs; p50; p99 | Fleet without writes | Verdict |
|---|---|---|---|
| As then built | 12.7; 3.57; 7.2 | 58.4; 3.63; 7.1 and 62.3; 4.06; 8.1 | |
| Always wait in the runtime's poller | 14.0; 3.54; 6.8 | 62.7; 3.94; 10.5 | The wait in the kernel stays, for 1.3 µs. |
| Another runner after 400 µs | 12.1; 3.65; 7.0 | 54.6; 4.08; 8.0 | Rejected: it buys CPU with latency. |
| No 100 µs time slice for the waiting thread | 12.8; 3.44; 6.5 | | The slice was deleted. |
| No loads of the connection's working set | | 57.9; 3.60; 7.3 | Deleted, with its reflection into `crypto/tls`. |
| Package `hpack` instead of the own decoder | | 65.5; 4.45; 26 | The own decoder stays. |

The two deletions are the commit "Delete the connections' working sets and the short time slice". The working set had once [saved 3 µs](fleet-serving.md#step-3-the-cache-misses-of-a-connection); its own loads were now 3.4% of the samples.
For the decoder, two alternating pairs of local profiles are the better evidence: parsing headers was 1.4 and 1.5% of the samples with it, and 2.3% twice with the library. That is 0.5 µs per check, or 1 µs per unary call.

With the standard writes the fleet needs 15 to 16 of the servers' 18 cores. One run on a quiet host answered everything, at a p50 of 6.8 and a p99 of 58 ms. While the host took CPU time away, two runs failed 0.5% of
their checks, and a third, whose runners yielded already on half of the processors, failed none. So that threshold is reasoned, and not confirmed.

10,000 callers that connected within 2 s beside the standard load failed no request. The load's p99 rose to 40 ms, and that of revocations to 61. The bound on handshakes was not changed.

## Wrong guesses

- **That the profile would become the kernel's socket work.** It is a third of the fleet's. Tasks (the two look-ups and the response) are 16%, taking turns and waiting 10%, and TLS and HTTP/2 most of the rest, with no function above 2%. A check costs twice the target of 30 µs.
- **That a blocking `epoll_wait` is simply cheaper.** At first it saved nothing, because the runtime's monitor thread had 7% of the samples. That thread takes the processor of a goroutine that was not rescheduled for 10 ms, and then polls every 20 µs.
  A `Gosched` every 5 ms removed it from the profile.
- **That a timer of 1 ms is free.** The check for stalled runners ticked in every busy process. A kernel timer that each millisecond of progress postpones cost 1 µs less per batched check in two alternating pairs.

## Not tried

- A task queue per runner, so that a check's second turn finds its connection in the same cache.
- Starting runners by the length of the queue. A round resumes its checks in a burst, and they wait 0.5 to 0.7 ms at the median in the fleet.
- Envoy's checks now wait without a goroutine too, but no load sends them, so that gain is not measured.
