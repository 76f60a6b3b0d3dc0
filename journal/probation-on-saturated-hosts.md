# Probation on saturated hosts

**Problem.** With leases, a gateway on a saturated host can stay [on probation](failover.md#the-thresholds-for-a-slow-gateway), and so without leases. Six gateways shared two cores with 24 busy loops, under 5,000 checks and 200 writes per second.
In each of 9 samples after the first 10 s, every store had two gateways on probation, which is the most that lateness allows.

**A wrong guess.** The gateways might be late in turn, so that the rule only picks the last unlucky one. A variant required two more late rounds for each late round of the median gateway. It changed little: every store still had two in 3 of those samples, and some store in all 9.

**Decision.** The rule stays. A gateway that misses five pings in a second would delay every write as long if it had a lease, and it still answers its checks through the barrier.
