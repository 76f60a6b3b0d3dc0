# Many gateways and many stores

## Problem

The target is 30 gateways and 100 stores, with every gateway answering from its leases. Every store talks to every gateway, so reading the code gave these
frames per pair: three for each round (update, acknowledgement, release) at up to 500 rounds per second, 50 per second for pings, 50 for renewals, and
two for each write and each probe. Each renewal also started a quorum round of four frames. A gateway would handle 150,000 frames per second.

The cost at a store does not depend on the number of stores, so a rehearsal needs only three: machines of one vCPU, with 30 gateways and 30 generators on two machines of 8. On
such a store the tunnel and the hypervisor leave the process a third of the core, and the bare round trip had a p50 of 2 to 4 ms and a p99 of 6 to 14 ms.

```sh
tessaly bench write --config client.toml --state-file dataset.json --worker-index $I --worker-count 30 --endpoint $GATEWAY \
    --rate 30 --check-rate 3000 --duration 8s --warm-up 3s --document-bytes 0
```

At **30 writes per second**, no gateway held any lease, check p50 was 134 ms, and writes timed out. Half of the store's profile was system calls. The collapse
sustains itself: a check without a lease sends probes to three stores, which delays the next grant. With four gateways the same load held every lease, at a p50 of 2.4 ms.

## Options

| Option | Result |
|---|---|
| Renewals per store instead of per shard | They already share one message per store. The cost is the frames, not the items in them. |
| A relay per zone, for frames in proportion to gateways plus stores | Not built. It adds a hop, and a node whose failure stalls every write. |
| A minimum spacing on every link | Rejected on paper. Unaligned timers make a write wait four times, and make pings late at random. |
| A round starts upon the last one's release | Rejected on paper. It slows down only once the nodes are saturated, and then leases lapse. |
| **An agreed interval between rounds, whose frames the other messages share** | Chosen |

Each node computes 1.2 ms per peer and core. Pings carry the figures, and a store uses the longest of its own and its gateways', up to 40 ms. Under 2 ms nothing
changes, which covers 13 peers on 8 cores. With an interval:

- Rounds are that far apart, and carry the ping.
- A gateway renews its leases in its answer to the ping, so all renewals reach a store together and share one quorum round.
- Releases and renewed leases wait for the next round's frame.
- Writes, their replies and awaited grants leave at once while they are rare, by a token bucket per peer, and otherwise wait too.

No rule of the freshness protocol changes, since each of these is only a delay. The simulation runs on one processor, so all of its clusters use an interval.
Probes later moved to a stream of their own, on which their rounds are two intervals apart.
The price is latency: a write waits half an interval for its round, and up to two more on a busy pair.

## Rehearsal

Thirty gateways, 600 checks/s, one run of 7 s each, with synchronized clocks. Each cell has the share of leases held, and the revocation p50 in milliseconds.

| Interval | 1,500 writes/s | 300 writes in flight | 768 in flight |
|---|---|---|---|
| None (clocks not synchronized, 3,000 checks/s) | | | 0%, 836; 703 writes/s |
| 18 ms | 71%, 102 | 65%, 121; 2,157 writes/s | 56%, 137; 4,971 writes/s |
| 18 ms, with `TCP_QUICKACK` off on the links | 94%, 50 | 91%, 84; 3,083 writes/s | Cut short |
| **36 ms** | 99%, 83 | 96%, 96; 3,087 writes/s | 87%, 123; 5,669 writes/s |

A shared link carries frames in one direction, so each frame causes a TCP acknowledgement of its own. Delaying those did not lower the machines' segment counts
(10,900 against 11,200 per second), so the better leases of that run are probably the host's doing. It was dropped: it would also inflate the round trip by which TCP times a retransmission.

## Wrong guess: the clocks

After the first change, a third of the leases were missing on stores that were half idle. Probation was the guess, and its metric was zero. A trace of the grants showed that the machines' wall
clocks differed by 37 to 103 ms. A lease ends at the earlier of the gateway's and the leader's wall time plus 140 ms, so a gateway that is ahead loses that much of each lease.
The 40 ms between renewals and a grant that waited 40 ms for a frame left nothing. A grant now waits for one interval at most, and all later runs
first stepped the clocks to within about 2 ms, as NTP would. The first collapse ran with that skew too, which explains some of its missing leases but not its latency.

## 30 gateways and 102 stores

Every node had a machine of its own, with 204 shards, no vault and the default configuration, apart from the profiler's endpoint. Each gateway's machine, of 5 vCPUs, also ran the generator of the next gateway. Runs last 10 s,
and latencies are in milliseconds. The share of leases is sampled from `tessaly_gateway_leased_shards` every 2 s. No answer was wrong.

```sh
tessaly bench check $WORKER --rate 180030 --write-rate 6018 --duration 10s --warm-up 3s
tessaly bench write $WORKER --rate 59976 --check-rate 180030 --document-bytes 0 --duration 10s --warm-up 3s
tessaly bench write $WORKER --rate 0 --concurrency $((256 * STORES)) --check-rate $((20 * STORES)) --document-bytes 0 ...    # with documents: 128 per store
```

### Leases

| Stores | Load | Leases: mean, median gateway | Check p50 / p99 | Revocation p50 / p99 | Bare round trip p50 / p99 | Failed checks; writes | Median store: busy, stolen |
|---|---|---|---|---|---|---|---|
| 1 vCPU, `c64f96c`, 2 million tokens | Standard | 68%, 71% | 41 / 171 | 141 / 492 | 3.4 / 17 | 0; 6 | 67%, 24% |
| The same | 60,000 small writes/s | 30%, 33% | 115 / 281 | 317 / 2,310 | 4.5 / 18 | 423; 7,160 | 68%, 30% |
| The same with leases of 500 ms, 510,000 tokens | Standard | 88%, 99% | 4.9 / 307 | 101 / 602 | 3.2 / 59 | 4,204; 0 | 66%, 23% |
| 2 vCPUs, `730fed6`, 510,000 tokens | Standard | 95%, 100% | 4.2 / 73 | 35 / 114 | 3.2 / 19 | 0; 0 | 47%, 1% |
| The same | Standard | 92%, 100% | 4.1 / 76 | 35 / 114 | 3.1 / 19 | 0; 0 | 49%, 1% |
| The same | 60,000 small writes/s | 69%, 99% | 12 / 142 | 72 / 223 | 5.7 / 39 | 0; 0 | 62%, 3% |

**Not every gateway answered locally.** There were two causes.

1. *A store of one vCPU is saturated by its packets.* Its process had 0.22 cores, and the rest went to the tunnel and the hypervisor. The rehearsal had understated that: with the gateways on two machines
   a store's machine counted 8,300 segments per second, and with 30 it counted 14,000, probably because the tunnel batches per peer. Renewals then took longer than a lease. The longer lease isolates this: the stores were as busy, and the median
   gateway held its leases. (One gateway's machine lost half of its time to its host in that run, and failed the checks.) With two vCPUs the default lease held.
2. *Probation.* In the second standard run, 25 gateways held at least 99% of their leases, with a check p99 of 10 to 41 ms. The other five had machines with 6 to 14% of steal time, and the three
   worst a bare round trip of 8 to 9 ms in the median. At ten times the writes, 11 gateways held 75% or less, with 5 to 30 ms. Their probation saved a write less than its wait for a round, and raised their check p99 to 80 to 230 ms.
   Pings that travel with rounds 24 ms apart also counted any later answer as missing. The tolerated delay is now 10 ms plus the interval, and an answer to the previous ping counts with its true delay.
   **That change is tested, but was not measured at this size.**

Seven of the gateways had 8 vCPUs in the runs with the larger stores.

### Writes

Closed loops on the stores of one vCPU, at `c64f96c`. The six small clusters ran at the same time, after the large one, on its machines. So the runs did not alternate.

| Gateways, stores | Small writes per second | With documents | The large cluster's share of linear: small; documents |
|---|---|---|---|
| 30, 102 | 79,400 (29 of 30 generators); 79,776; 70,371 | 33,192 | |
| 30, 12 | 10,185; 10,948; 10,873; 11,487; 11,871 | 5,256; 5,875; 5,272 | **85%**; 74% |
| 4, 12 | 33,059; 34,022; 30,101; 28,851; 25,578; 27,695 | 13,771; 13,093; 11,583 | 32%; 30% |

With the same gateways at both sizes, as in the [first measurement](separate-machines.md#102-stores), the median of small writes meets the 80%, and the worst run has 76%. Up to 7,481 writes of a large run took over 2 s, and are not counted.
Against a cluster with proportionally fewer gateways, scaling is far from linear: on these stores, 26 further gateways cost 63% of the peak. At saturation the large cluster held only a third of its leases.

## What remains

By the code, a pair still exchanges about 75 frames per second at the standard load, of which 16 are the idle streams' keep-alives, and each frame has a TCP acknowledgement of its own. One connection per pair for both
directions would about halve the packets. Only a relay would make a store's cost independent of the number of gateways.
