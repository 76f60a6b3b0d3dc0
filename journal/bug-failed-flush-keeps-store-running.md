# A store whose flushes failed kept running

**Found by** an independent model-run test of the core, which removed `state/` under a running store. The store kept leading, counted as healthy, and logged 70,000 errors in 18 s.

**Cause.** Only five listed error numbers stopped the database. Pebble repeats a failed flush at once, and for ever.

**Fix.** The list is inverted: every system error stops it, except a temporary one. A missing file counts as corruption, so the exit gives the advice for a lost disk.

**Test.** `TestFlushIntoARemovedDirectoryFailsTheDatabase`. The finder's case on processes passes too.

**Cost.** None for a healthy disk.

**EIO on a running store.** A later run injected EIO with `strace` into one store under load: into syncs, log writes, reads, renames, opens and directory calls, in 13 rounds. The store exited in 12 and survived one, without a panic.
It rejoined each time, and then served all 709 acknowledged documents and no revoked token. That run is not part of the test suite.
