# A document write during a restore revived a token whose parent was deleted

**Found by** three model-run tests on real processes, independently.

**How it showed.** A token was obtained with a client secret after the target time, and the secret was deleted. While a job was open, a writer changed the token's document. The job kept the token and recreated its parent, so the token was valid although it was in neither end state.

**Cause.** The test for keeping a token read its account and its scopes. Parents were added later, and no test of the restore had any.

**Fix.** A document write keeps a token only if all its ancestors exist. The reverse case needs more: a deleted child of the target time must not return beside an ancestor that the target time lacks and a write has kept. The job now records each kept token among its fenced rows, and recreates no descendant of one.
The vault could instead have looked up each ancestor at the target time. That costs up to two reads of the history for each recreated token, and would not hold beside a vault of 61c3ceb4.

**Tests.** `TestDocumentWriteKeepsNoTokenWhoseAncestorIsRecreated`, `TestRestoreRecreatesNoTokenWhoseAncestorIsKept`, and the property test `TestRestoreStepValidatesOnlyTokensOfTheTargetTime`, which failed at its 29th history before the fix and passed 20,000 after it.

**Cost.** One empty row for each kept token until the job ends, and one row look-up for each ancestor of a recreated token. This was not timed.
