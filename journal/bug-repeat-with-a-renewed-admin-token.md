# A repeat applied twice after the admin token was renewed

**Found by** an independent model-run test of the clients.

**Symptom.** A deletion committed without a reply, and the account was created again. The client reloaded its token file, and the repeat deleted the new account.

**Cause.** A shard stores a request ID for one principal, and each admin token is its own. The client kept the token only within one call.

**Fix.** The client remembers the token of each write with an unknown outcome, and repeats with it. A generated request ID also ends with part of that token's public ID. A process with another token, such as a later run of the
command line, does not send the repeat, and reports the outcome as unknown.

Storing request IDs by the admin token's account would cover every caller. But the repeats during an upgrade would find no row, and the IDs of an account's independent callers could collide.

**Not covered.** An ID that the caller chose, repeated by another process with another token.

**Test.** `TestRepeatIsNeverSentWithAnotherAdminToken`. It failed before the fix.

**Cost.** Nine more bytes in each request ID of an admin token.

## An ID that the caller chose

An independent model-run test of the clients showed that such an ID was still applied twice, by another process or after a partly refused batch: only a generated ID names its token.

The shard now writes the row of an admin token's request a second time, under the token's account and the request's fingerprint. Keying the only row by the account would reject the different requests of two tokens that happen to choose one ID.
It costs a second row and look-up for those requests. `TestRepeatWithAnotherTokenOfTheSameAccountTakesEffectOnce`, on processes, failed before the fix.
