# No alert could fire for a stolen admin token's revocations

**Found by** a model-run trial with Prometheus.

**Symptom.** In 130 s, one admin token permanently revoked 189 accounts and was refused about 1,200 times, with no alert.

**Cause.** `TessalyUnusualRevocationRate` needed over 10 revocations per second, and the default limit of an admin token is one. It also omitted rotations.

**Fix.** Its floor is 0.5 per second, and it counts rotations. A busy cluster would still hide one per second, so gateways count the limit's refusals, and
`TessalyRevocationLimitReached` fires for any. A thief who stays just below the limit in a busy cluster still raises neither.

**Cost.** An expected bulk revocation by an admin token now raises an alert.

**Test.** The case of an admin token at its limit in `deploy/prometheus/alerts_test.yaml`.
