# A repeated reissue counted replacements that a restore had removed

**Found by** a model-run test on real processes.

**How it showed.** A restore ran again after a reissue, and removed the replacements. The repeated reissue exited with 0 and counted all four tokens, although every secret in its file was invalid.

**Cause.** The command took `ALREADY_EXISTS` as proof of its earlier run's success. An ID stays used after its token is removed or revoked.

**Fix.** It reads such a replacement, and fails the line unless that is active. It does not generate another by itself, because someone may have withdrawn the first on purpose.

**Test.** `TestRepeatedReissueFailsTheReplacementsThatARestoreHasRemoved`.

**Cost.** A repeated run reads each earlier replacement, 32 at a time. This was not timed.
