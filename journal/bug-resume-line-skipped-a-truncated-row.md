# After a read error, a resumed import skipped a CSV row

**Found by** an independent model-run test of the clients.

**Symptom.** The input of `token import` failed inside a CSV row. That row was not imported, but `resume_line` named the next one. The resumed import exited with 0, and the secret of a skipped `revoked` row stayed valid.

**Cause.** `bufio.Scanner` yields the partial line before its error, so the line counter had passed it.

**Fix.** The error has the number of the first line after the last complete record. In JSON Lines the partial line already fails as a record. No other fix was tried.

**Test.** `TestReadErrorInACSVRecordIsReportedAtItsFirstLine` fails without the fix.

**Cost.** None.
