# Failover

## Problem

With the [quorum barrier](quorum-barrier.md) and leases of 140 + 110 ms, a killed node that was gateway and store still stalled writes for 500 to 820 ms. Check p99.9
was 21 to 38 ms, and once 276 ms. A node with 60 ms of delay gave the other zones a check p99 of 30 to 38 ms and a revocation p99 of 130 to 180 ms. Reading the path gave five causes:

| Cause | Cost by the constants |
|---|---|
| Raft's random election timeout, for the slowest of four shards | 200 to 400 ms, more after a split vote |
| The new leader's assumed leases started at its election | 250 ms more |
| A check behind a stalled release asked for a grant only at the next tick | up to 20 ms, for every changed key during the whole stall |
| A store counted as slow only from a round trip of 100 ms | it kept its leaders |
| The client hedged after 40 ms, scanned every 10 ms and then made a handshake. A write left a silent gateway after 400 ms, and a cut-off one when that refused | 50 ms; 400 and 850 ms |

## The assumed lease starts at the last confirmation

Every lease needs a quorum that confirmed the leader after the request was sent, and that quorum shares a member with the next election. So a vote carries the age of the voter's last
confirmation (rule 16). An age needs no common clock, and every delay or stopped clock makes it smaller, which is the safe side. The election then runs during the dead gateway's lease.

- **The witness was the difficulty.** A surviving gateway goes on sending witnessed requests to a silent leader. If each reading counted, the last confirmation would be the election again. Refusing to
  witness while a request is unanswered would still add a renewal interval, 35 ms of the 50 ms that a 300 ms limit leaves. Renewals without a witness would cost a quorum round each. Instead the witness
  confirms when its gateway *accepts* the lease, and the gateway drops the lease if the term has moved on.
- **Quorums two configurations apart need not intersect.** From {A, B, C} to {A, B, D}, A and C can confirm while B and D elect. So applying a change of the voters counts as a confirmation.
- A restarted process has forgotten its confirmations, and a voter of the first release sends no age. Both count as "now".
- A promise not to vote during a lease, as in leader leases, was not built: it would put the election after the lease again.

One simulation missed a mutant of this rule at first, and the other needed over a hundred seeds. Random faults seldom hit the first grant after a pause, or a transfer in the 140 ms after a cut. Each has a fault for that now.

## Ranked elections

All followers campaign when they suspect the leader, and a campaigning replica drops the pre-vote of a lower rank. So the election starts when the second follower suspects it, and one candidate gets through.
Staggered timeouts were the alternative. They lose a step whenever the first rank has the shorter log, and they cannot use a broken connection, which all followers see at once.

The timeout stays at 200 ms. The election now ends before the dead gateway's lease does, so a shorter one would shorten no write in these faults, and would add elections on a busy host. The first attempt no longer has
its random part, so a leader that stalls for 200 ms is now always replaced. Broken streams are only a hint: the other voters ignore the pre-vote while they hear from the leader.

## Slow stores

Lowering the limit on the round trip was the small change. But a store's minimum over its peers hides packet loss, which stalls one connection at a time, and it has no memory of flapping. So the stores now apply the gateways' probation
to each other, from one package, with the health reports as pings. A store acts on the verdict of most of its peers, so one bad link blames nobody. It hands over only while it is late, and gets leaders
back only after the probation, which doubles. Reports go every 40 ms instead of 100 ms. Packet loss was not measured, because the local cluster cannot drop packets.

## The client

- The hedge delay is four times the latency of the *fastest* usable gateway. A gateway's own percentile would rise as it slows down.
- A 5 ms delay fires on ordinary stalls too. The old recovery, three probes 10 ms apart, would then keep a zone's checks a round trip away for 30 ms each time. The probe interval is now a quarter of the time since the stall.
- A client with a few checks per second has no second check to fail over with, so its first must be hedged in time. That takes a timer per stream instead of the scan, and an open stream to a second gateway, which costs one idle connection.
- A write cannot be hedged by latency, since it waits 250 ms for a dead lease holder at every gateway. The gateway knows whether it is the one that is cut off, and says so in a health service. That needed no change of the check messages.

## Results

Latencies are in milliseconds. On one machine, callers reach every gateway without the delay between zones. A real caller that fails over to another zone pays 2 ms more, so with one gateway per zone, no p99 of all callers can be below that.

### At the standard rates

`bench check --tokens 600000 --failover --fault F --warm-up 4s --duration 11s` at `3889f86`, on 32 vCPUs. No request failed. The first release was not run beside these.

| Fault | Longest write | All callers' check p99 | p99.9 | Other zones from 2 s on: check p99 (before the fault) | Their revocation p99 (before) |
|---|---|---|---|---|---|
| `kill-gateway` | 249; 241; 255 | **34**; 1.8; 1.7 | **66**; 4.7; 4.8 | 35 (2.0); 1.6 (1.1); 1.5 (1.2) | 109 (12.9); 12.2 (10.9); 12.0 (10.9) |
| `flap-gateway` | 256; 258; 250 | 2.9; 3.2; 3.1 | 6.4; 8.6; 6.4 | 1.5 (1.5); 1.5 (1.2); 1.8 (1.4) | 12.9 (11.8); 12.2 (11.5); 12.9 (14.6) |

In the round with 34 ms, the vCPUs waited 49 s for their host, and the generator's lag had a p99 of 6.6 ms. Most of its seconds were that slow, so the failover was not the cause, but a busy host is only the likely one.

In the other two runs, the median second from 3 s after the kill had a p99 of 1.8 and 1.5 ms. So the failover adds at most 0.2 ms to the p99, and the rest is two nodes doing the work of three. That also explains flapping's 1.05 to 1.29 times for checks.

### Every fault against the first release

One machine of 8 vCPUs per fault ran whole clusters at 18,000 checks/s and 600 writes/s, with 300,000 tokens and no vault, alternating three times. Both used the present client, through `--server-binary`. The servers were at `1d560aa`, here and below with "Hold no probe back at a usual round trip".
These machines have a check p99 of 1.5 to 8.7 ms without a fault. Each figure is the worst of three. No request failed, and no answer was wrong.

| Fault | Longest write | At `67ce6ce` | Check p99 / p99.9 | At `67ce6ce` | Other zones' revocation p99, over that before the fault | At `67ce6ce` |
|---|---|---|---|---|---|---|
| `kill-zone` | 406 | 1,360 | 3.8 / 7.1 | 11.7 / 21 | 1.15 | 1.34 |
| `isolate-zone` | 246 | 1,556 | 3.6 / 6.2 | 8.7 / 365 | 1.26 | 1.03 |
| `kill-gateway` | 244 | 1,311 | 2.1 / 14 | 11.5 / 21 | 0.96 | 1.07 |
| `pause-gateway` | 252 | 1,319 | 15.9 / 27 | 11.2 / 23 | 1.16 | 0.93 |
| `isolate-gateway` | 266 | 1,384 | 10.3 / 44 | 14.0 / 29 | 1.11 | 1.16 |
| `flap-gateway` | 252 | 1,057 | 5.2 / 24 | 18.8 / 28 | 1.22 | 65 |
| `delay-node` | 266 | 262 | 5.6 / 14 | 11.8 / 36 | 1.88 | 12 |
| `slow-disk` | 17 | 25 | 2.4 / 6.1 | 3.4 / 6.5 | 1.12 | 1.45 |

The runs with 15.9 and 10.3 ms had 8.5 before the fault. The other two of `pause-gateway` gave 2.8 and 3.2, and those of `delay-node` 0.85 and 1.19 times.

### Separate machines

Three nodes of 8 vCPUs and three generators of 4, at the standard rates, with 600,000 tokens and no vault. That is about the highest load that two of these nodes hold, as the power loss shows; no higher one was tried. Runs last 10 s with the fault in
the first 2 s, and the loss starts 2 s before them. A bare TCP round trip from each generator ran beside the load. Each commit used its own client, and they alternated, except in the last two rows. The clocks were first set to agree: they had differed by up to 42 ms, and a caller that is ahead loses that part of each lease.

| Fault | Commit | Worst zone's check p99 | Its bare round trip's p99 | Longest write | Failed writes |
|---|---|---|---|---|---|
| None | `1d560aa`; `67ce6ce` | 23; 16 | 10; 7 | 85; 49 | 0 |
| One node cut off | `1d560aa` | 22; 38; 68 | 8; 15; 27 | 375; 352; 430 | 0 |
| | `67ce6ce` | 36; 158; 82 | 7; 37; 26 | 1,368; 1,491; 1,450 in the other zones | All of that zone's |
| 5% of one node's packets lost; other zones | `1d560aa` | 20; 26; 21 | 7; 11; 10 | 53; 97; 95 | 0 |
| | `67ce6ce` | 25; 23; 59 | 9; 10; 7 | 500; 668; 635 | 0 |
| Power loss; other zones | `1d560aa` | 63; 37; 98 | 13; 7; 24 | **4,489; 4,096; 2,097** | **7,391; 3,778; 897** in all |
| | `67ce6ce` | 24; 26; 32 | 10; 12; 15 | 1,294; 1,327; 1,376 | All of that zone's |
| | `d66084e` | 53; 27; 22 | 14; 16; 15 | 541; 373; 508 | 0 |
| One node cut off; other zones | `d66084e` | 39; 35; 32 | 15; 10; 15 | 369; 578; 295 | 0 |

No check failed, and no answer was wrong. With the [packet loss](packet-loss.md), the other zones' revocation p99 was 34, 39 and 34, against 31 without it and 228, 528 and 385 at `67ce6ce`.

At `1d560aa` the two survivors of a power loss could not commit 6,000 writes/s, while the first release only had to commit 4,000. `d66084e` [lets a link's reader hand over its tasks](probe-stream.md#changes), among other changes. From the power losses on, the third
generator's machine was starved, with a lag of 54 to 471 ms at the 99th percentile. Its checks had a p99 of 133 to 289 ms, and 264 to 514 at `67ce6ce`; its longest write at `d66084e` took 885 ms.

### The first measurements

`bench check --failover --fault F --tokens 600000 --duration 13s --warm-up 5s --fault-at 3s` on a 32-core AMD EPYC virtual machine, for all callers over the 10 s after the fault, in milliseconds. The failed node
is gateway and store unless stated. No check failed or was wrong in these runs.

| Fault | Longest write | Check p99 | Check p99.9 |
|---|---|---|---|
| `kill-zone` | 249; 255; 255 | 3.1; 2.2; 2.3 | 5.8; 5.6; 5.5 |
| `pause-gateway` (a noisier host) | 246; 253; 258 | 3.2; 3.4; 3.7 | 6.9; 9.0; 8.8 |
| `isolate-gateway --gateways-per-zone 1`, before | 979; 950; 954 | 7.7; 7.6; 4.4 | 33; 31; 26 |
| The same, alternating with those, after | 255; 241; 255 | 100; 4.2; 4.4 | 141; 7.4; 10.2 |

In the run with 100 ms the virtual CPUs waited 317 s for the host, and the generator's own lag had a p99 of 63 ms. With separate gateways p99 was 4.5 to 6 ms before the fault too, and the generator's lag 3 ms, so that layout
cannot show 3 ms on this machine. With `delay-node`, the other zones' check p99 from 2 s on was 2.0, 2.1 and 2.4 (1.6, 2.8 and 2.9 before the fault), and their revocation p99 13.9, 16.3 and 18.3 (12.7, 13.6 and 14.5).

Single earlier runs, with a warm-up of 2 s:

| Fault | Longest write | Check p99 / p99.9 | Other zones' check p99; revocation p99 (before the fault) |
|---|---|---|---|
| `kill-gateway` | 254 | 3.3 / 6.3 | |
| `pause-gateway` | 251 | 6.8 / 37 | |
| `isolate-gateway` | 249 | 3.1 / 8.0 | |
| `isolate-zone` | 253 | 2.7 / 6.4 | |
| `pause-gateway --gateways-per-zone 1` | 239 | 3.6 / 6.5 | |
| `flap-gateway` | 251 | 3.2 / 6.6 | 2.2 (1.8); 15.4 (9.7) |
| `slow-disk` | 24 | 1.4 / 3.6 | 1.5 (2.1); 11.2 (10.9) |

**One collapse.** An earlier run of `isolate-gateway --gateways-per-zone 1` had a p99 of 12 ms before the fault, and from 6 s after it answered in seconds and failed 630,000 checks. It did not recur in four
runs. The likely cause is the [growth of probe replies](quorum-barrier.md#a-collapse-on-separate-machines), which that code still had. The same fault was later run on 8 vCPUs at 30,000 to 180,000 checks/s. `df2ea91`, from that time,
degraded in one of six runs, to a p99 of 1 s with 515 failed writes. Its gateway then spent 2.6 times as long on probe replies as on the validity stream, and at most 0.5 times in two other runs. No request failed in 36 runs of `27c2d81`, or in 39 of the present
design, so the evidence is that one profile.

The changes were not timed one by one. The separate gateway's cut involves no election, so its gain in the longest write is the client's and the health service's alone.

## The tail of a few hundred milliseconds

A temporary trace recorded every check that waited over 100 ms at a gateway, the sequence that blocked it, and what each gateway had pending when it subscribed to a new leader. In three runs of `pause-gateway`
there were 0, 713 and 11 such checks. Every one was blocked by one of 2 or 3 entries that were pending at the change of leader. Three runs of `delay-node`, where no lease holder dies, had none.

So the tail is the checks of rows whose change was in flight, and its size is their popularity. The old leader may have released the entry, so the old answer can be stale. The failed gateway may lack it under a running
lease, so the new answer can be early. Neither is safe until that lease has ended. The longest check fell from 580 ms to 255 ms, which is lease plus margin; only a shorter lease lowers it.

## Found on the way

A simulated seed with a stalled state database left a gateway without service. It loaded each snapshot from its own zone's replica, which was behind the start of the leader's log, and was told to load another. After
one such snapshot it now asks the leader.

## A transfer to the store that had just failed

With a zone killed, the longest write usually took 60 to 80 ms, but 168 and 209 ms in 2 of 12 runs at 1,000 writes/s on four busy cores. The first guess was a split vote, since
candidates are ranked by their durable log and campaign with their whole one. The logs showed clean elections that ended within 25 ms. Then the balancer saw six leaders on its
store and four on the dead one, which counts as active for 400 ms, and started a transfer. That refuses the shard's writes for an election timeout.

A follower is now *silent* once its streams have ended or it has not responded for half an election timeout, and the balancer skips it. In 20 further runs the longest write took 41 to 95 ms.

## The thresholds for a slow store

Under the first and third conditions, the store also does not campaign.

| Condition | A leader hands over |
|---|---|
| The median of its last 7 fsyncs is above 10 ms and four times another voter's | After 1 s |
| One fsync takes over 400 ms and four times another voter's latency | At once, or else steps down |
| Most other voters have found 5 of its last 25 reports late | After 400 ms at a delay of 200 ms, and [up to 3.2 s](bug-brief-delay-moves-leaders.md) at a smaller one |
| It has been unable to take a write for 300 ms, and another voter does not lag | 100 ms later |

After late reports, balancing gives the store no leader for 3 s to 1 minute. A store *lags* while a committed entry has waited
300 ms for its database, and for 5 s after the last row's handover. It then does not campaign if another voter has no lag.
`cluster status` reports a lag of 2 s.

## The thresholds for a slow gateway

Each store pings every gateway 25 times a second, and puts it on *probation* after either of these faults:

- Its stream breaks, and it has not returned its leases.
- Five of its last 25 answers took over 10 ms and four times the median of all gateways. Above 25,000 checks/s per core, an answer
  is late only if it misses the next ping. A request counts as at least ten checks here.

Probation ends after 3 s without a fault. That time doubles, up to a minute, if the gateway fails within a minute of its
readmission. A probation outlasts the gateway's restarts and changes of leader. Lateness never puts half of the gateways on
probation.
