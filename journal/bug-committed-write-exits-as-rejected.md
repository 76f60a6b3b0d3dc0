# A committed rotation exited with the code of a rejection

**Found by** an independent model-run test of the clients.

**Symptom.** `token rotate ID > FILE` on a full disk revoked the old token, lost the new secret, and exited with 1. Its message named only the disk.

**Cause.** Every write command returned the error of printing its result unchanged.

**Fix.** It exits with 3, and says that the write has committed. If a secret is lost, it names the token and the command that replaces it. A closed pipe gives the same, instead of a silent SIGPIPE. The secret is not printed on stderr, which often goes to a log.

**Further cases.** An independent model-run test of the clients found that the imports and `restore open` still exited with 1 on a full disk. Every command now exits with 3 if it cannot print its result
(`TestCommittedImportWhoseResultIsLostIsNotReportedAsRejected`). It also found that the repeat of `token delete -` with an imported secret failed before it was sent, because the token's ID was read from the deleted record.
The command now takes the ID from the read's error (`TestTokenCommandsWithInputAsPeopleHaveIt`).

**Test.** `TestCommittedRotationWhoseSecretIsLostIsNotReportedAsRejected`. It failed before the fix.

**Cost.** None.
