# The refused repeat of a write to an imported token exited as denied

**Found by** an independent model-run test of the clients.

**Symptom.** `token delete -` with an imported secret committed and exited with 3. After the admin token was revoked, the repeat with `--request-id` exited with 4 instead of 3.

**Cause.** The command looks up the token's ID before the write, and returned the error of that read as it was. `token rotate` and `token update` share the code.

**Fix.** With a generated request ID, a look-up that is denied or unanswered gives an unknown outcome.

**Test.** `TestRepeatWhoseLookupOfAnImportedSecretIsRefusedStaysUnknown`.

**Cost.** An independent model-run test found that a denied first run also exits with 3 if its chosen ID has 32 characters of `0-9A-V`. An ID that the second release generated has that form too, so the outcome stays unknown.
