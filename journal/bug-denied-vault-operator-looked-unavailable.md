# A denied vault operator sometimes got exit code 3

**Found by** an independent model-run test, which saw it once. A loop of 300 connections showed it in each of three runs.

**Cause.** In TLS 1.3 a client's handshake ends before the server has judged its certificate. If the server closed the connection before gRPC had written
its preface, the error was `broken pipe`, and the alert was never reported.

**Fix.** Until a connection to the vault has received data, it leaves such a failure to the reader, which has the alert.

**Test.** `TestRejectedCertificateIsAlwaysReportedByItsAlert`.

**Cost.** None.
