# The fleet with a zone killed

## Problem

The target is that every check of the fleet is answered, with a p99 of 8 ms over the 10 s after a zone is killed. It could not be measured, because the generator's connections stayed with one gateway. **It is measurable now, and missed.**

```sh
tessaly bench check --protocol fleet --dataset varied --failover --fault kill-zone --tokens 200000 --accounts 20000 --warm-up 2s --duration 12s --fault-at 2s
```

Latencies are in milliseconds. No answer was wrong in any run.

## The callers

[The benchmark's page](../docs/benchmarks.md#the-fleet-load) lists what each kind of caller does.

| Option | Verdict |
|---|---|
| A check takes any idle connection, as without failover | Rejected. The standby connections would take the checks of the callers that are still connecting, and hide their wait. |
| **The checks go to the callers in turn, connected or not** | Kept. A caller's checks queue behind its handshake. |
| At most 32 dials at once | Rejected. The servers would never see the storm. Only the handshakes that compute in the generator are bounded, to a third of its processors. |

The model omits the Go client's probes and write connections, and the delay between zones for a caller that has moved. The unary caller's 500 ms timeout is an assumption. It repeats the Go client's hedging rules at one rate, so it must follow a change to them.

## Roofline

On a 32-vCPU Intel Xeon, a handshake costs the server about 680 µs and the client 970. Omitting the session ticket saved nothing. X25519 without ML-KEM took 490, and was rejected because it is weaker.

Each survivor gets 833 unary callers without a connection, which is 0.6 s of CPU. Those callers send 30,000 checks/s, so the handshakes must end within about 1 s to stay below 1% of the window's checks.
That needs a spare core per node. But 90,000 checks/s at 46 to 49 µs take 4.1 to 4.4 cores, and the writes about 1.3 more.

## Small clients multiplied an overload

The first runs did not recover after the kill. A Go client could owe 4,096 hedges, and those after 40 ms and all probes were free. That bounds a busy client, and is four minutes of a fleet caller's checks.
The burst now follows the client's rate and its unanswered checks, and also pays for hedges before 200 ms and for slow probes.

`BenchmarkLoadOnSlowGateways` has 20 real clients with 10 checks/s each, and three gateways that all answer after 60 ms:

| Client | Checks that the gateways receive for each of the caller's |
|---|---|
| Before | 3.21, 3.26, 3.26 |
| After | 1.30, 1.30, 1.30 |

The cost: a client that has used up its budget hedges after 200 ms instead of 40, and may return to a recovered gateway 2 s later.

## Standby streams

Every Go client with a stream to the killed zone opened another within 10 ms. That is 3,300 handshakes which no check needs, beside the 1,700 that checks wait for. A replacement now starts at a random time within 10 s, or when a check needs it.
A second failure in that time costs a handshake. The gain was not measured by itself. The generator models the new client on both sides of a comparison, so neither change of the client shows there.

## Deferring handshakes

This design lost. In "Defer handshakes while established connections wait" and its follow-up, a handshake waited for up to 5 ms while the poller's queue was older than 300 µs, unless it was 0.5 s old. The first version had 1 s, and the Xeon's rows are from it. *Wait* is the time that the vCPUs waited for their host.

| Machine and load | Deferral | All callers' p50 / p99 | Surviving zones' p99 | Failed |
|---|---|---|---|---|
| Xeon, two thirds of the load, 5 s window | No | 4.0 / 289 | 55 | 0 |
| | Yes | 3.7 / 373 | 20 | 0 |
| The same, 10 s, starved by other programs | No | 23 / 1,065; 48 / 795 | 430; 737 | 0; 0 |
| | Yes | 79 / 1,860; 766 / timeout | 594; 1,827 | 10,341; 26,815 |
| AMD EPYC, full load, wait 35; 231; 51 s | No | 41 / 684; 1,819 / timeout; 276 / 1,004 | 383; timeout; 561 | 0; 689,458; 0 |
| The same, wait 417; 118; 31 s | Yes | timeout; 1,204 / timeout; 78 / 1,253 | timeout; 1,745; 360 | 1,547,090; 19,775; 0 |

Deferral protected the established callers in the one pair in which the nodes had a core to spare. Without one it gained nothing, and the callers without a connection waited longer: the p99 stayed above 600 ms for 3 s in the calmest run without it, and for 8 s in the calmest with it.

## What stands in the way

- **Capacity.** In the three calmer runs on the EPYC every check was answered, but the servers used 11 cores on average, of which the survivors have 12. A backlog therefore took 3 to 9 s to drain. Even the best second afterwards had a p99 of 10 ms.
- **The generator's handshakes**, 1.6 s of CPU for the unary callers. Its lag had a p99 of 28 to 40 ms over the window.
- No run had a quiet host. The proxy's lag p99 was 1.6 ms at best.

The previous release, in one run on the busy Xeon, was overloaded before the fault and answered 26,000 checks/s after it.
