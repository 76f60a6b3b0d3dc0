# Repeated reboots made an intact disk count as older

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** With c1 down, b1 rebooted twice, and reported its disk as an older copy. `trust-disk` took that as evidence of lost writes.

**Cause.** A store logged its incarnation only when a replica was verified in it. The next boot drew another with the same counter, which was lower than the one that a peer had recorded half of the time.

**Fix.** A new incarnation is durable before any peer sees it. A peer that knows a later one than the disk is therefore exact evidence, and a verification's response now names the caller's previous incarnation, so that evidence no longer depends on the random half. It is kept across restarts until every replica is verified.

**Other options.** Raising the counter at each boot would let an older disk pass its true incarnation by rebooting in isolation. After an unused incarnation, the store adds at most 2²⁴ instead. A copy that was taken while the store was unverified remains indistinguishable from such a reboot. It still waits for every other voter.

**Tests.** `TestRepeatedRebootsDoNotMakeAnIntactDiskOlder` and `TestEvidenceOfAnOlderDiskSurvivesReboots`.

**Cost.** One fsync at the first start after a boot.

**The quarantine remains.** The finder expected tokens to be valid right after `trust-disk`. The plan no longer names the disk as older, but the command [always quarantines](bug-trusted-disk-without-quarantine.md).
It cannot safely do otherwise after a crash: a1 sees the same if b1 and c1 had committed a revocation while it was cut off, and b1 returned on a copy from before. Orderly reboots during an outage [need no command](bug-two-zones-do-not-serve.md).
