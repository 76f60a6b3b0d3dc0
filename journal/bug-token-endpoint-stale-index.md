# The token endpoint answered from an outdated index

**Found by** model-run tests of the clients and of recorded histories, and a model-run review.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A token lacked a scope that its account had just regained. The response's `scope` could also be outdated for a credential without scopes. | Only refusals were confirmed by a barrier. | A default that omits one of the parent's scopes is computed again after a barrier. For a parent without scopes, a barrier runs beside the write, and the response lists the scopes after it. | `TestDefaultScopesAreThoseOfACurrentIndex` |
| Creating a rule's successor and then revoking the rule refused valid JWTs with 400. | After the leader's rejection, only the selected rule was tested again. | The request starts again, up to three times, and then gets 503. | `TestReplacementOfARuleRefusesNoJWT` |
| A holder's repeated revocation could get 200 although a recovery had lost the first. Not seen on a cluster. | The record was read before the barrier. | It must be revoked both before and after it. | `TestHolderRevocationThatARecoveryLostIsNotAcknowledged` |
| None was seen. | Three places tested whether the index is current, and two ignored contradictions and new epochs. An index that was dropped after the barrier read as empty. | One function tests the history, for checks too. A barrier returns a proof, which is tested after the read and fails if the index was replaced. | `TestIndexIsNotCurrentOnceItsHistoryIsInDoubt` |

A first version took the barrier before every issuance without `scope`. That would add a round trip to the usual request, so the barrier now runs beside the write.

**Cost.** The median of 100 requests in a row, for a client secret without scopes, was 5.3, 5.1 and 4.2 ms before and 5.0, 4.5 and 4.6 ms after with 12 shards.
With 120 shards it was 5.4, 7.8 and 6.2 ms before and 6.1, 9.0 and 8.5 ms after. Three nodes shared three cores of a busy machine. If the barrier fails after
the commit, the caller gets 503, and a token exists whose secret nobody has.

**A fault of the fix.** A model-run test of the core found responses without `scope` in 8 of 300 races with the account's deletion, because the scopes are read again after
the commit. The planned scopes now stay if the account is gone (`TestResponseHasScopesIfTheAccountIsDeletedMeanwhile`).
