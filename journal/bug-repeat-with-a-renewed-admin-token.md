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

The client now also remembers the token of each committed write with such an ID (`TestRepeatIsNeverSentWithAnotherAdminToken`).

**Failed attempt.** The shard shared the row among the tokens of an account, if the content was equal. An independent model-run test then showed a job whose runs each get a token and number their requests: the second run's
revocation was acknowledged and revoked nothing. That request has the same bytes as a repeat after a renewal, so the attempt was undone, and another process still applies the write again.
`TestRepeatWithAnotherTokenOfTheSameAccountTakesEffectOnce` is marked as expected to fail.
