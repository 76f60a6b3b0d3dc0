# A gateway that could not write its topology kept the old one

**Found by** a model-run review of the code.

**How it showed.** A node without a store, whose topology file could not be replaced, did not follow a change of the membership.

**Cause.** The cache published a version only after it had stored it. A store needs that, because the file is the metadata group's state.

**Fix.** A node without a store logs the failure and uses the new version. If it restarts with the earlier file, it is like a node that was down.

**Test.** `TestGatewayThatCannotWriteItsTopologyFollowsChanges`.

**Cost.** None.
