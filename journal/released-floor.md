# Checks that meet a pending change, and the barrier's latency

Figures are from 32-vCPU AMD EPYC virtual machines at the standard rates with 600,000 tokens, in milliseconds. Each series alternated its variants three times. Hosts differ by more than the effects, so compare only within a series.

```sh
tessaly bench check --tokens 600000 --warm-up 5s --duration 5s
tessaly bench check --tokens 600000 --warm-up 2s --duration 3s --path barrier [--gateways-per-zone 1] [--write-rate 0]
```

## Problem

Check p99 was 1.11 against the first release's 0.92. A change now reaches the gateways with its proposal, so it is pending for a log write longer. On the barrier path p99 was 6.8, for a target of 4.

## The leader's released floor

A blocked check asked for a grant, whose quorum round takes a round trip even from the leader's own process. But the round only shows that no later leader has released anything, and a check with a lease, or with a
majority's probe replies, already knows that. So the leader's bare word suffices (rule 17). In the leader's process it is one atomic load, which ends the waits of a third of the shards. On the barrier path it
travels in the leader's probe reply, so those checks wait for no release, with or without a store in the gateway's process.

Unconfirmed grant requests would also help a leased gateway in another process of the leader's zone. They would overtake the confirmed ones, whose order the holder relies on, and were not built.

## The lease path

| Series | Variant | Check p99 | p99.9 |
|---|---|---|---|
| 1; its first round had a busy host | `67ce6ce` | 3.33; 1.93; 1.42 | 5.6; 5.5; 3.6 |
| | Without the released floor | 2.90; 1.23; 1.29 | 4.9; 3.3; 3.4 |
| | With it | 2.54; 1.55; 1.18 | 4.3; 4.0; 3.1 |
| | Pending changes ignored, which gave 454 to 620 wrong answers | 2.53; 0.94; 0.92 | 7.7; 2.1; 2.9 |
| 2; quiet | `1d560aa` | 0.97; 1.03; 1.05 | 2.9; 3.1; 3.0 |
| | The same with `GOMAXPROCS=10` on six cores | 1.36; 1.28; 1.33 | 3.3; 3.6; 3.1 |
| 3; its first round had a busy host | `67ce6ce` | 2.13; 1.11; 1.27 | 4.8; 2.9; 4.0 |
| | `3889f86`, after changes to the write path | 1.70; 1.29; 1.26 | 3.7; 3.4; 3.3 |

The waits for pending changes cost about 0.3 ms at the 99th percentile. Without any, it is 0.92, which [thread wake-ups](check-latency.md#roofline-and-what-remains) set. The floor's own gain is within the noise: it won two rounds of three.
The code was below the first release in five rounds of six, and reached the target of 1 ms in one run.

Two further options were left. Streaming a change after the leader's log write would shorten the other gateways' pending time by that write, but costs two more frames per round. Acknowledgements between gateways would halve it,
but every gateway would then have to track the others' leases.

## The barrier path

A temporary histogram split each batch's time in the gateway. These are the median and p99 of series 2, in microseconds:

| Stage | With writes | Without writes | Limit |
|---|---|---|---|
| Arrival until its probe leaves | 302 / 1,104 | 307 / 904 | 250 / 500, from the spacing |
| The probe until its majority | 2,397 / 3,118 | 2,357 / 2,823 | 2,000 |
| The majority until the response is written | 158 / 753 | 133 / 504 | 30 |
| Client and socket, by subtraction | 480 | 380 | 150 |

| Series | Variant | Check p50 | p99 |
|---|---|---|---|
| 2 | `67ce6ce` | 3.49; 3.34; 3.36 | 5.95; 5.18; 5.21 |
| | `1d560aa` | 3.34; 3.34; 3.33 | 5.34; 5.60; 5.15 |
| | A check's goroutine sends a due round | 3.33; 3.26; 3.29 | 5.73; 5.02; 5.70 |
| | No writes | 3.18; 3.21; 3.17 | 4.25; 4.42; 4.22 |
| 1 | Gateways without a store | 4.77; 4.13; 3.94 | 10.8; 8.3; 7.1, with a generator's lag of 2.2; 1.2; 1.0 |
| 3 | `3889f86` | 3.44; 3.41; 3.44 | 5.47; 6.21; 6.08 |
| | Rounds 250 µs apart instead of 500, for a core more | 3.28; 3.25; 3.28 | 5.54; 5.70; 5.95 |

The target is missed even without writes. A check passes eight thread wake-ups, two of them in the local cluster's delay proxy, where the lease path has two. Each stage has a tail of 0.4 to 0.8 ms, and the writes' use of the
same cores adds a millisecond. The commit "Try sending a due round of probes from the check's goroutine" has the variant that removed one wake-up.

The histogram also exposed two mistakes, whose fixes had no measurable effect. A round read the clock before it took the shards' locks, so a batch that arrived in between could not use the probe that it had caused. And the first
[spacing by latency](probe-stream.md) held a shard back from the next round at the usual round trip.
