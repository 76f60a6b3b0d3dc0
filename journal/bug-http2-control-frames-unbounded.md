# Unread HTTP/2 control frames were outside the memory budgets

**Found by** a model's review of [the shared limits](bug-one-credential-takes-shared-limits.md).

**Symptom and cause.** `net/http` keeps reading while its write is blocked, and queues up to 10,000 answers to PING and other frames per connection. It has no setting for that.

**Fix.** The connection above TLS already follows the frames of its input. After 2,048 unanswered ones it now waits for the write in progress, so the rest stays in the client's socket. A first limit of 64 [blocked ordinary clients](bug-http2-client-that-writes-first-deadlocks.md).

**Test.** `TestHTTP2ServerStopsReadingWhileControlFramesAreUnread`.

**Cost.** A lock per write. A client that has stopped reading its socket cannot send more than those frames either.
