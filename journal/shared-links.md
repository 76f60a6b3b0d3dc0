# Shared links and the node's event loop

## Problem

At 6,000 writes/s a write cost about 1,020 µs of gateway and store CPU, against 280 at the peak rate. At 300 writes/s, revocation p99
was 30 to 40 ms. [Pacing single streams](check-latency.md#what-did-not-help) had gained nothing.

Figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine, with six cores per node, 100,000 to 300,000 tokens and runs of 4 to 6 s.
Counts are from `perf stat` on one node. They are single runs unless several are listed.

```sh
tessaly bench write --no-vault --check-rate 0 --tokens 100000 --accounts 10000 --warm-up 4s --duration 4s
tessaly bench check [--rate 9000 --write-rate 300] --tokens 100000 --accounts 10000 --warm-up 8s --duration 5s
```

## Roofline

A profile gave these unit costs: 21 µs to send a message, 17 µs to receive one, 27 µs per context switch, and 110 µs per log frame. A node
starts about 470 rounds per second, so whatever every node does once per round adds its cost to 4.2 writes.

| Per write, on three nodes | Limit | Why | Before | After |
|---|---|---|---|---|
| Socket writes | 1.2 | Per node and round: two frames to each peer, and one to the caller | 5.8 | 2.9 |
| Socket reads | 2.4 | Two per message, since the runtime's poller needs one that finds nothing | 10.6 | 5.5 |
| Log frames | 0.47 | One for each other leader's round | 0.47 | 0.46 |
| Context switches | 2.4 | One per received message, and two per log frame | 9.5 | 7.8 |
| Their CPU | 160 µs | | 530 µs | 370 µs |
| All other CPU | 135 µs, [estimated](write-path-cost.md#roofline) | About 3 KB of compressed document, copied or hashed 25 times | 490 µs | 480 µs |

The CPU rows multiply the counts by the unit costs. The limit of about 300 µs is close to the target of 350 µs.

One experiment shows that scheduling alone cannot reach it. With `GOMAXPROCS=1`, a node is saturated: it makes 0.6 context switches per write
and no futex call, and its batches are so large that revocation p50 is 39 ms. A write still costs 419 µs. With two processors it costs 837 µs.

## Design

Messages were many because each concern has its own connection: appends, Raft responses, the validity stream, its acknowledgements,
forwarded writes and their replies. The validity stream also left once per shard, since its dispatcher raced the round, and the node's
own gateway received it through TLS.

- **One shared link per peer and direction** carries the small messages of all those streams. Each stream keeps its connection, so
  authorization, status codes, failure detection and flow control for large messages are unchanged. Two counters keep its order across both.
- **No new protocol version.** A receiver offers its inbox in the payload of a probe, which the first release skips.
- **Corks** join what one cause produces, for at most 0.4 ms. A host-wide cork [had been rejected](replication-cost.md#what-changed) because a slow
  evaluation would hold back heartbeats; the time limit removes that objection.
- **The link's reader is the event loop.** It runs the handlers, and then the tasks that they post: applying, releasing, the next round and the
  deliveries to the node's own gateway. A handler or task that takes over 1 ms loses the loop to a new goroutine, so a stalled disk or gateway stops only itself.
  It needs no `epoll` of its own, so the simulation runs the same code.
- **A `timerfd`** serves the deadlines and the rounds. A runtime timer is rounded up to a millisecond, and setting the earliest one wakes a thread.

## Options

| Variant | CPU per write, µs | Revocation p50 / p99, ms | Per node and second: socket writes | Context switches |
|---|---|---|---|---|
| Before | 1,023 | 7.2 / 12.4 | 11,600 | 19,000 |
| Rounds 1 ms apart; no delay of forwarded writes or in the client; tasks on other goroutines | 998 | 6.9 / 9.1 | 7,350 | 19,200 |
| Rounds 2 ms apart (chosen) | 854 | 7.7 / 10.6 | 5,800 | 15,500 |
| The same, tasks on other goroutines | 870 | 7.7 / 11.0 | 5,750 | 15,700 |
| A round starts upon the last one's release (two runs) | 799; 734 | 9.0 / 12.9; 8.4 / 12.5 | 4,750 | 13,600 |
| The same, tasks on other goroutines | 815 | 8.9 / 13.1 | 4,770 | 14,400 |

**Rounds upon the release** were the design on paper. The release and replies of one round would share a frame with the next one's append, and
forwarded writes would travel with the acknowledgements, so that a write waits only once. That predicted a period of 2.5 ms and a longest revocation
of 7.7 ms. The prediction left out the CPU time on the cycle, which runs with cold caches: evaluation alone takes about 0.3 ms per round. The measured period was about 3 ms,
its upper limit. The commit "Start a round upon the last one's release, on the shared links" has the code.

**The event loop** was expected to save 60 µs per write, and saves about 16 µs in both pairs, which is within the noise. It stays because it replaced the
rounds' goroutine and the idle apply workers, and gives the node's own gateway its messages without a socket. The gain is the frames'.

**Reading a write stream on its connection's reader**, as check streams do, was dropped: that mode defers the flush of responses until the next read, and write replies come from other goroutines.

So revocation latency and CPU trade against each other through the interval, at roughly 100 µs per write for each millisecond of interval, and no setting meets both targets.

**At the standard load** (warm-up 4 s), the servers used 8.6 cores before, 7.5 with rounds 2 ms apart and tasks on other goroutines, and 7.1 with rounds upon the release. A write cost 924, 769 and 674 µs.
Revocation p99 was 17.4, 10.4 and 12.4 ms, and check p99 6.7, 3.7 and 2.1 ms. Those check figures may include a probation (see below), which was not verified.

**On a saturated machine there is no gain.** Six alternating pairs on a shared machine with a load average of 60 to 330 cost 567, 470, 643, 755, 745 and 657 µs per write before, and 589, 547, 712, 718, 705 and 826 µs after.
Socket writes halved there too, but late wake-ups had already made the batches large. One pair each at the peak rate gave 148 and 146 µs for small writes, and 251 and 274 µs with documents.
The idle machine's figures have not been repeated three times.

## The tail at a low rate

The first guess was the gateway's reserved revocations. They did expire every second, so that two revocations per second and gateway paid a further round trip; they now last while they are used.
But other writes had the same p99, and checks had one of 6 ms.

The cause was the [thread for a busy stream](check-latency.md#a-thread-for-a-busy-stream). The runtime's poller thread wakes for a check and hands its processor to the stream's goroutine, which locks a
thread and waits in `poll`. No thread then waits in the runtime's poller, so all other sockets and timers stall until the stream pauses or the monitor thread polls, 10 ms later. At a high rate, any other
wake-up ends that at once. Binding now starts an empty goroutine, which makes the runtime wake a successor.

With both fixes and the shared links, at 300 writes/s and 9,000 checks/s, revocation p50 / p99 fell from 9.1 / 32.0 to 6.1 / 8.1 ms, check p99 from 6.0 to 0.7 ms, and the servers' cores from 2.45 to 2.06. That run
had rounds upon the release, which hardly ever wait at this rate. Three alternating pairs on the shared machine gave a revocation p99 of 42, 36 and 33 ms before, and 22, 21 and 15 ms after. The three changes were not measured separately.

A second effect confused the measurements: the benchmark's preload can make a gateway late enough for a probation, which outlasts a warm-up of 2 s.

## What remains

[A later entry](write-wake-ups.md) follows up on this list.

A profile with rounds upon the release is flat. The scheduler and the monitor thread take 25%, the link's readers with their tasks 31%, the gateway's goroutine per write 14% (compression 6%), the log 9%, the callers'
streams 10%, and the state database 6%.

- A write still passes three goroutines on its way in and two on its way out. Callbacks instead would save an estimated 70 µs.
- Gateways and stores in separate processes were not measured. They would lose the frames that the two roles share.
- A leader decodes and hashes its own entries again (under 1%), and `CLOCK_BOOTTIME` is a system call, 20 times per write (1%).
- An idle cluster uses 0.5 cores, for 2,900 context switches per node and second. Its tickers, of 20, 40, 50 and 100 ms, are not aligned.
- A principal below 600 revocations per minute reserves nothing, so each of its revocations first pays a round trip to the counting leader.
