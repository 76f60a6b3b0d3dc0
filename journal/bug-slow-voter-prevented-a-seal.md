# An orderly reboot beside a voter with slow links stopped the cluster

**Found by** an independent model-run test on real processes.

**How it showed.** Of three voters, `c1` had a delay of 500 to 900 ms on its links, and the others served without it. `a1` rebooted in order. It left no seal, and waited for `c1` for as long as the delay lasted.

**Cause.** `c1` answered the deposit of the seal on its open connection, so no voter had failed. [Only silence and a stalled disk](bug-stalled-voter.md) counted. After the reboot, the handshakes of a new connection exceeded its timeout of 2 s.

**Fix.** A peer whose round trip has made it slow counts as failed for a seal. It also gets no witness limit when the third voter stops, because that limit would prevent the next seal.

**First attempt.** The slow time alone is not enough for the limit. It compares a peer with the fastest majority, which includes the slow voter as soon as another is down, so it decays within 2.5 s of each reboot. A flag therefore stays set until the round trip is short again.

**Rejected.** A longer connection timeout would also help after a crash, but delays the reconnection after every partition. The round trip without the comparison would withhold limits on any busy machine.

**Tests.** `TestOrderlyRebootsBesideSlowLinksNeedOnlyTheWitness`, and the simulation's `reboots-in-outage`, which now also delays a zone's links by 150 ms to 1 s. On real processes the outage after the reboot fell from over 40 s to 0.3 s, at both delays.

**Cost.** As beside a stalled disk, a `trust-disk` that has only the slow voter lacks its limit, and needs `--witness-stopped` or the seal's lifetime.
