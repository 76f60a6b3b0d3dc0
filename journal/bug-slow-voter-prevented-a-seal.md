# An orderly reboot beside a voter with slow links stopped the cluster

**Found by** an independent model-run test on real processes.

**How it showed.** Of three voters, `c1` had a delay of 500 to 900 ms on its links, and the others served without it. `a1` rebooted in order. It left no seal, and waited for `c1` for as long as the delay lasted.

**Cause.** `c1` answered the deposit of the seal on its open connection, so no voter had failed. [Only silence and a stalled disk](bug-stalled-voter.md) counted. After the reboot, the handshakes of a new connection exceeded its timeout of 2 s.

**Fix.** A peer that answers the deposit 500 ms later than the first one counts as failed. A peer whose round trip is that long also gets no witness limit, because that would prevent the next seal. Below 500 ms a new connection succeeds.

**Failed attempt.** I first used the round trip of the health reports, with a flag that outlasted the third voter's outage. It passed on real processes, and failed 1 of about 1,500 seeds. There the slow peer answered calls, but its reports had no round trip,
probably because the stream in the other direction had not reconnected. The calls measure the very connection that matters, and need no state.

**Rejected.** A longer connection timeout would also help after a crash, but delays the reconnection after every partition.

**Tests.** `TestOrderlyRebootBesideSlowLinksNeedsOnlyTheWitness`, and the simulation's `reboots-in-outage`, which now also delays a zone's links by 150 ms to 1 s. On real processes the outage after the reboot fell from over 40 s to 0.3 s, at both delays.

**Cost.** As beside a stalled disk, a `trust-disk` that has only the slow voter lacks its limit, and needs `--witness-stopped` or the seal's lifetime.
