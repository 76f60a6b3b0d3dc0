# The status showed a drain that had been cancelled

**Found by** the simulation, once runs with six voters had both random faults and a sequence again.

**How it showed.** `drain-node --cancel` was followed at once by `set-voters-per-zone 2`, which waits until every group has its voters. It reported success while each had five. A power loss with one dead machine, which six voters survive, then
stopped the cluster.

**Cause.** The cluster's status took `draining` from each node's own topology, but its version and the placements from that of the node that answers. The command counted the stores that can hold a voter without one that had not heard of the cancellation.

**Fix.** `draining` comes from the same topology as the version.

**Test.** `TestStatusShowsTheDrainOfItsTopologyVersion`, which failed 3 of 3 runs without the fix.

**Cost.** None.
