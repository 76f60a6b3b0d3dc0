# A store that was killed during the bootstrap left a shard waiting

**Found by** the simulation, in 4 of 7,500 seeds. A model-run review found the cause.

**How it showed.** A store was killed within 100 ms of the bootstrap, and returned as another failed. One of its replicas waited for that other store, so the shard had no majority.

**Cause.** The [first guess](final-checks.md#simulation), a replica that was created but not verified before the kill, was wrong. After the restart, the store creates its first replicas one by one. A leader's heartbeat
overtook that loop, and the host created the group's replica as it does for a new member: empty, and without the first voters. Only a replica with those may resume in the store's first incarnation on one voter's reply.

**Fix.** On a leader's contact, the host asks whether the store is one of the group's first voters, and then creates the same replica as the bootstrap does. The order of the two no longer matters.

**Other option.** Ignoring contacts until the loop has finished needs a further state of the host, and delays every new member's replica behind up to 1,024 others.

**Test.** `TestLeaderContactBeforeTheBootstrapCallNeedsOneVoter` delivers the contact first. Without the fix the group never gets a leader.

**Cost.** One look-up in the topology for each created replica.
