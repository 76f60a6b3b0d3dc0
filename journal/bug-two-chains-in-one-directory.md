# Manifests of two chains in one directory passed for one chain

**Found by** an independent model-run test of the vault, which joined a divided copy with `cp --no-clobber`.

**How it showed.** The node started without a gap. A restore deleted accounts and enabled disabled ones, with exit code 0.

**Cause.** The first manifests were the old chain's, and matched the index. Every run over a part of the chain left out the link to the manifest before that part, so the new chain's state was used with an index that lacked its first segments.

**Fix.** Each run checks that link too. A broken one at the start rebuilds the index, and what the stored segments lack becomes a gap, which is backfilled.

**Test.** `TestManifestsOfTwoChainsInOneDirectoryLeaveAGap`.

**Cost.** One more manifest read for each start and each step of the verification.
