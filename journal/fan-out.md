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
