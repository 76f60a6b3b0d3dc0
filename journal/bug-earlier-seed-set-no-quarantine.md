# A seed of an earlier release set no quarantine

**Found by.** An independent model-run test of the recovery fixes.

**How it showed.** During a rolling upgrade, `trust-disk` announced a quarantine, and a revoked token was valid at once.

**Cause.** The plan marked the log as trusted, which a seed of the earlier release takes as an acceptance.

**Fix.** Such a seed's log is never marked as trusted, also if it takes over from another seed.

**Test.** `TestSeedOfAnEarlierReleaseIsNotTrusted`.

**Cost.** That quarantine ends only with `recovery accept`. If the node that takes the command has the earlier release too, its rules still apply.
