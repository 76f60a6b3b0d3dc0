# `vault revocations` accepted a name that no principal can have

**Found by** a model-run review of the code.

**How it showed.** `--principal automation`, for `client:automation`, gave an empty list as a success.

**Cause.** Only restores validated a principal's name.

**Fix.** The vault applies the same rule to the list.

**Test.** `TestRevocationListRefusesANameThatNoPrincipalCanHave`.

**Cost.** None.
