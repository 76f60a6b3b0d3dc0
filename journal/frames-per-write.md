# The frames of a write on nine stores

## Problem

With 6 gateways, 9 stores, 24 shards and six voters, gateways and stores used 21 to 28 cores on separate machines, against a target of 14. On three nodes a write cost 1,100 µs, against 450.
The guess was that most of this is the fixed cost of frames and log writes, of which few writes share one.

The figures are from 32-vCPU AMD EPYC virtual machines, with a build that counted events and started the nine nodes without gateways. "Nine stores" is this command, and "three nodes" the standard load with varied data:

```sh
GOMAXPROCS=6 tessaly bench check --dataset varied --tokens 60000 --accounts 6000 --rate 30000 --no-core-sets \
  --shards 24 --nodes-per-zone 3 --voters-per-zone 2 --gateways-per-zone 2
```

**The first attempt measured another system.** Without `GOMAXPROCS`, each of the 15 processes gets two processors, and the nine stores also run gateways. That turns on a [fan-out interval](fan-out.md),
which the separate machines do not have, and gives 0.15 rounds per write instead of 0.54.

Eighteen processes and the link proxy saturate one machine, so a write took 10 to 29 ms there. Those latencies only rank the variants, which changed at random every 200 ms within a run.

## Counts

Per write at 38a3b843, in one run with 60,000 checks/s:

| Between | Socket writes | Messages in them |
|---|---|---|
| Gateways and stores, for probes | 15.4 | The same, with 5 KB of responses |
| Store to gateway | 5.4 | 6.0 of the validity stream, 1.0 replies |
| Gateway to store | 3.9 | 3.4 of the validity stream, 1.0 writes |
| Store to store | 6.0 | 2.7 appends with 17 KB, 1.75 acknowledgements, 2.2 for confirmations, 0.4 commit notices, 0.3 health reports |

The stores also started 0.54 rounds, made 0.72 proposals, wrote 1.04 log frames with 23 KB, and set 8 kernel timers. A second run had 15 context switches in the stores and 9 in the gateways.

## Roofline

Three of ten writes are revocations. A store gets 200 a second, so nearly each needs its own round, and the other writes could all travel in those. A round needs three of the five followers.

| Per write | Limit | Before | After |
|---|---|---|---|
| Rounds | 0.30 | 0.54 | 0.43 |
| Frames between stores: three appends and three acknowledgements per round | 1.8 | 6.0 | 3.9 |
| Log frames: three followers per round | 0.9 | 1.04 to 1.17 | 0.87 to 1.05 |

The distance is the two further appends of each round, which keep a late follower from delaying a revocation, the rounds that keep other writes within 6 ms, and the health reports.

## Changes

**One connection for both directions.** Each direction of a [shared link](shared-links.md) had its own TCP connection, on which no data flowed back. Linux then acknowledges almost every frame with a packet of its own,
from within the receiver's `read`. That was 1.5% of a store's CPU and 2.9% of a gateway's on separate machines, where the tunnel also pays for each packet. No count of system calls shows it; `tcp_cleanup_rbuf` in a kernel profile did.

Now the client's first record names its process, and the server sends on the same connection. The process with the higher ID waits 100 ms for the other's, so that they seldom both connect. An earlier release drops that record, so
no format level is needed. The servers' segments without data fell from 45,700 to 21,700 a second, and all their segments from 190,500 to 169,000 (`ss -ti`, one run each). A lost connection now ends the streams of both directions.

On separate machines the gain is smaller. In a later run with other changes too, that function had 2.1% of a gateway's CPU and still 1.6% of a store's. The likely reason is that Linux acknowledges an append of several segments at once.

**A round without a revocation starts upon the last release,** but after 3 to 6 ms. A fixed 6 ms saved 13% of the rounds in one run, but would slow a closed loop whose commits take 3 ms. Waiting for the release needs no estimate of
the round trip, and the round shares its frames with that release's replies. Three runs each, on an otherwise idle machine whose host was busy during the first:

| | Nine stores, before | After | Three nodes, before | After |
|---|---|---|---|---|
| Rounds per write | 0.53; 0.55; 0.54 | 0.43; 0.43; 0.43 | 0.32; 0.32; 0.33 | 0.30; 0.31; 0.31 |
| Frames between stores | 4.77; 4.89; 4.86 | 4.15; 4.22; 4.25 | 1.52; 1.56; 1.59 | 1.46; 1.50; 1.54 |
| The stores' whole CPU over the writes, µs | 1,728; 1,637; 1,655 | 1,626; 1,561; 1,624 | 1,310; 1,231; 1,241 | 1,294; 1,195; 1,239 |
| Revocation p50, ms | 23.7; 18.6; 19.3 | 23.9; 17.8; 18.6 | 5.7; 5.1; 5.0 | 5.8; 5.3; 5.0 |
| Other writes' p50, ms | 25.5; 20.2; 20.9 | 26.3; 20.4; 21.2 | 9.4; 8.8; 8.7 | 9.7; 9.2; 8.8 |

At the leader, the other writes' p50 rose by 0.5 to 1.6 ms in two runs of nine stores on a busy machine. Both columns already have the quieter validity stream and one quorum round per ping.

**Confirmations that no caller waits for share frames,** on a busy store. That saved 0.3 frames per write in one run.

**An append announces a [commit offer](commit-offers.md).** If the gateway's store was the [spare](spare-follower.md), it began its fsync when the offer arrived, which is after the leader's fsync. In one run of three nodes with a busy disk,
revocation p50 / p99 fell from 8.1 / 17.2 to 8.0 / 16.2 ms, and from 8.2 / 17.2 to 7.9 / 16.4 beside the next change. Log frames rose from 0.28 to 0.29 per write.

**A queue and a timer are gone.** Commit notices waited in Raft's link for an append to merge with, and so missed the other streams' frames. They now wait in the shared link. Frames per write were 5.36 before and 5.38 after.

Not measured by themselves: a link's new reader keeps its predecessor's buffer, a probe stream no longer takes the multiplexer's mutex, and a membership probe describes only the led replicas.

## All changes together

Three alternating runs of one commit with and without these changes, with 100,000 tokens, for 7 s on three nodes and 6 s on nine stores. No answer was wrong, and no request failed. **The host favored the new code:**
its CPUs waited 267, 36 and 53 s during the old runs, and 61, 21 and 0.5 s during the new ones. So only the CPU of nine stores is a clear gain, of 3 to 7% against the two quieter old runs.

| | Three nodes, before | After | Nine stores, before | After |
|---|---|---|---|---|
| Gateway and store CPU per write, µs | 883; 825; 779 | 837; 781; 737 | 1,396; 1,257; 1,247 | 1,160; 1,165; 1,216 |
| Server cores | 8.2; 7.5; 7.5 | 7.8; 7.5; 7.1 | 15.5; 14.7; 14.8 | 14.2; 14.5; 14.1 |
| Revocation p50, ms | 14.6; 4.7; 4.6 | 5.8; 4.5; 4.4 | 85; 22; 25 | 19; 20; 14 |
| Revocation p99, ms | 37.1; 13.5; 8.7 | 23.3; 7.9; 7.7 | 231; 47; 51 | 45; 41; 28 |
| All writes' p50, ms | 17.7; 7.6; 7.2 | 9.4; 7.2; 7.0 | 86; 23; 26 | 21; 22; 16 |

The machine's total of TCP segments showed no clear change. It includes the link proxy, the generator and the vault, and the probes become more frequent on a quieter machine.

Two cases that the longer wait could harm ran once each on three nodes, against 38a3b843 and so with other changes too. With a zone killed, the longest write stall was 93 ms against 120.
A closed loop of 64 writers reached 6,750 writes/s against 5,910.

## What did not help

| Tried | Result | Verdict |
|---|---|---|
| The appends to spares wait up to 8 ms for another frame, unless the round has a revocation | Frames between stores 4.05; 4.09; 4.03 instead of 4.15; 4.22; 4.25. CPU 1,687; 1,570; 1,584 instead of 1,626; 1,561; 1,624 | No gain. The commit "Let the appends to spare followers wait for another frame" has the code. |
| The same for revocations too | 3.79; 3.76; 3.78 frames. CPU 1,696; 1,576; 1,584 | No gain, and a late follower would delay revocations. |
| Rounds up to 12 ms apart | 0.42 to 0.43 rounds instead of 0.43 to 0.44 | The release usually comes first. |
| On three nodes, the replies and the appends to spares all wait | 1.09; 1.13; 1.14 frames instead of 1.45; 1.49; 1.52. CPU 1,243; 1,192; 1,190 instead of 1,275; 1,200; 1,193 | About 1%, for 0.5 ms more at the other writes' p50. |
| Corks of 50 µs instead of 400 | A third more frames, and revocations no faster (one run) | |
| Tasks never run on a link's reader | No faster and no cheaper (one run) | |
| No interval before a revocation's round | It is proposed 80 µs sooner, which the caller's p50 did not show (one run) | |

**The main wrong guess was the spares.** Two of five followers are not needed, so delaying their appends seemed to save 40%. But seven of ten rounds have a revocation, and a part of the remaining appends waited for their timer in vain.

Not built:

- **Fewer kernel timers.** The stores set 4 to 5 per write for their corks, which is at most 1% of their CPU.
- **Placement with few replica sets.** A round sends to 5.1 peers, against at least 5.
- **Silent pairs of stores.** Health reports are 0.3 frames per write, and they are the failure detector.
- **Two log frames in flight.** A write waited 130 µs for its frame to start at the median, and 1.2 to 3.1 ms at p90 on a busy disk. Recovery would have to accept a torn frame that is not the last.

## What stands in the way

**Both targets are missed, and frames are not the main cost.** Removing a quarter of the frames between three nodes saved about 1% of their CPU. On separate machines at 38a3b843, a store's socket writes and reads were 12% of its CPU, probes included,
the scheduler 10%, the log 7% and Raft's receiving 4%. The rest is work for each of six replicas, above all compaction, and evaluation.

Nine idle stores use 1.5 cores, of which a third is the scheduler. About a quarter is gRPC, mostly the membership probes, which no load shares. They could use the shared links, but would need their own authorization of each call.
