# The time for expiry and commits

## Problem

Two faults, both with one zone down.

- A node that *started* with a clock 10 minutes slow reported an expired token as valid, led shards and showed no problem. With two clocks
  that disagree, it kept the one nearer to its earlier majority, and a new process has no earlier majority but its own clock.
- With the surviving clocks at −1 s and +1 s, each store could decide that the other one was right. A store with a wrong clock refused to lead, so nothing committed.

The majority was also computed twice: by the probes, and by the gateway from the validity stream, with a rule to reconcile the two.

## Options

**Refuse everything while two clocks disagree.** Safe, and the smallest change. It turns a clock fault during a zone outage into a total outage, although
nearly every token has the same answer by both clocks. Rejected.

**Persist the last majority.** A restart would then know the time. But the monotonic clock does not survive a reboot, and the machine may have been off for any time. Rejected.

**Chosen: bounds instead of a time.** A probe gives an interval for a store's clock, as wide as its round trip. The median of the zones' lower bounds and
that of their upper bounds hold while one zone is wrong; with two zones the result spans both. A check is unavailable only if its token expires between the bounds.

- Slow links widen an interval and never shift it. That removed the gateway's own samples and the special case for link delay.
- The last sample of an unreachable zone keeps its vote, widened by 200 parts per million of its age. It replaces the rule "nearer to the earlier majority".
  A sample that was already outvoted is dropped.
- Probes carry each store's own bounds. The node that has just started learns the third clock from the one that remembers it. Only bounds that rest on wall
  clocks are passed on, so a wrong one cannot circulate.
- Commit times take the lower bound, since they never go back and the expiry watermark follows them.

## A wrong clock no longer moves leaders

The first plan for the second fault was to make the clock a relative health signal, like the disk, so that the least wrong store leads. But a leader
already took commit times from the majority. Its wall clock was used in one more place, the wall time in a grant, which now comes from the majority too.
So the rule was deleted. The clock test now pins the leaders *to* the stepped node and requires right commit times.

## A wrong first version

The first version raised a node's lower bound to any later estimate of a peer, to repair a pause that had stopped the node's clocks. One node whose monotonic clock
jumped ahead would then have moved every shard's commit time, for good. A later estimate that contradicts the own one now raises only the upper bound, which can only refuse.

## What remains

If the clocks of two zones are wrong in the same direction, the majority is wrong. The vault exposes such commit times by its receipt times.
