# Verifying imported tokens

**Problem.** Only the simulation's races imported tokens, once each. Nothing tested on real processes that a second import cannot undo a
revocation or a deletion. The expected behavior was taken from the user documentation, without reading the servers' code.

**Decision.** A first import goes to a new account, where it means the same as an issuance, so the history records it as one and every
checker judges it. A repeated import must change nothing, so the history records it as a read (`repeat_import`) whose outcome the model
predicts. `EXISTING` counts as a live answer, and `REVOKED` reveals a revocation. Imported tokens also serve as sentinels and in restored ranges.

**Not chosen.** An import as a write of its own kind on the hot accounts. It needs a model of the two writes and of revocations that precede the
import, and a change to each checker that looks for issuances. Concurrent imports of one secret are therefore not verified.

**Details.**

- Three quarters of the imports have an audience, and each has a document. The repeated import has none, and must not change the first.
- An import has no request ID. `EXISTING` after an attempt with an unknown outcome acknowledges it, without a commit time.
- A tombstone is not in the account's shard, so its commit time is not ordered with the account's.
- The secret derives from the account's name. One from the seed would collide with the permanent alias of an earlier run on the same cluster.
- During an upgrade a refused import ends its round, and restored ranges get no imports. No secret is checked before its import then: two upgrades with partitions
  failed `minority_refusal`, because a cut-off gateway of 67ce6ce calls it malformed at once.

**Result.** A run of 20 s with six faults had 195 first imports, 20 tombstones, 462 answered repeats (39 in restored ranges) and 4,997
answered checks of imported secrets on six protocols. An upgrade had 43 refused attempts and then 60 imports. No checker reported a violation.

**Not covered.** Expiries and scopes in an import, batches, imports over HTTP, a first import
after a revocation of the account or a prefix, and a restore to a time before the import.
