# The messages of freshness

## Problem

With nine stores and six gateways, the servers used 22 to 28 cores for a load that three nodes carry on 9. With three nodes, a check's p99 was three times the round trip.
Both were attributed to the probes. A temporary build recorded every probe with the kernel's receive timestamps, every message, and every check that waited at a shard.

```sh
tessaly bench check --dataset varied --tokens 100000 --accounts 10000 --warm-up 2s --duration 6s    # three nodes
tessaly bench check ... --gateways-per-zone 2 --nodes-per-zone 3 --voters-per-zone 2 --shards 24 --no-core-sets    # the large layout
```

In the large layout that build also made the nine nodes pure stores, and gave each process six processors. Figures are from an AMD EPYC virtual machine with 32 vCPUs unless they are
marked as from a busy machine, on which builds ran too. No answer was wrong, and no request failed.

## Where a round's time goes

Three nodes, before the changes, in the quietest run. Times are in microseconds.

| Stage | p50 | p99 | Mean in the slowest 1% of the probes | Limit |
|---|---|---|---|---|
| To the store's socket, through the delay proxy | 1,068 | 1,781 | 1,961 | 1,000 |
| In that socket | 78 | 623 | 419 | A wake-up, about 30 |
| The store's answer | 18 | 275 | 143 | About 2 for each changed shard |
| To the gateway's socket | 1,071 | 1,760 | 1,711 | 1,000 |
| In that socket | 82 | 625 | 456 | About 30 |
| The gateway's handling | 6 | 47 | 32 | |
| **The probe** | **2,416** | **3,831** | **4,725** | **About 2,070** |

**A wrong guess:** that the tail was the store's answer, with its locks and hashes. That had 5% of the slowest probes' excess over 2 ms. The proxy had 61%, and the two event loops' wake-ups 32%.
Separately, 0.5% of the checks waited at a shard for 0.4 to 1.5 ms more. That is half of what a p99 can ignore.

## What was sent

The large layout on a busy machine, per second. Its stores were also idle gateways in this first run.

| Message | Count | Needed |
|---|---|---|
| Probes, and as many responses | 42,000, in rounds of 8.6 | Rounds of 6: a zone's three stores have its two voters of each shard |
| Updates and grants | 32,000 | None while rounds run, if their replies had the releases. They already had the changes. |
| Acknowledgements | 13,000 | None without leases |
| Messages with grant requests, each followed by a quorum round of ten messages | 2,700 | One quorum round for each store and ping |

## Changes

| Change | Its own effect |
|---|---|
| Acknowledge updates only for leases | Requests on the stream fell from 15,500 to 4,000 a second in that layout. |
| The leader's reply names its release (rule 22), and a probing gateway's stream waits for the ping | Responses on the stream fell from 11,400 to 450 a second with three nodes, and from 27,000 to 2,400 in the large layout. |
| A blocked check waits for the leader's reply instead of asking for a grant | Grant requests fell from 490 to 200 a second with three nodes. The rest are periodic. |
| A store collects the periodic requests for 4 ms | By the code, at most 225 quorum rounds a second instead of 1,300. That was not counted. |
| The replica publishes its log at each unlock | Reads of the log above 20 µs fell from 930 to 50 a second. They had taken 120 µs at the median. |
| No hash for a proposal above 32 KiB, and no refusal above 1 MiB | Checks without a majority after their round fell from 89 to 189 a second to none. They had waited 1.5 ms more. |
| A probe's base is 20 to 40 ms old | None was measured. It lets followers trail the log without refusing. |
| A check uses the first replies after its arrival (rule 23) | Checks that met a pending change: 844; 857; 933 a second before, and 486; 660; 744 after. Rule 22 has a part in that. |
| A filter of one word precedes the look-ups among the pending changes | With one pending change, the holder's part of a check took 83; 96; 92 ns instead of 141; 174; 153, in a micro-benchmark on a busy machine. |
| A zone is omitted by average round trips, and the spacing follows the round's duration | [Below](#which-stores-and-how-often) |
| `CLOCK_BOOTTIME` is read once in 10 ms, or after a step of the wall clock | It had been 57,600 system calls a second on a store at full size. Its CPU time was not measured. |

The refusals were first blamed on voters that lacked the base, and the older base was built for that. A count of their reasons then showed only the limit of 1 MiB.

**Rule 23.** The near store answers a round at once, and about ten later ones before the far store's response arrives. A check used its newest reply, and so waited for entries that were proposed up to 2 ms after the check's arrival.
A reply from before a change of any incarnation is not kept. That case was found by reading, and only a unit test covers it. A mutant that keeps the replies of another last term survived 1,000 seeds. The length of an earlier term's log
is a valid floor too, so it is nearly equivalent. The same unit test covers it.

**The deferral ends for bulk writes**, because a reply omits over 64 KiB of changes, and a check then waits for the stream. An idle gateway does not defer either. Its rare check would need the leader's reply, which may come from the farther zone.

## Results

Three alternating runs of the traced builds. The candidate lacked the filter, and switched among the variants below. The vCPUs waited 4, 57 and 87 s for the host in the runs before, and 22, 57 and 77 s in those after.

| | Before | After |
|---|---|---|
| Three nodes: check p50, ms | 3.46; 3.84; 4.06 | 3.36; 3.52; 4.64 |
| Check p99 | 9.6; 7.4; 8.5 | 6.2; 6.5; 9.6 |
| Revocation p99 | 13.2; 10.0; 11.1 | 7.2; 8.3; 12.7 |
| CPU per write, µs | 1,059; 1,026; 1,022 | 870; 928; 905 |
| Servers' cores | 8.6; 8.7; 8.7 | 7.6; 8.0; 8.0 |
| The store's answer, p99 in µs | 275; 310; 364 | 107; 110; 144 |
| The large layout: check p50 | 12.9; 17.2; 21.2 | 8.8; 12.8; 12.7 |
| Check p99 | 46; 41; 70 | 19; 37; 31 |
| Revocation p99 | 69; 60; 81 | 29; 48; 43 |
| Servers' cores | 18.9; 17.4; 17.0 | 15.7; 15.8; 15.4 |

The CPU is lower in every run. With three nodes the latencies follow the host, and the third pair is worse. The large layout nearly saturates one machine, so its latencies exaggerate a gain in CPU.

## Which stores, and how often

A zone was omitted only if no needed store's last round trip exceeded any omitted store's by 0.3 ms. Among nine stores that hardly ever held. A round now compares the majorities' times by moving averages, in which one sample counts
at most double, and by the age of each store's oldest unanswered round. So a stalled store still ends the omission within half a spacing.

All gateways switched among six variants at random every 100 ms. These are the large layout's three runs. The intervals include the benchmark's phase without writes, so only the rows compare.

| Omit a zone | Spacing | Thousand probes a second | p50 in the gateway, ms |
|---|---|---|---|
| Never | A third of the round | 45; 37; 43 | 3.48; 4.25; 3.58 |
| If that costs under half a spacing | A third | 37; 29; 32 | 3.42; 4.43; 3.88 |
| Under one spacing | A third | 34; 26; 34 | 3.58; 5.00; 3.80 |
| Always | A third | 30; 27; 32 | 3.69; 4.52; 3.70 |
| Always | 100 µs per message, as before | 47; 40; 44 | 3.43; 4.57; 4.03 |
| Always | Half of the round | 25; 19; 24 | 3.65; 4.74; 3.99 |

Messages and latency trade against each other, and no variant wins both. Rounds of six messages now take half of their duration, because packets are dearer between machines than on loopback. They omit a zone at under half a spacing.
That combination was not among the variants. It should cost a check 0.1 to 0.3 ms against a third. With three nodes, asking both other zones took half as many probes again, and lowered neither p50 nor p99. So the slow rounds are not those of one slow store.

## Under more writes, and with a fault

The deferral moves the decoding and applying of changes to the event loop. At 50,000 small writes a second on a busy machine, it was switched every 400 ms for 11 s. With it, the servers used 10.8 cores instead of 11.3.
A batch's p50 in the gateway was 2.81 ms against 2.79, and its p99 9.9 against 10.9. At that rate 1.2% of the checks meet a pending change either way, so they alone set the p99.

A killed zone was measured only on a busy machine. One run had a check p99 of 8.7 ms after the fault and 11.8 before it, a longest write of 88 ms, and no failure.
On a much busier one, that p99 was 30 ms against 50 for 38a3b843. With a paused node it was 60 ms against 209 and 32. Those runs failed no request, and cannot rank the versions.

Releases in the replies first came with [a stale answer](bug-release-preceded-its-floor.md).

## Not built

| Option | Reason |
|---|---|
| Three replies of six voters, which intersect every commit | It saves one message of six. Half of a split cluster would go on answering after a recovery of the other half. |
| Decoding each proposal before it enters the log | It moves the hash from the event loop to the revocation's path. The store's answer now has 2% of the slowest probes' excess. |
| Only the leader reports the changes | A round that omits the leader's zone would then prove nothing. The copies cost bytes, and no packets. |
| A gateway infers a commit from the voters' replies | It would end the 1.4 ms that 0.15% of the checks wait for a promised entry. Replies would have to say what is durable, and repeat the rules of commit offers. |

## What stands in the way

In the quietest run after the changes, a batch spent 2.61 ms in its gateway at the median and 3.9 ms at p99, while its caller measured 3.36 and 6.24. So most of the distance to a p99 of 3.5 ms lies before the gateway's read or after its write.
Of the rest, the round's p99 of 3.26 ms has a one-way delay with a p99 of 1.75 ms instead of 1, and two wake-ups with 0.6 ms each. The protocol's own parts are the pacing, with a p99 of 0.5 ms, and the 0.3% of checks that meet a pending change.

The probes remain the most frequent message of the large layout. Without a clock each check needs a request and a response from a majority, so only longer waits make them fewer.
