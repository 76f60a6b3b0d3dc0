# The comparison across a gap misjudged images

**Found by** an independent model-run test of upgrades, and a model-run review of the same code.

**How it showed.**

- 67ce6ce built a wrong image, and a lossless recovery followed on a shard without writes. After the upgrade a restore from that image deleted accounts, with exit code 0.
- In a unit test, a right image was discarded if an earlier release had taken stores that returned to a backup for an ordinary gap.

**Cause.** A later state says something about an image only if it continues from it. Across an epoch, the only accepted evidence was a row that an entry after the image had written. Without an epoch, none was required.

**Fix.** A difference also counts if the missing interval of every later recovery starts after the image. No difference counts if the later state has an older revision of a row than the image,
which a rollback causes and a wrong image does not. After the recoveries of a `tessaly verify` run, with older disks and rebuilds among them, none of 42 right images was discarded.

**Tests.** `TestRevisionsOfALaterEpochCountOnlyIfItContinuesTheImage`, `TestRevisionsOfARolledBackStateDiscardNoImage`. The first scenario was repeated on processes, also with a right image, which stayed.

**Cost.** A right image is still discarded if an unrecorded rollback, or a second history that covers the same time, differs from it only by records that it had deleted. Its entries stay.
