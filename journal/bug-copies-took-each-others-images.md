# Copies took each other's images

**Found by.** A model-run test on 30 machines, and then on one.

**How it showed.** After one outage, the three copies stored one, two and three images of a shard, to restore one or two seconds more. Only the first was logged.

**Cause.** A copy took any earlier state that another one had of its entries without a base.

**Fix.** It takes one only if that gains a minute, or closes the gap, and logs it. One task takes the head's image, from another copy or else from the stores.

**Test.** `TestOneGapCostsACopyOneImage`.

**Cost.** Up to a minute after a permanent gap may be restorable from only some copies.
