# Tests on real processes

## Problem

The simulation covers the freshness protocol, but not the code around it: transport, Raft, storage and restart. Fault
tests on real processes cover that, but a test whose fault misses its window passes whatever the system does.

## The server binary

Building `cmd/tessaly` from `TestMain` was the first plan. The test cache would not notice a change to the servers, and
`-race` would not reach them. The test binary now runs the command line itself when an environment variable is set.

## Do the tests detect a bug?

Two bugs were injected, one at a time.

| Injected bug | Detected at first | Missed at first | Correction |
|---|---|---|---|
| The leader releases a write without waiting for lease holders | isolated zone, one-way cut, delayed heartbeat responses, clock step | paused gateway, paused leader, zone cut with lagging followers | A paused process found the revocation in its socket and read it before the queued checks. The pause tests now isolate it before the revocation, and both detect the bug. |
| A restarted voter skips the verification of its disk | old disk | old disk after a reboot, empty disk | The test took the refusal of a gateway that was still starting as proof, and went on at once. It now requires three seconds without a leader, and detects the bug after a reboot too. |

The zone cut test still passes with the first bug, because the validity stream delivers the revocation within the
500 ms before the cut. `TestRevocationDuringZoneCutWaitsForIsolatedLeases` therefore revokes during the cut and checks at
the isolated gateways right after the acknowledgement; it fails with that bug. The empty disk test still passes with the second, because an empty directory has a new Raft ID
and never reaches that code.

Two later tests were verified in the same way. A gateway that accepts send times from its own host by default fails
`TestTrustSettingsSelectTheCheckPath`. A gateway that keeps a reservation which the leader refused fails
`TestRevocationRateLimitCoversReservations`, while the older rate limit test passes, because its rate is too low for
reservations.

The snapshot test had a similar weakness by construction: the proxy delivers withheld appends after a cut heals, so
the revocation could have reached the follower in the log. The test now changes the leader during the cut, and the new
leader sends that follower only probes.

## A wrong guess

The first demo run stopped after healing, which looked like a gateway that never recovers. It had recovered: a client
with one endpoint returns a refusal instead of retrying it, and the demo asked in the first milliseconds.

## Starvation under the race detector

One run of `make test-race` shared the machine with five fault runs, at a load average above 100. Four in-process tests failed: three store tests whose pinned leader lost
its term, and the replication of the largest proposal, which timed out. All four have a 1 s election timeout, and the likely cause is that the process
stalled for longer. The tests are unchanged. The race run now starts four packages at a time instead of one per core.

A later race run failed three tests of the Raft host with "no leader". They injected a fault as soon as the group had a leader, which two voters can elect while the third
still waits for both to confirm its disk; losing one of the two then correctly leaves no quorum. Their set-up now waits until every voter is verified. Three of six runs hung
before and none of six after. No assertion or timeout changed, and a separate review agreed. A new replica looks like a disk from
before the bootstrap, so it must wait for both other voters. The set-up no longer reached that state, which
`TestVoterThatMissedTheBootstrapWaitsForBothOthers` now covers. The store's tests had the same race, and wait too.
