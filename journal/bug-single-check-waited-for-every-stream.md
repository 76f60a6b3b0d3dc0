# A single check waited for a turn of every busy stream

**Found by** a model-run audit of loosened tests. `TestConnectionWithSingleChecksGetsItsShareOfAnOverloadedGateway` had been deleted with the pacer's flows.

**Cause.** The event loop had one queue of input. A connection with one check got one turn for each 16 KiB of every other connection, and one principal's 200 connections got 200 times the turns of another's one.

**Fix.** A connection whose last turn read 16 KiB waits in a second queue, in which the principals alternate. After a turn from there, one small turn may pass for each KiB that the connection had read.

**Test.** The deleted test, on the event loop's queue. Its single checks must get at least the streams' share, where it formerly required an equal one.

**Measurements.** A gateway with one core was flooded with messages of 512 checks, while another connection sent one check at a time. These are single runs on a busy 32-vCPU machine.

| Flooding connections | The single check's median before | After |
|---|---|---|
| 20 | 30 ms | 22 ms |
| 200 | 508 ms | 21 ms |

**Cost.** One more lock of the event loop for a turn of 16 KiB that empties its socket.
