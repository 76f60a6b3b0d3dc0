# A native token that was revoked by its SHA-256 stayed valid

**Found by** an independent model-run test of the clients.

**Symptom.** `RevokeToken` with the `imported_sha256` of a native token, or such a row in an import file, succeeded. The token stayed valid.

**Cause.** The call wrote a tombstone on the shard that the digest selects. A native token is on its account's shard, and its check reads only that.

| Option | Verdict |
|---|---|
| Every check reads the tombstone | Not built. Each check would need two shards. |
| A tombstone on every shard, which checks read | Not built. It adds a look-up to each check, and multiplies the gateways' memory for tombstones by the number of shards. |
| Hash the index by the digest alone | Not built. A caller chooses IDs, so it could put any number into one probe run. |
| Scan the stores' markers | Not built. It would find deleted tokens too, but reads gigabytes for each call. |
| **Scan the gateway's index** | Chosen |

**Fix.** After the tombstone, the gateway waits until its index of each shard is current, searches them all, and revokes every ID with that digest. The index has no digests, only `digest + expiry × multiplier`, but a
multiplication by the inverse makes a match a difference below 2³². Concurrent requests share a pass, and the passes take at most half a core. If a shard cannot be searched, the result is `UNAVAILABLE`.

OAuth and `token revoke -` have seen the secret, and know that it is not native. They send its digest ID, which needs no search.

A tombstone of an earlier release revokes no live token, since [any revoker could write one](bug-tombstone-revokes-native-token.md); repeat that revocation.

**Tests.** `TestRevocationByTheDigestOfANativeTokenTakesEffectOrFails`, `TestRevocationByDigestIsUnknownUntilEveryShardIsSearched` and `TestRestoreRecreatesNoNativeTokenThatWasRevokedByDigest`, on processes. All failed before the fix.

**Cost.** Revoking a digest without an alias needs every shard to succeed, and one with an alias a round trip and a pass over one shard. With 30 million tokens a pass took 244 ms for one digest and 320 ms for 10,000 (`BenchmarkDigestSearch`, at a load average of 175 on 32 cores).

## Tokens that the search cannot find

**Found by** independent model-run tests of the vault and of the writes.

**Symptom.** The token was valid if it was issued after the call, if it was deleted and a restore recreated it, or if its digest had been imported on an account of another shard.

**Failed attempt.** The vault read every shard's tombstones before a restore, and omitted the steps of their tokens. A vault that was not upgraded yet, or a job that was already open, still recreated the token.
A tombstone of an earlier release, which had revoked nothing, kept a valid token from being restored, and the report did not count it. That code is removed.

**Fix.** One rule in the stores: a shard that has the revocation of a digest's *wildcard ID* creates no native token with that digest, whether by an issuance, a rotation, a restore or a lost rotation. The gateway revokes that ID on every shard
*before* it searches, so each token is either found or never created. It is an ordinary revocation row, so the vault and a recovery keep it like any other. Checks do not read it, and the index omits it. No earlier release wrote one, so old tombstones stay without effect.
It is written only for a principal without a prefix, because anyone can derive a digest from a public ID. A restore counts such a token as skipped; its plan still counts it as recreated.

An independent model-run test of this rule let a recovery lose both the token's deletion and the wildcard. The wildcard came back, and the token stayed valid. A shard that takes back a wildcard now scans its markers, and revokes the native IDs with that digest
(`TestLostRevocationOfADigestRevokesItsNativeToken`, which failed before). The shard's writes wait for that scan, once for each batch of 1,000 lost rows that has a wildcard. It was not timed at full size.

A digest with an alias is now searched on every shard too, but with a proof of freshness only on that of the alias's account.

At first the wildcard waited for every node's upgrade, and the same test restored a token that was revoked during one. It now waits only for nodes of the first release; a later one stores it as a never-issued ID, against that quota.

**Still open.** A leader that is not upgraded does not enforce the row, and a refusal would stop all revocations by SHA-256 during an upgrade (`TestRevocationByDigestDuringAnUpgradeCoversLaterTokensOrFails`, expected to fail).
A digest with an alias gets no wildcard, so a native token that was imported against the documented format, and that appears only after the revocation, is valid. The gateway cannot tell it from any other imported secret.
A wildcard for each would make every revocation of an imported token need every shard, and would let a revoker of one prefix block tokens under others. `TestRevocationOfAnImportedDigestCoversANativeTokenThatAppearsLater` is marked as expected to fail.

**Tests.** `TestRevocationByDigestCoversANativeTokenThatAppearsLater`, `TestOpenRestoreRecreatesNoNativeTokenThatIsRevokedByDigest` and `TestRevocationByDigestCoversANativeTokenThatIsImportedOnAnotherShard`, on processes. All failed before the fix,
the second only by its report: the vault's filter missed a tombstone only if that arrived after it had read them.

**Cost.** One more point read for each issuance and each recreated token. Revoking a digest without an alias takes one more commit, and keeps one row on every shard. With an alias it takes a pass over the whole index instead of one shard's.
