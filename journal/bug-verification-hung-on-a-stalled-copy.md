# A verification hung on a stalled copy

**Found by** a model-run test that paused one copy's MinIO.

**How it showed.** `vault verify` printed nothing for 350 s, although two copies were intact.

**Cause.** The call reads the whole history, so it has no timeout, and it lacked the watchdog of the other long calls.

**Fix.** It fails after 15 s without progress, and the command prints the other copies' results. Each object, frame and 64 KiB from a bucket counts as progress. While it waits for other work, such as an image,
it reads a manifest every 3 s instead.

**Tests.** `TestVerificationReportsACopyWhoseBucketHasStalled` and `TestLongVerificationRecordsItsProgress`.

**Cost.** None.
