# A half-closed connection got 503 on every route but the checks

**Found by** a model-run test of the clients, which tried the first fix of this bug on the other routes.

**Symptom.** A caller that shut down its sending side after a complete HTTP/1.1 request got 503 from the JSON API and from both OAuth routes.

**Cause.** net/http cancels a request's context at the end of the input. Only the checks, which have a timeout of their own, ignored that.

**Fix.** The other routes see the cancellation 10 s later. Ignoring it would have let an abandoned call without a timeout run for ever. TCP does not
tell a half-close from a close until the response is written.

**Test.** `TestHalfClosedConnectionGetsItsAnswerOnEveryRoute` got 503 on all five routes before.

**Cost.** A few allocations for each HTTP/1 request other than a plain check. The request of a caller that has left runs for up to 10 s more.
