# A saved cursor was refused, and the support bundle hid dead vault copies

**Found by** model-run tests of input files and of a production deployment.

| Symptom | Cause and fix | Test |
|---|---|---|
| `vault events --cursor "$(cat FILE)"` refused a file with CRLF. | The text was not trimmed. | `TestCursorMayEndInWhiteSpace` |
| `problems.txt` was empty with every vault copy down. | The copies' errors went only into `vault-status.json`. They are now problems too. | `TestSupportBundleHasEveryRunningNodeAndNoSecret` |
