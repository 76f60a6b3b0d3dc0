# A recovery ignored a store that the survivor did not list

**Found by.** An independent model-run test of the recoveries.

**How it showed.** The survivor had missed a store's addition. That store returned before the approval with the newest log, and an acknowledged account was lost.

**Cause.** The seed compares the logs of the members of its own, outdated topology.

**Fix.** A store that is no member, and has a replica of a pending shard, makes the comparison itself. If its log is the newest, it starts the further epoch that the seed would have started, which admits it.

The test then failed once: a seed took an inventory while the approval replaced its replica, saw itself without a log, and started a further epoch. It now checks that under the group's lock.
Two leads of the same test were closed too. `accept` took a store that needed over 1 s for absent, and `force` admitted a replacement of the first release.

**Test.** `TestApprovalContinuesFromAStoreThatTheSurvivorDoesNotKnow`, `TestAcceptanceWaitsForASlowStore`, `TestRecoveryRefusesAReplacementOfTheFirstRelease`.

**Cost.** None. An approval in the first moments after the store's return does not wait for it.
