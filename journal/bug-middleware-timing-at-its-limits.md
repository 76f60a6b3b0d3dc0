# The middleware ended a TLS download late, and ran handlers that it could not watch

**Found by** a model-run test of the clients, on processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Over HTTPS/1.1, a stalled download stayed blocked for 5 s after its token's revocation. | After the failed write, net/http closes the TLS connection on the handler's goroutine. That sets a new deadline of 5 s to send an alert into the full socket. | The expired deadline is set again every 20 ms until the handler has returned. | `TestRevocationEndsAStalledDownloadOverTLS` |
| With checks of 0.9 s or more, a handler started and was aborted at once, without a status. | The admission did not test the duration of its second check. | It answers 503. | `TestRequestThatCannotBeWatchedNeverReachesItsHandler` |
| A panic in an outer wrapper of the body ended the whole service. This was read from the code, and then shown in a test. | Reads run on another goroutine. | The panic continues on the handler's. | `TestPanicOfAnOuterBodyReachesTheHandler` |

**Not changed.** With checks of over 0.45 s, an open request ends although each check is valid, because two must fit into 0.9 s. Starting a check every 250 ms
beside the outstanding ones would tolerate 0.65 s. It would also almost double the checks of every open request just when the registry is slow, and would have to begin
before the admission. The documentation had counted the 0.9 s from an answer, and now counts it from a check's start, as the bound of one second requires.
