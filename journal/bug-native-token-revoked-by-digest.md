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
At first it was written only for a principal without a prefix, because anyone can derive a digest from a public ID. A restore counts such a token as skipped.

An independent model-run test of this rule let a recovery lose both the token's deletion and the wildcard. The wildcard came back, and the token stayed valid. A shard that takes back a wildcard now scans its markers, and revokes the native IDs with that digest
(`TestLostRevocationOfADigestRevokesItsNativeToken`, which failed before). That scan [had bugs of its own](bug-lost-wildcard-misses-tokens.md).

**Tests.** `TestRevocationByDigestCoversANativeTokenThatAppearsLater`, `TestOpenRestoreRecreatesNoNativeTokenThatIsRevokedByDigest` and `TestRevocationByDigestCoversANativeTokenThatIsImportedOnAnotherShard`, on processes. All failed before the fix,
the second only by its report: the vault's filter missed a tombstone only if that arrived after it had read them.

**Cost.** One more point read for each issuance and each recreated token. Revoking a digest without an alias takes one more commit, and keeps one row on every shard. With an alias it takes a pass over the whole index instead of one shard's.

## Aliases and upgrades

Two cases still acknowledged a revocation whose token became valid later.

**A digest with an alias** got no wildcard, because that would need every shard and would let a revoker of one prefix block tokens under others. So a native token that was imported against the documented format was valid once it was issued or restored.
A wildcard now records its revokers' prefixes and covers only those. For an alias it is written *after* the request's own commit, so an unreachable shard delays the reply and not the imported token's revocation, and a denied request writes none.
A rule on the imported token's shard alone would need no other shard, but would miss an import on another account.

**During an upgrade**, a leader of an earlier release stored the wildcard without enforcing it, and charged it to the quota of never-issued IDs on every shard. A principal other than an operator could then revoke under 1,000 secrets a day in all.
No row can make that release refuse an ID whose expiry and slot are unknown. So while any store is not upgraded, the gateway sends no wildcard, revokes the secret and the existing tokens, and returns `UNAVAILABLE` with the store's name.
A rejection without effect would leave a leaked secret valid for the whole upgrade. The repeats are charged once against the revocation rate, which the Go client's retries would otherwise exhaust.

Once every store is upgraded, one of an earlier release cannot join, since it would ignore the acknowledged wildcards (`TestStoreThatIgnoresWildcardsIsRefusedOnceAllStoresEnforceThem`).

**Tests.** `TestRevocationOfAnImportedDigestCoversANativeTokenThatAppearsLater`, on processes, and `TestRevocationByDigestDuringAnUpgradeCoversLaterTokensOrFails` were expected failures. `TestWildcardOfAPrincipalWithAPrefixCoversOnlyThatPrefix` covers the shard.
`TestRevocationByDigestCoversANativeTokenThatIsImportedOnAnotherShard` had required an acknowledgement without the other shard, and now requires the effect without one.

**Cost.** No `imported_sha256` is acknowledged while a shard is unreachable or a store is not upgraded. Each keeps one row on every shard. Revocations by ID, by OAuth and by `token revoke -` are unaffected.

## A restore returns the record

Skipping the token kept it invalid, but lost a record and a document that the target time had, even if the revocation preceded that time. An independent model-run test found this.

Recreating only the tokens whose IDs are revoked would have fixed that test, but not a token that was deleted first, whose ID no search has found. So a restore now always recreates the record, and revokes its ID in the same entry if a wildcard covers it.
That also removes the exception for imported tokens. The first version made `vault revocations` skip such a token as `revoked_by_others`, because the job is the principal of that row. The list now disregards it.
`TestRestoreRecreatesTheRecordsOfTokensThatWereRevokedByDigest` covers both orders and the list.
