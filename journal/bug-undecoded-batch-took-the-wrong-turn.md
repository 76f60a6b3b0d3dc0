# An undecoded batch took the wrong turn

**Found by** a model-run test.

**How it showed.** 60 callers overloaded a gateway with JSON batches of 10,000 issuances. Two kinds of batches that should not wait were refused as overloaded:

| Batch | Refused of 16, before | After |
|---|---|---|
| Two issuances in 8 KB, the first without a document | 13 | 0 |
| 100 issuances of another principal, on a connection that the load's principal had opened | 11 | 0 |

**Cause.** A batch takes its [turn before it is decoded](batch-admission.md). Its length was the body's size divided by the first operation's, and its owner was the first principal of its connection.

**Fix.** The gateway counts the operations in a body below 32 KiB. Any larger batch needs a turn whatever its length is. The owner comes from the call's own certificate or admin token,
which is looked up in the index without waiting. An unrecognized credential still counts for the connection's principal, so invented tokens create no owners.

**Tests.** `TestSmallEncodedBatchIsNotExtrapolatedFromItsFirstOperation`, `TestEncodedBatchDoesNotWaitForTheBatchesOfAnotherPrincipal` and `TestPrincipalIsRecognizedFromTheCredentialOfTheCall`.

**Cost.** A scan of up to 32 KiB for a small batch, and one lookup of the credential for a batch that needs a turn. Neither was timed separately. Checks and single writes do neither.
