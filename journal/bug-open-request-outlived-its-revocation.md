# An upload and a unary call outlived their token's revocation

**Found by** two model-run tests of the connectors. A third confirmed the slow first check.

**Symptom.** Behind the middleware, a handler read 20 MiB of an upload in the 5 s after the revocation. A unary gRPC call returned data 3 s after it. After a
first check of 800 ms, a stream ran for 1.6 s. Gin's `Stream` panicked.

**Cause.** Reads were ended only by a deadline, which a handler can renew and an outer `ResponseWriter` without `Unwrap` hides. `InterceptUnary` started no
watch. The watch counted its 0.9 s from the first check's answer. The wrapper lacked `CloseNotify`.

**Fix.** All three kinds of request share one `watch`. The body reads on another goroutine into its own buffer, so a refusal also ends a blocked read that no
deadline reaches. A write goes out in parts of 64 KiB, so one large write ends too. A deadline that is set after the refusal expires again. An admission
that took over 850 ms is checked once more, and the watch counts from the start of that check. Without the second check, every request that a failover had
delayed by 0.9 s would have been admitted and then ended at once. The first threshold was 450 ms, which only doubled the wait for a refusal on a link that stays slow.

**Rejected.** Running writes on another goroutine would also end a blocked write behind hidden deadlines, but the abandoned write would race with the handler's
use of the headers. At most 64 KiB of such a write can still arrive. Running a unary handler on another goroutine would take its panics from the server's
recovery interceptor, so a handler that ignores its context runs on, and only its result is withheld.

**Cost.** A goroutine and a copy for each read of a body. A unary call that is open for over 0.9 s now fails with `UNAVAILABLE` while no check is answered.

**Tests.** `TestRevocationEndsAnUpload`, `TestRevocationEndsOneLargeWriteBehindHiddenDeadlines`, `TestRevocationEndsAUnaryCall`,
`TestSlowAdmissionNeitherProlongsNorFailsARequest` and `TestCloseNotifyReportsARevocation`.
