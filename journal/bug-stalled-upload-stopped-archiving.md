# One stalled upload stopped a shard's archiving

**Found by** an independent model-run test with a proxy in front of MinIO.

**How it showed.** The proxy stopped reading one connection. That copy archived nothing more of the shard until it was restarted.

**Cause.** The HTTP transport's timeout starts once the whole request is written, and nothing bounded the writing.

**Fix.** An upload that reads nothing of its body for a minute is cancelled, and repeated on a new connection. Meanwhile the shard reports
`feed_behind`. A deadline for the whole request would have failed slow links for ever. The same transport also took a proxy from the
environment, against the promise that requests go only to the endpoint; it no longer does.

**Tests.** `TestStalledUploadTimesOut`.

**Cost.** A vault that reached its bucket through `HTTPS_PROXY` needs a direct route.
