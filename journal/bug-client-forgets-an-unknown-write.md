# The Go client forgot a write whose outcome was unknown

**Found by** an independent model-run test of the clients, and by a model's review.

**Symptom.** A repeat with a chosen request ID was sent with a renewed admin token, and took effect again. It enabled an account that an operator had disabled.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Committed writes shared the two generations of 65,536 records, so 131,072 of them displaced it. | They have their own. | `TestCommittedWritesDoNotDisplaceOneWithAnUnknownOutcome` |
| [No failed repeat](bug-client-keeps-rotated-admin-token.md) prolonged the record, so it could expire just after a repeat had committed without a reply. | A call with an unanswered attempt prolongs it. One that was only refused does not. | `TestRepeatThatMayHaveCommittedKeepsItsAdminTokenForTheRetryWindow` |

**Cost.** Up to twice as many records. Their number stays bounded, so 65,536 later writes with the same kind of outcome can still displace one.
