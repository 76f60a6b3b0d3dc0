# A store with slow links blocked every move

**Found by** a model-run review, which looked for layouts in which the placement does not converge.

**How it showed.** In a model of the controller, one of six voters had links slower than an election, and had become a learner of its groups. No drain of another store then moved a replica, and no dead store would have been replaced, until those links recovered.

**Cause.** The controller runs four moves at a time, and counted each placed store that does not vote as one, unless it was unreachable, stalled or low on space. A slow store answers its probes, and only the groups' leaders knew that they would not promote it.

**Fix.** A leader reports its slow learners. Such a store counts as no running move, and is the target of no new one.

**Rejected.** Not counting a learner that has caught up needs no new field. But a leader of 61c3ceb4 reports no lagging members, so an upgrade would have had no limit on moves. A drain onto a slow store would also have started every move at once.

**Tests.** `TestDemotedStoreBlocksNoOtherDrain` and `TestMovesOntoASlowStoreStopAndBlockNoOtherDrain`.

**Cost.** Eight bytes for each slow learner in a probe's reply. Earlier releases ignore the field.
