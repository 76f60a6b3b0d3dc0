# A native token that was revoked by its SHA-256 stayed valid

**Found by** an independent model-run test of the clients.

**Symptom.** `RevokeToken` with the `imported_sha256` of a native token, or such a row in an import file, succeeded. The token stayed valid.

**Cause.** The call wrote a tombstone on the shard that the digest selects. A native token is on its account's shard, and its check reads only that.

| Option | Verdict |
|---|---|
| Every check reads the tombstone | Not built. Each check would need two shards. |
| A tombstone on every shard | Not built. It multiplies permanent rows by the number of shards, and adds a look-up to each check. |
| Hash the index by the digest alone | Not built. A caller chooses IDs, so it could put any number into one probe run. |
| Scan the stores' markers | Not built. It would find deleted tokens too, but reads gigabytes for each call. |
| **Scan the gateway's index** | Chosen |

**Fix.** After the tombstone, the gateway waits until its index of each shard is current, searches them all, and revokes every ID with that digest. The index has no digests, only `digest + expiry × multiplier`, but a
multiplication by the inverse makes a match a difference below 2³². Concurrent requests share a pass, and the passes take at most half a core. If a shard cannot be searched, the result is `UNAVAILABLE`.

An independent model-run test of this fix imported a native token's digest first, which gave it an alias. The shard of the alias's account is now searched too. Searching all would make every revocation of an imported token depend on them.

A deleted token is in no index, so a restore reads the tombstones from after its target time, and recreates no native token that has one. At first it read all, and an independent model-run test
showed that one of an earlier release then kept a valid token from being restored. Its plan still counts that token.

OAuth and `token revoke -` have seen the secret, and know that it is not native. They send its digest ID, which needs no search.

**Not covered.** A native token that is issued after the call, or recreated by a restore that was already open, is valid. So is one whose digest was imported on an account of another shard. Refusing it would make every issuance and restore step depend on a second shard.
`TestRevocationByDigestCoversANativeTokenThatAppearsLater` is marked as expected to fail. A tombstone of an earlier release revokes no live token, since [any revoker could write one](bug-tombstone-revokes-native-token.md); repeat that revocation.

**Tests.** `TestRevocationByTheDigestOfANativeTokenTakesEffectOrFails`, `TestRevocationByDigestIsUnknownUntilEveryShardIsSearched` and `TestRestoreRecreatesNoNativeTokenThatWasRevokedByDigest`, on processes. All failed before the fix.

**Cost.** Revoking a digest without an alias needs every shard to succeed, and one with an alias a round trip and a pass over one shard. With 30 million tokens a pass took 244 ms for one digest and 320 ms for 10,000 (`BenchmarkDigestSearch`, at a load average of 175 on 32 cores).
