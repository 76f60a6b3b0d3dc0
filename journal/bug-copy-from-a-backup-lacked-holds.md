# A copy that was put back from a backup lacked later holds

**Found by** a model-run review of [the fix for refilled copies](bug-refilled-copy-lost-its-policy.md), and reproduced with vault nodes in one test process.

**Cause.** A chain asked the other copies for their policy once in its life, and the backup had done so.

**Fix.** The signed policy has the time of its last addition. At every start a node asks the other copies, and takes a policy that has changed since its own last manifest, since
a backup cannot be told from a node that was down. That time stays in the manifests until a copy has answered, so a second restart does not lose it.

Taking the other copies' policy at every start would have ended the meaning of `--copy`.

An independent model-run test then showed that a hold from before the upgrade, which has no time, never reached a backup of that version. The first new manifest now dates such a policy by the last old one.

**Tests.** `TestPolicyOfAnEarlierReleaseIsDatedByItsLastManifest`, `TestCopyFromABackupTakesTheLaterPolicy`, `TestRestartTakesNoHoldThatAnotherCopyGotWhileThisOneRan`.

**Cost.** After every start, expiry waits for one copy that has itself asked, or for all. A policy that `--copy` gives to one copy reaches those that are down. The comparison assumes that the
vault's clocks agree better than the time between the backup and the hold.
