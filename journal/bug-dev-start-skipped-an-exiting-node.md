# `dev start` skipped a node that was exiting

**Found by** a model-run [measurement](gateway-start.md), whose script hung. After `kill PID`, `dev start` succeeded and started nothing.

**Cause.** A process that holds its lock counted as running, also during its shutdown and while the kernel frees its memory.

**Fix.** `dev start` gives the process 500 ms, and then waits on if Linux marks it as exiting or if it has logged `stopping`. The lock file holds the
log's offset at the start, so an earlier process's line does not count. A vault node now logs that line too. On real processes, the command started
a store and a vault node directly after SIGTERM and after SIGKILL. Before, it started neither after SIGTERM.

**Cost.** `dev start` of a running node takes 500 ms.

**Tests.** `TestStartWaitsForAnExitingProcess`, `TestStartKeepsARunningProcess` and `TestZombieHasTheExitingFlag`.
