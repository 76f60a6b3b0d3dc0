# A shard stops although two zones run

State: **open**. No fix was attempted.

Seen in the project's fault tests, and by an independent model-run test. In each case on processes, checks are refused until the third store returns, and are right afterwards.

| Case | Test |
|---|---|
| c1 is down, and a1 reboots, after SIGTERM or after a crash | `TestRebootWhileAZoneIsDownNeedsNoOperator` |
| c1 stops during the bootstrap, before it has verified its replicas, and returns while a1 is down | `TestVoterThatMissedTheBootstrapServesWithOnePeer` |

Without the reboot, or with c1 verified first, the same tests get their answers. A first version of the second test paused c1 before it had the topology.
a1 and b1 then elected no leader at all, because their own verification needs c1's reply.

## Cause

A replica without a mark of its incarnation may be on an older disk, so it waits for a report from every other voter (`internal/raft/multiraft/evidence.go`).
A reboot clears the mark. b1 cannot tell "a1 rebooted" from "a1 committed with c1, and returned on an older disk".

## Planned fix

- A store that stops in order writes a random seal as its last frame and leaves it with one peer, which honors it once.
- The incarnation that created the data directory needs only one reply.
- For a crash, a1 would have to promise b1 beforehand to commit nothing without it for some minutes. That delays writes in another order of failures, and assumes clock rates.

The fault tests that wait for verified voters before a second fault still do so.
