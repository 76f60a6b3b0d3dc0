# An unreadable sector blocked a revocation

**Found by** an independent model-run test of the core, with a file system that returned `EIO` for 4 KiB of one leader's table file. All 59 revocations of one token failed for 30 s, the token stayed
valid, and the status was healthy.

**Cause.** A read stopped the store only for a checksum error. Any other error failed that one request, so the store kept leading.

**Fix.** Every failed read of a view goes through `failIfUnreadable`. The store exits unless the error is a shortage of descriptors or memory, and an intact replica takes over.

**Test.** `TestUnreadableTableFailsTheDatabase`. The finder's case on processes passes too.

**Cost.** A single `EIO` that would not have repeated now restarts the store.
