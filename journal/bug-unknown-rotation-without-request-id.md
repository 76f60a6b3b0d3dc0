# A rotation's unknown outcome had no request ID

**Found by** an independent model-run test of the clients.

**Symptom.** With every gateway paused, a rotation without a TTL had `OutcomeUnknown`, but no `Error.RequestID` with which to repeat it.

**Cause.** The client returned the error of the read that precedes such a rotation unchanged.

**Fix.** That error is now completed like the error of any attempt. It has no token, because the client can generate one only after the read, and has sent none.

**Test.** `TestRotationWhoseReadFailsHasARequestID`. It failed before the fix.

**Cost.** None.
