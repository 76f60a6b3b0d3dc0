# Two runs of a reissue replaced tokens twice

**Found by** a model-run test on real processes.

**How it showed.** One run was suspended, the command was repeated with the same files, and the first run resumed. Of 5,000 tokens, 4,000 got two valid replacements.

**Cause.** Each run read the file of new secrets only at its start.

**Fix.** A run holds an exclusive `flock` on that file, and a second run is refused. The kernel releases the lock of a killed run.

**Test.** `TestSecretFileServesOneReissueAtATime`.

**Cost.** The file must be on a file system that supports `flock`.
