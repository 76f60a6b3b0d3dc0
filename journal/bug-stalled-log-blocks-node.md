# A node whose log was not read stopped working

**Found by** an independent model-run test, which stopped the process that read one node's stderr.

**Symptom.** Shards whose election that node won took no write in any zone. The node stopped reloading its deny list, so a denied operator kept working. It ignored SIGTERM, and stayed ready.

**Cause.** The log handler wrote to stderr on the caller's goroutine, under one lock. Once the pipe was full, every goroutine that logged stopped there, with the locks that it held. Heartbeats log nothing, so the peers saw no failure.

**Fix.** Nodes, vault nodes and agents write stdout and stderr through a queue of 4 MiB. Beyond it they drop whole lines, and report the count when the reader returns. The loggers of the standard library and of gRPC use the same queue.
An exit waits for it for one second.

Rejected: a write with a timeout, because a reader that is merely slow would still slow the callers; and a non-blocking descriptor, because that flag is shared with every process that holds the pipe, and does nothing for a stalled file.

**Tests.** `TestNodeDoesNotDependOnTheReaderOfItsLog/full_pipe` and `TestStalledDestinationLosesWholeLinesAndGetsTheirCount`.

**Cost.** Lines can be lost: beyond the queue, and those still queued at a SIGKILL or a panic. The runtime writes a panic's own message directly, so a process that panics with a full pipe hangs like a paused one.
