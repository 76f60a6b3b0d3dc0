# A full batch of revocations by SHA-256 never completed

**Found by** an independent model-run test of the clients, as a regression from [wildcard IDs](bug-native-token-revoked-by-digest.md).

**Symptom.** With 72 shards on three cores, all 10,000 operations were `UNAVAILABLE` on every attempt, and another caller's writes and checks failed meanwhile. Each repeat wrote its rows again: 2.9 GB for an import file with 50,000 revoked secrets.

**Cause.** The gateway sent operations times shards writes at once, with a revocation's priority, and a shard overwrote a wildcard that it had.

**Fix.** The gateway sends 8,192 rows at a time. A row has a hash of its last revoker, whose repeat needs no entry. Skipping every repeat would need no hash, but `vault revocations` could then not see that an operator has also revoked a thief's victim.

**Tests.** `TestWildcardOfAPrincipalWithAPrefixCoversOnlyThatPrefix` covers the repeat. The rounds have no test in the suite, because the overload needs 72 shards. In one run of the finder's script the three attempts committed in 16, 11 and 6 s,
the other caller had no failure, and the third attempt added 2 MiB.

**Cost.** The first attempt still writes one row per secret and shard.
