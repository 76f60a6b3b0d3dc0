# Three fixes each broke a kind of repeat

**Found by** an independent model-run test of those fixes. None of these was released.

| Symptom | Cause | Fix |
|---|---|---|
| The repeat of a committed batch gave `REQUEST_ID_REUSED` once a secret in it had been imported. | Its tombstone was now [refused](bug-prefix-revoker-blocks-imports.md), so the secret resolved differently, and the fingerprint changed. | If a shard has the request in its unresolved form, the gateway sends that. The revocation's result says that it needs a new request. |
| The repeat of a committed issuance was rejected after the limit on lifetimes was lowered. | The gateway now [applied the limit](bug-gaps-in-the-rules-for-lifetimes.md) before any shard saw the request. | It leaves a request to the shards if one of them has its ID. |
| The Go client never completed a revocation after its admin token was replaced and revoked. | It now [kept the first token](bug-repeat-with-a-renewed-admin-token.md) for every repeat. | It uses the current token if no attempt can have arrived, and for revocations of single tokens, which are idempotent. |

The first fix tried only two forms, so it failed if some secrets had been resolved and others not. The request's row now has a bit for each unresolved one, which the look-up returns
(`TestRepeatIsRecognizedAfterSomeOfItsRefusedSecretsAreImported`).

**Tests.** `TestRepeatIsRecognizedAfterItsRefusedSecretIsImported`, `TestRepeatIsRecognizedAfterTheLimitOnLifetimesIsLowered` and `TestRepeatIsNeverSentWithAnotherAdminToken`.

**Cost.** One more look-up of the request ID for a batch in which a principal other than an operator revokes imported secrets.
