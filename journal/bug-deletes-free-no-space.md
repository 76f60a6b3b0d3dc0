# Deletes freed no space on a full disk

**Found by** an independent model-run stress test, which followed the runbook: it deleted every seventh account of a full cluster, and writes stayed refused.

**Cause.** The store compacted the tombstones, which frees only blob files that nothing refers to. Pebble rewrites a partly deleted file only if 20% of all documents are garbage and the file is
five minutes old. The store also knew the deleted keys only from a sample in memory, which a restart lost.

**Fix.** From below the reserve until twice the reserve is free, the target is 0.1% of garbage. The minimum age is zero, since Pebble reads it only at startup. Reclamation now compacts every table above the
last level, after a change of a document and after a start, so the sample is gone.

A rewrite frees nothing while a snapshot's view or a checkpoint's hard link keeps its input, and would then consume the reserve one file after another. In the lower half of the reserve, a rewrite
therefore starts only if the previous one gained space.

**The first version looped.** Two of 150 simulation seeds ran out of memory after a replica's removal. Pebble estimates which documents a virtual table refers to, but a rewrite keeps all of its file's, so
it removed nothing and was chosen again at once. The five minutes had hidden that. Such a rewrite now pauses the others, and the store compacts the virtual tables. A pause alone would have left that
file first in Pebble's queue for good.

**Tests.** `TestFullDisksKeepServingAndDeletesFreeThem`, `TestRemovedShardCausesNoRewriteLoop`. In the finder's scenario a write succeeded 2 s after the deletes.

**Cost.** A low store rewrites more. With over 20% of garbage, a young blob file may be rewritten shortly before it would have become unreferenced; the benchmarks in
[state-database.md](state-database.md) already ran with an age of zero.
