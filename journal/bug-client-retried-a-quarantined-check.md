# The Go client retried the check of a quarantined token

**Found by** a model-run audit of the known issues.

**Symptom.** After a recovery, each check of a quarantined token went to every gateway until its timeout, and marked each of them as degraded. The client's probes are tokens that do not exist, so they were refused too.

**Cause.** The result was the same `UNAVAILABLE` as that of a gateway which cannot prove that it is current.

**Fix.** A stream's result sets `quarantined`, also if the caller's admin token is. That verdict has a proof of freshness, so the client returns it at once, and keeps the gateway.
Setting `down_shard` instead would also have helped earlier clients, but their error would name the wrong cause.

**Tests.** `TestResultNamesTheQuarantineOfItsTokenOrItsCaller` and `TestCheckOfAQuarantinedTokenIsNotRetried`.

**Cost.** A check no longer outlasts a quarantine that ends within its timeout.
