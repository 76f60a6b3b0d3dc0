# An answer from a lease depends on clocks

State: **open**. No fix was attempted.

Found by a model's review of the code against the promises, which have no exception for clocks or for the first moment of a partition.

| Case | How it shows | Test |
|---|---|---|
| The gateway's machine is paused with both clocks, and the caller's clock is slower than `lease.margin` | With the defaults, the leader releases a revocation during a pause of 255 ms. The gateway then answers a caller that is 120 ms slow without it. A caller with a correct clock gets no such answer. | `TestStoppedClocksDoNotExtendALease` |
| The same pause, with the caller in a sandbox on that machine | Its boot ID differs, so its send time counts, and that has stopped too. | The same |
| A gateway is cut off | It answers until its lease ends. These answers are current, but a minority is promised to refuse. | `TestIsolatedGatewayRefusesItsFirstCheck`, on processes |

The first test drives the real `Leader` and `Holder`, because no test can stop a process's monotonic clock.

## Cause

`computeLeaseFloor` in `internal/core/freshness/grant.go` accepts a lease that is running by the gateway's clocks and the caller's.
A caller and a gateway that were frozen together see what they would see without a pause. Only a message from outside, requested after the check arrived, tells the two apart.

## Planned fix

Turn leases off by default; `gateway.disable_leases` does that today. The barrier path reads no clock, and costs a round trip between zones and more CPU.
It must first carry the standard load through the loss of a zone.
