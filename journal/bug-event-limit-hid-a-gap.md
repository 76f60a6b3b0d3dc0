# `vault events --limit` hid a temporary gap

**Found by** a model's review of the code, and then reproduced on real processes.

**Symptom.** A listing that reached `--limit` at or after a gap that may still be filled exited with 0 instead of 3. Its cursors stay before that gap, so a script that pages by cursor would read the same lines without an error.

**Cause.** The limit ended the feed before it could return its error.

**Fix.** The command remembers whether it has printed such a gap.

**Test.** `TestEventLimitAfterATemporaryGapExitsWith3`.
