# Capacity under the fleet load

## Problem

The fleet load had a p99 of 80 ms or more, and on a busy host it failed checks. That was attributed to the servers' 18 cores being saturated. **They were not.** A node with a backlog of 50 ms used 4.9 to 5.1 of its 6 cores.

All figures are from AMD EPYC virtual machines with 32 vCPUs and a temporary build with counters and switches, commit be2a7462, which also has the variants that lost. No answer was wrong. Latencies are in milliseconds.

```sh
tessaly bench check --dataset varied --tokens 200000 --accounts 20000 --warm-up 3s --duration 5s [--protocol fleet]
```

## Roofline

A node serves 60,000 checks/s. These are shares of `perf` profiles of a saturated node on a busy host, converted at 5 cores. The TLS row is the remainder.

| Part | µs per check | Least |
|---|---|---|
| `write`, with the receiver's TCP processing and wake-up | 13 | One call, as now |
| `read` | 4 | One call, as now |
| `epoll_wait`: 0.27 calls per check, and 0.1 context switches | 1 | |
| Taking turns, timers and sending rounds | 5 | |
| After the round: the admin token 3.4, the token 4, and the response | 11.5 | Two look-ups |
| Dispatch of requests, and answers to probes | 8.5 | |
| TLS, frames and HPACK | 9 | |
| **Total of the runners** | **52** | **21 in an earlier prototype without HTTP/2, protobuf or an index** |

No function outside the kernel has more than 2.2% of the samples. A check allocates about 900 bytes more than a batched one, and the collector has 1 to 2% of the CPU. So system calls and wake-ups per check were already near their least number, and no single large item was left to remove.

## Where the sixth core went

A blocking profile showed the runners parked for 0.57 s per second: 0.21 at the poller's mutex, and 0.19 at shards' read locks, two thirds of that for the callers' admin token.

- `sync.Mutex` does not spin if its processor has another runnable goroutine, which beside the writes it usually has. The unlock then queues the woken goroutine behind the runner that unlocked, which does not yield for a millisecond.
- `sync.RWMutex` never spins. A writer parks until the readers have left, and blocks every new reader until it has been scheduled again. Every check reads the admin token's shard, so all runners stopped together.

That explanation is from the runtime's source; the profile shows only the waits. Package `spin` retries for 20 µs before it parks. The runners were then parked for 0.07 s per second, in a run that also had rounds 400 µs apart.

## What each change gains by itself

Runs differ by more than most of these changes, because of the host. So each node set all switches at random every 50 ms, for 30 s of saturation, and counted its answers in each interval. A cell is the difference between
the intervals with and without one switch. Standard errors are 0.9 and 0.7 points.

| Change | Checks/s, 235,000 offered to 6 cores each | 180,000 to 5 cores each | Verdict |
|---|---|---|---|
| **Spin at the poller's mutex** | +12.2% | +8.9% | Kept |
| **Spin at the shards' locks** | +7.5% | +6.5% | Kept |
| **Spin at the barrier's, the connections' and the last-use mutexes** | +1.1% | +2.0% | Kept, since it needs no code |
| Spin at the replica's, the log tail's and the multiplexer's mutexes | +0.1% | -0.1% | No gain |
| Those four together | +21.4% | +16.4% | |
| Spin for 100 µs instead of 20 | +0.3% | +0.6% | No gain |
| **Rounds 400 µs apart instead of 200** | +1.3% | +1.7% | See below |
| No TLS read in a turn that only responds | +3.0% | +0.7% | Not kept: a second state in the reader |
| `sendto` and `recvfrom` instead of `write` and `read` | +0.6% | +2.5% | Not kept: too small |
| No reading of `CLOCK_BOOTTIME` for the shedder outside an overload | +1.6% | +1.1% | The same |
| Parse the admin token once per connection | -0.6% | +1.7% | No gain |
| Collect events every 150 µs instead of 50 | +0.5% | +1.7% | Not kept: it delays probes |
| Yield every 3 ms instead of 1 | +0.1% | +3.4% | Not kept: it delays revocations |

## The spacing of rounds

A saturated poller is late with its timer anyway, so that table understates this change. Below saturation, with the spinning mutexes, in single runs on two machines, with all four spin switches:

| Least spacing | µs per check | p50 | p99 |
|---|---|---|---|
| 200 µs, without spinning | 62.4, 62.7 | 324, 48 | 631, 216 |
| 200 µs | 58.5, 59.1* | 6.3, 11.9* | 70, 105* |
| 400 µs | 55.4*, 55.2* | 5.5*, 5.3* | 35*, 30* |
| **400 µs while the poller is busy**, second machine | 54.4, 51.8*, 54.7* | 5.0, 5.7*, 4.6* | 22, 29*, 24* |
| 800 µs while the poller is busy, second machine | 48.8*, 50.0* | 5.0*, 5.2* | 21*, 22* |

\* Also with four of the small changes that were not kept.

The longer spacing applies only while several runners occupy half of the processors. The standard load rarely has that many, and a fixed 400 µs would probably lengthen its checks.

## The whole change

The three kept kinds of spinning mutex and a busy spacing of **800 µs** ran alternately with the program before them, for 2 to 4 s per load. The vCPUs waited 74 s for the host in the first run before, and at most 6 s in the others.

| Load | Measure | Before | After |
|---|---|---|---|
| Fleet | p50 | 1,045, 33, 18 | 6.2, 6.9, 7.0 |
| | p99 | Timeout, 162, 86 | 37, 32, 39 |
| | µs per check | 69.7, 56.1, 57.0 | 52.0, 55.5, 53.8 |
| | Revocation p99 | 44, 19.6, 16.4 | 20.4, 18.4, 19.5 |
| | Failed requests | 84,252, 0, 0 | 0, 0, 0 |
| Standard | p50 | 4.96, 3.55, 3.63 | 3.36, 3.58, 3.54 |
| | p99 | 12.9, 7.4, 7.4 | 6.2, 7.1, 6.8 |
| | Revocation p99 | 17.4, 8.8, 8.4 | 7.5, 9.0, 8.6 |
| HTTP, 60,000/s with 2,000 writes/s | p50 | 3.36, 3.31, 3.34 | **3.70, 3.78, 3.73** |
| | p99 | 4.99, 4.67, 4.93 | **5.15, 5.28, 5.41** |
| | µs per check | 83.9, 83.9, 83.4 | 64.9, 71.2, 69.4 |
| Closed loop, two cores per node | Million checks/s | 1.09, 1.00, 1.06 | 1.06, 1.00, 1.10 |
| 30 checks/s | Servers' cores | 0.45, 0.42, 0.45 | 0.36, 0.51, 0.48 |

**800 µs was rejected.** The HTTP load, with half of the cores idle, evidently makes the poller count as busy, and paid 0.4 ms. The spacing became 400 µs, which gave the fleet nearly the same latency and adds a third of that wait.
That final combination was not part of these runs. A stricter definition of busy, by the queue's age, was not tried.

With all four spin switches, the standard load had a p50 of 3.17 to 3.25 ms in three runs, against 3.44 and 3.55 in two without. That is more than the gain above, so the fourth switch may help this load. It was not measured there by itself.

## What failed

Single runs of the fleet load before the spinning mutexes, all still saturated. The host was busy during the first three, so they exclude only a large gain: another runner after 400 µs, at most four runners, no yields,
nine processors on the six cores, a 100 µs time slice for every thread, and 1 GiB of heap headroom.

In the standard load, polling for 300 µs before `epoll_wait` lowered the median from about 3.45 to 3.31 ms, and raised the CPU per check from 13 to 19 µs. The short time slice changed nothing.

**Wrong guesses:** that the largest items would be system calls and allocations, and that a node with a backlog must be out of CPU. A CPU profile cannot show idle time; `sync.(*Mutex).lockSlow` had 0.3% of its samples.

## What is left

- The fleet's node still uses 4.7 of 6 cores. New input waits 0.6 ms for a runner at the median and 18 to 22 ms at p99, and an answer 0.7 ms after its round. The tail is probably the mark phases, 0.75 per second with 60 ms of CPU each; that was not traced.
- The round itself has a p99 of 4.1 to 5.1 ms. The delay proxy shares 14 cores with the vault and the generator, whose threads wait 3.4 to 4 s per second for a core. How much of the round's tail is the proxy's was not separated.
- In the standard load, a batch takes 0.15 ms from the client's send to the gateway's read at the median, and 1.8 ms at p99, of which the poller's queue has 0.45. The client's hold adds up to 0.35 ms, and the round takes 2.32.
- A queue per runner, and pooling a unary call's stream, were not tried.
