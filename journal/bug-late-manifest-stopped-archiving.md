# A manifest upload that completed after a restart stopped a shard

**Found by** an independent model-run test of the vault, with a slow bucket.

**How it showed.** `ingest_failing` with `object exists`, until the next restart.

**Cause.** The killed process's manifest arrived after the new process had listed the chain. The new one then repeated its own manifest of that number without end.

**Fix.** A validly signed, different manifest under the next number makes the node open its archive again.

**Test.** `TestLateManifestOfAnEarlierProcessMakesTheArchiveReopen`.

**Cost.** The node does not serve while it reopens.
