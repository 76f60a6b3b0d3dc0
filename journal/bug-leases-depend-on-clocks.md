# An answer from a lease depended on clocks

**Found by** a model's review of the code against the promises, which have no exception for clocks or for the first moment of a partition.

| Case | How it showed | Test |
|---|---|---|
| The gateway's machine is paused with both clocks, and the caller's clock is slower than `lease.margin` | The leader released a revocation during a pause of 255 ms. The gateway then answered a caller that was 120 ms slow without it. | `TestStoppedClocksDoNotExtendALease` |
| The same pause, with the caller in a sandbox on that machine | Its boot ID differs, so its send time counted, and that had stopped too. | The same |
| A gateway is cut off | It answered until its lease ended. These answers are current, but a minority is promised to refuse. | `TestIsolatedGatewayRefusesItsFirstCheck`, on processes |

The first test drives the real `Leader` and `Holder`, because no test can stop a process's monotonic clock. Both were expected failures before the fix.

## Cause

A caller and a gateway that were frozen together see what they would see without a pause. Only a message from outside, requested after the check arrived, tells the two apart, and avoiding that message is the purpose of a lease.
Timing the lease on the caller's monotonic clock would cover the first case only, so it was not built.

## Fix

Leases are off unless `lease.enabled` is set. That is a new key because `cluster init` wrote every key: a new default for `lease.duration` or `gateway.disable_leases` would have changed no existing cluster.
It is omitted from generated files while it is false, so the releases can still read them.

The key controls both sides. An upgraded leader grants an old gateway no lease, but still waits for those that the committed roster allows (`TestLeaderWithoutLeasesWaitsForThoseOfItsPredecessor`).
A recovery still waits for `duration + margin`, since a lost store may have had another setting. The checker now excuses a minority's first second only in a cluster with leases.

## Other clocks on the path of a revocation

| Use | Verdict |
|---|---|
| A check reuses a probe that was sent after its arrival | It compares two readings of one monotonic clock, strictly. A stopped clock gives equal readings, and the check waits for a new probe. |
| Record reads | They take a grant after a quorum round. Raft's lease-based reads are not used. |
| Admin tokens | They are checked like any token, on each request. The caches hold parsed scopes and verified certificates, and no verdict on a token. |
| An admin token's write | Its authorization has a deadline between the check and the evaluation. That bounds how late a write that began before the revocation can commit, not an answer. |
| The agent and the Go client | They cache no answer. |
| `allow_stale` | Its 2 s depend on clocks, and the caller asks for it. |
| A forced recovery | Stores that return from a pause ask for a newer topology if their monotonic clock shows the pause. Two lost stores that reach nobody are an assumption of their own. |

## Cost

Every check takes a round trip between zones. Three alternating runs against 3c33107 on one machine of 32 cores, in milliseconds. The first of each had a busy host. [Performance](../docs/performance.md) has the commands.

| Load | With leases | Without |
|---|---|---|
| Standard: check p99 | 75; 1.5; 1.2 | 79; 5.0; 5.1 |
| Its CPU per check, µs | 13; 13; 13 | 25; 23; 25 |
| Zone killed: check p99 | 23; 3.1; 2.7 | 36; 8.1; 8.0, and no failure |
| Its longest write | 255; 255; 256 | 234; 91; 94 |
| During a restore: check p99 | 334; 25; 20 | 332; 107; 151 |
| Fleet: thousands answered per second, of 180 | 116; 180; 180 | 113; 127; 136 |
| Half the fleet: CPU per check, µs | 57; 41; 44 | 104; 97; 92 |

A dead gateway no longer stalls writes. The cause of the latency during a restore was not investigated.
