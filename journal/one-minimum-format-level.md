# One minimum format level replaces the fallbacks for earlier releases

**Problem.** Every earlier executable counted as a possible peer. A model-run review found 127 matching lines in 72 files: gates for four format levels,
`Unimplemented` fallbacks and defaults for absent fields. They still left a hole: a [restored machine's old gateway](bug-restored-gateway-runs-an-earlier-release.md)
became ready, and acknowledged a revocation without effect. The gates also had a cost that nobody had listed. A member that stayed down since the first
release kept its level of 0 in the topology, which turned off imports, seals and revocation by SHA-256 although no old process ran.

**Decision.** A rolling upgrade starts only from e4225d2. Older data opens after a full stop, so every disk decoder stays. `topology.CheckFormatLevel`
is the one rule: a peer needs the lowest level of the members, and at least 4. The handshake, the membership probe and every topology change apply it.

**The floor needs no field of its own.** The first plan was to store it in the topology. But if no change may add a node below the lowest level, that
minimum never falls, and every node already stores the topology. A second field could only have disagreed with `IsUpgraded`.

**Announcing the level.** e4225d2 must accept whatever this release sends.

| Option | Result |
|---|---|
| A new `tessaly-wire-version` | e4225d2 refuses every value but `1`. |
| A gRPC header | A direct stream has no headers, and e4225d2 parses its whole first frame as version and method. A header also tells the caller nothing about the server. |
| A field in each request | It repeats the scattered checks, and each new call can forget it. |
| Further ALPN identifiers (chosen) | An old peer ignores them. Both sides learn the level in the TLS handshake, for gRPC and direct streams alike, with no extra round trip. |

Only the last one was built. The server refuses the call rather than the handshake, because a TLS alert cannot carry a reason to the old node's log.
The caller must refuse too: otherwise a new gateway would forward revocations to two old stores that still form a quorum.
Open streams end when the floor rises, because removing the last old member raises it while that process may still run.

**Earlier releases look alike in a handshake.** A peer that announces nothing counts with the level that it last published, and a probe's reply has its real one.
So two cases remain while some member is below level 5. A gateway that published level 4, and is then restored to 3c33107, is accepted until the upgrade
completes. And a node whose own topology predates e4225d2 refuses e4225d2 peers until one upgraded peer gives it a newer topology.

**The vault is exempt.** Other operators upgrade it, and refusing its feed would stop archiving. It indexes unknown row kinds as opaque rows, so it loses nothing.

**Downgrades.** A store marks its directory at its first start, not when the cluster reaches level 5. The later mark would allow a rollback in the middle of an upgrade,
but a follower can receive a level-5 row before the topology that allowed it.

**Tests.** `TestEarlierExecutableIsRefusedInBothDirections`, `TestStreamOfAnEarlierExecutableEndsWhenTheRequiredLevelRises`,
`TestNodeBelowTheRequiredFormatLevelCannotJoin`, and `make test-upgrade`, which now runs the full workload.

**A wrong guess.** The clock monitor's fallback looked unused by tests. Five cases of `TestMajorityTime` passed only through it, because their mock reports
had no agreed time, as if from the first release. They now report one.
