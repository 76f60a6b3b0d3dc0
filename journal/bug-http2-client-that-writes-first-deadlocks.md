# An HTTP/2 client that wrote before it read was deadlocked

**Found by** a model's review of [the limit on control frames](bug-http2-control-frames-unbounded.md).

**Symptom.** On processes, a client requested 60 large accounts and then uploaded 1 MB, within its flow-control window. The upload stopped after 217 KB.

**Cause.** While a write was blocked, the listener read at most 64 frames of any kind. Each side waited for the other.

**Fix.** Only frames that arrive during a write count, and each 32 written bytes cancel one. The limit is 2,048, which covers 250 requests and the upload window in frames of 1 KiB. A write that is blocked for 2 minutes closes the connection.
The reader no longer waits within a header block, where that counted toward the header timeout.

Counting only PING and SETTINGS was rejected: DATA on a closed stream also queues a control frame. A reset of the count at each write would let a slow reader grow the queue again.

**Tests.** `TestHTTP2ClientCanUseItsWindowsBeforeItReads` failed before the fix. The timeout and the header block have no test.

**Cost.** A connection can queue the answers to 2,048 frames. A client that sends more without reading, and fills the socket buffers in both directions, still waits until the timeout.
