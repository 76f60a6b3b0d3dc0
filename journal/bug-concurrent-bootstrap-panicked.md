# A concurrent bootstrap crashed a node

**Found by.** The simulation, with seed 87 and `FAULTS=trust-disk,trust-during-move`.

**How it showed.** A node panicked in `selectDecider` with an index of -1.

**Cause.** Every node had received a topology while this call probed them, so none reported its configured members. The empty lists counted as inconsistent, and the error message looked for one that differed.

**Fix.** `selectDecider` returns an error if the node's own report has no members. Both callers then see the topology.

**Test.** `TestNodesThatGotATopologyDuringTheProbesHaveNoDecider`.

**Cost.** None.
