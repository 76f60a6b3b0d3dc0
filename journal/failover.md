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

**One collapse is unexplained.** An earlier run of `isolate-gateway --gateways-per-zone 1` had a p99 of 12 ms before the fault, and from 6 s after it answered in seconds and failed 630,000 checks. It did not recur in four
runs. To see whether early hedges feed an overload, the whole benchmark was confined to 8 cores without a fault. Check p99 was 20, 12 and 22 ms before and 9, 12 and 14 ms after, with the same CPU time. That load was
still below the capacity, so it does not rule the cause out.

The changes were not timed one by one. The separate gateway's cut involves no election, so its gain in the longest write is the client's and the health service's alone.

## The tail of a few hundred milliseconds

A temporary trace recorded every check that waited over 100 ms at a gateway, the sequence that blocked it, and what each gateway had pending when it subscribed to a new leader. In three runs of `pause-gateway`
there were 0, 713 and 11 such checks. Every one was blocked by one of 2 or 3 entries that were pending at the change of leader. Three runs of `delay-node`, where no lease holder dies, had none.

So the tail is the checks of rows whose change was in flight, and its size is their popularity. The old leader may have released the entry, so the old answer can be stale. The failed gateway may lack it under a running
lease, so the new answer can be early. Neither is safe until that lease has ended. The longest check fell from 580 ms to 255 ms, which is lease plus margin; only a shorter lease lowers it.

## Found on the way

A simulated seed with a stalled state database left a gateway without service. It loaded each snapshot from its own zone's replica, which was behind the start of the leader's log, and was told to load another. After
one such snapshot it now asks the leader.
