# A vault node used the index of another manifest chain

**Found by** an independent model-run test of the vault. A review of the code named the same mistake in the checkpoint.

**How it showed.** A copy was divided over two nodes and joined again, as the manual says. A restore from it then deleted accounts that
existed at the target time and enabled disabled ones, with exit code 0. The next daily image made that state permanent.

**Cause.** The second node started the shard empty, and so began a new chain at manifest 1. When those objects came back, the first
node's index said "indexed through manifest N" of its old chain, and skipped the new chain's first N. The checkpoint was compared
by number too: with equal numbers the old chain's state was grafted on the new objects, and with fewer the node refused to start.

**Fix.**

- The index records the hash of its last manifest. Unless the stored manifest has that hash, the shard's index is rebuilt.
- A checkpoint that the stored chain does not contain is ignored if that chain has archived further. Otherwise the node refuses to start,
  as for any older object store.
- An index without a hash is checked once, for the descriptor and the last frame of every needed segment. Rebuilding every such
  index would have read the whole history during an upgrade.
- That check cannot vouch for images, because `vault verify` may have repaired the index after a wrong image was built. So new images are
  signed as checked. Reads skip an unchecked one in favor of an earlier base, which costs nothing in this layout, and expiry ignores it. A
  background task compares it with the entries, and signs or rebuilds it. Discarding all of them instead would have doubled the storage for 14 days.

**Left open.** If the history before a wrong image has expired, nothing in that copy contradicts it. That takes a comparison of state digests
between copies, which [was added later](bug-wrong-image-without-earlier-history.md).

**Tests.** `TestRestoreFromAShardThatReturnedWithAnotherChain` (processes), and the tests in `history/chainidentity_test.go`.

**Cost.** The first start after the upgrade reads every manifest once. Each existing image costs one paced scan of the shard's index.
A damaged newest manifest now rebuilds the shard's index.
