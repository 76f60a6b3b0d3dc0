# Only the command line required every copy's revocations

**Found by.** A model-run review of the code.

**How it showed.** A direct `ApproveRestore` to a time before a recovery could recreate a token whose revocation only an absent copy had.

**Cause.** The rule was in `restore approve`.

**Fix.** The vault reads the shard's recovery row, and refuses until every copy has completed its [merge](bug-returned-machine-kept-its-revocations.md), unless the request sets `allow_missing_copies`. The command keeps its own check for vaults of earlier releases.

**Test.** `TestCopyThatReturnsAfterTheAcceptanceRevokes`.

**Cost.** `--allow-missing-copies` needs the new command line.
