# A refused import bound its secret for good

**Found by** an independent model-run test of the write semantics.

**Symptom.** An import into a shard with a full index gave `LIMIT_EXCEEDED`. The secret could then never be imported for another account.

**Cause.** The first step validates the token, the second binds the alias, and the third writes the token. Only the third applied the index's limit.

**Fix.** The first step applies it instead, and counts the tokens that the call has validated so far, across its parts. Applying it in both steps would still bind the secrets of the batch that reaches the limit.
A token or alias that exists already is no longer refused.

The third step can still fail, if the shard is overloaded or the account has changed meanwhile. That is now reported as `UNAVAILABLE`, with the cause, and no longer as a rejection.

**Test.** `TestImportThatAFullIndexRefusesBindsNothing`, on processes. It failed before the fix.

**Cost.** Concurrent imports do not see each other's validated tokens, so each can exceed the limit by one batch. Only operators import.
