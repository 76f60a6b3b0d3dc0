# A restore removed a token that was imported after its fence

**Found by** an independent model-run test of the vault.

**How it showed.** With the vault's ingest stopped, a restore compares with the live rows. It removed a token that had been imported
on a disabled account after the fence, and a repeated import answered `DELETED`.

**Cause.** The shard spared a token whose creation sequence is above the fence. Every imported token has creation sequence 1, so that
all revocations of its name cover it. It therefore looked like an old token whose document was written later.

**Fix.** An imported token is judged by its creation time against the fence's commit time. A shard's commit times increase strictly, so
this is exact, and holds for rows of earlier releases. The revision would not do: a document write raises it too.

**Test.** `TestRestoreRemovesOnlyImportsBeforeTheFence`.

**Cost.** None.
