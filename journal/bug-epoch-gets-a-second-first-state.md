# Backups from before an approval start their epoch again

This bug is open, and no fix has been tried.

**Found by** a model-run test on real processes.

**How it shows.** All stores return to backups from between `recovery force` and `recovery approve`. Another approval succeeds, and gives the same epoch a second first state. Every copy then reports a fork, checks
are refused, and `accept` times out with a wrong reason. A further recovery repairs it. No write was lost and no check was wrong, in 2 of 2 runs.

**Cause.** A seed asks only the voters whether its epoch has started, and does not compare the offer's epoch with the pending one.

**A possible fix.** The seed starts a further epoch, as it does for a newer log. A refusal alone would leave no remedy, because `recovery force` skips a recovery that can finish.

**Test.** `TestEpochThatTheVaultHasArchivedGetsNoSecondFirstState`, which is expected to fail.
