# An unreadable segment ended every verification

**Found by** an independent model-run test of the vault.

**How it showed.** One segment returned EIO, as a bad sector does. `vault verify` failed without naming any damage, nothing was backfilled,
and a damaged segment after it was never reached.

**Cause.** Only missing, short or corrupt objects counted as damage. Every other error was taken for a passing outage.

**Fix.** An I/O error of the directory store is damage, but signing a loss is irreversible and a whole volume can fail in that way. So the
node first writes a manifest to that volume, and signs the loss only if the object is still unreadable afterwards. An unreadable newest
manifest needs `--accept-lost-manifests`.

That extra manifest would have marked a half-replayed index as complete, so a replay now records its end only after the loss is signed.

**Tests.** `TestUnreadableSegmentIsReportedAndBackfilled`, `TestPassingFailureOfTheVolumeIsNotSignedAsLostHistory`.

**Cost.** One manifest and one more read for such a loss.
