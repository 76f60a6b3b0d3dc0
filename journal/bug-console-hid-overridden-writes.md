# The console did not report the writes that a job undid

**Found by** a model-run test of restores.

**How it showed.** A token was issued after the fence on an account that the job removed. The console showed the job as finished without a warning. It also showed a job with a conflict as a success.

**Cause.** It added up only the kept writes and the conflicts.

**Fix.** It shows all three counts, and a job with a conflict has no success color.

**Test.** `TestConsoleApprovesTheJobThatItShows` now has such a token, and waits for the counts in a browser.

**Cost.** None.
