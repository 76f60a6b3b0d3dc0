# A restarted store reported its full disk as free

**Found by** `TestNearlyFullDisksAreKeptForRevocations`, which failed once under the race detector on a busy machine.

**Symptom.** With two of three disks below `store.minimum_free_space`, an issuance was refused, and the rotation after it was accepted:

```
disk_test.go:45: An error is expected but got nil.
```

**Cause.** A store first measured its disk in its first maintenance step, a second after its start, and answered probes with "not low" until then. The leader refused the issuance
while the restarted store was unreachable, and then believed that report. This order is inferred from the code, since the log has no probes. An [earlier fix](bug-rate-limits-depended-on-one-leader.md)
covered missing reports, but not wrong ones. Reading found a second path: once a failed probe was outdated, the unreachable store counted as reachable, with its last report.

**Fix.** `store.Open` measures the disk, and a store stays unreachable until it answers.

**Tests.** `TestStoreKnowsItsFreeSpaceBeforeItRuns` and `TestSpaceShortageFollowsTheVotersLastReports` each fail without their part. The process test is unchanged.

**Cost.** One `statfs` call at the start.
