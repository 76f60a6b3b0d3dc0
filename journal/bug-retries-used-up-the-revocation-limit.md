# A client's repeats used up its revocation limit

**Found by** an independent model-run test of the clients.

**Symptom.** Three rotations on a quarantined shard were unavailable, and the client repeated each about 50 times. The principal's next 8 of 10 revocations, on serving shards, got `LIMIT_EXCEEDED`.
With one link cut, a batch of 40 revocations could not fail over, and 14 tokens stayed valid.

**Cause.** Each attempt was charged before it was sent. The quarantine case was new: since [another leader can take the charge](bug-rate-limits-depended-on-one-leader.md), it succeeds while the write cannot.

**Fix.** A charge carries the SHA-256 of the principal, the request ID and the targets. Gateways and stores remember paid digests for a minute, at least the latest 32,768. The request's fingerprint would have been at hand, but a caller can
construct its collisions, and so revoke other credentials for nothing. A refund was rejected, because an unanswered attempt may have committed.

The first version kept the digests at the charging store alone. The batch still failed, since its second gateway asked another store. The stores' debt reports now carry them.

An independent model-run test of the fix found that a free repeat is not always a replay: a revocation by digest searches the index and writes again, 486 times in 10 s. Each such attempt is charged
(`TestEachAttemptOfARevocationByDigestIsCharged`). The digests first lasted 10 minutes, in which a caller could have paid for ten bursts with malformed requests; now it is two.

**Tests.** `TestAttemptsOfOneRevocationAreChargedOnce` failed before the fix. The cut link was rerun on processes, and has no test in the project.

**Cost.** One hash per request with revocations, and about 5 MB in each gateway and store. If a report is lost, a repeat through another gateway and store is charged again.
