# A copy had a lost revocation after its one report

**Found by.** A model's review of the code, and an independent model-run test of the recoveries.

**How it showed.** A token stayed valid although a running copy had its revocation. Either an older copy of that disk had sent the report, or the copy had backfilled the revocation from one that reached no store.

**Cause.** A shard hears each copy once in an epoch, and the copy never compared again.

**Fix.** A copy compares its revocations at each start, and whenever its gaps change. If the leader would have written one, it refuses, and the copy [stops the shard's checks](bug-later-history-is-ignored.md) until the shard has it or starts an epoch.
Hearing a copy again would let its key revoke every older token at any time, and a longer history is no proof, since the key's holder can claim one.

**Test.** `TestCopyWhoseOlderDiskHasReportedStopsTheChecks`, `TestCopyThatBackfillsALostRevocationAfterItsReportStopsTheChecks`.

**Cost.** One scan of a recovered shard's revocations for each such start or change, and an outage that needs an operator instead of a wrong answer.
