# A repeated recovery call took a re-forming shard for a lost one

**Found by** CI: `TestOneCommandEndsTheWaitOfRebootedStores` failed once.

**How it showed.** `cluster trust-disk` exited with 1 and said that two stores had no state of a shard. Both had it. With a 300 ms fsync on the seed, repeating the call gave that error in 3 of 3 runs.

**Cause.** The client repeats a call that is unavailable or takes 2 s, and the repeat planned from the start. A store leaves a replica unregistered while it installs an epoch's first state, so its answer omitted that replica,
and the pending recovery looked unable to finish. `recovery force` reads the same answers: with `--without-vault` during an approval, it could have named an older replica as the survivor.

**Fix.** A store describes such a replica as it was before the installation. Waiting for the installation instead would make a slow store look unreachable.

That alone leaves a repeat exposed to any voter that answers late, which would fail it or start a second epoch. So a confirmed call now carries its plan's topology version, and skips the groups that have had a recovery since.

A review of the other recovery tests found a related race: for up to 240 ms after a node's start, a plan took it for unreachable because of the connection's backoff. A plan now asks again after 300 ms.

**Tests.** `TestPlanIncludesANodeWhoseConnectionWasInBackoff`, `TestInspectGroupsIncludesAReplicaWhoseStateIsBeingReplaced`, `TestRepeatedTrustDiskCallSkipsTheGroupsOfItsFirstAttempt`, `TestRepeatedForcedRecoveryCallSkipsTheGroupsOfItsFirstAttempt`.

**Cost.** A plan takes 300 ms while a node is down. Two optional fields in each of the two calls. If another operator recovers a group while a command waits for its confirmation, that command leaves the group alone.
