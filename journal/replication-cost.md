# The cost of replication

## Problem

At 6,000 writes/s a write cost 1,500 to 1,900 µs of CPU on all replicas, against 430 to 570 µs at the peak rate. The difference is
fixed cost per message and per fsync. Each Raft message passed through five goroutines: the proposer, the link, gRPC's writer,
gRPC's reader and the stream's handler. Each committed batch woke one goroutine per group.

All figures are from 32-vCPU AMD EPYC virtual machines with ext4 on a virtio disk.

## Roofline

The stores propose in rounds. A trace of one server at the standard load showed 573 rounds per second, so a round has 3.5
writes. A round needs two appends, two acknowledgements and a frame at each follower.

| Part | Unit cost | Per round | Per write |
|---|---|---|---|
| Messages | 18 µs for the `write`, 50 µs to wake the receiver ([measured earlier](check-latency.md)) | 4: 270 µs | 78 µs |
| Frames | 133 µs for one durable direct write ([measured](raft-log.md#direct-writes)) | 2: 270 µs | 76 µs |
| Bytes | About 2 KB, encrypted and decrypted twice, checksummed three times, copied about 15 times (estimated) | | 7 µs |
| Limit | | | 160 µs |
| Measured in `multiraft` and `raftlog`, system calls included, state machines excluded | | | 215 µs |
| The Go scheduler, for all packages together | | | 160 µs |

The measured rows are from one 6 s profile of one server of `tessaly bench write --check-rate 0`, on a machine whose disk was
busy. Replication is thus between 1.3 and 2.3 times its limit, depending on its share of the scheduler. The limit is inversely
proportional to the writes per round: 100 µs for a whole write is out of reach at this rate unless rounds are several
milliseconds apart.

In latency, the limit is one round trip (2 ms), one frame (0.2 ms) and four wake-ups (0.2 ms). That part of a write was not
measured by itself. A whole revocation, which has up to three round trips, takes 8.5 to 8.8 ms at the median.

`BenchmarkReplication` runs replication alone, with four proposals per round: 1.6 to 2.0 ms of CPU and 850 allocations per round.
That is three times the limit, and the profile is flat: 24% in the durable write, 16% in the scheduler, 9% in socket calls, 7%
in allocation. With no zone delay and nothing else to do, its threads probably sleep between any two steps.

## What changed

- **Direct streams** instead of HTTP/2 ([transport](node-transport.md#direct-streams)).
- **Staged output.** Stepping Raft only queues. The same goroutine then sends one batch per peer without blocking, starts one
  frame and wakes one apply worker. The first idea was a host-wide cork for the duration of a round; it was dropped on paper
  because a slow evaluation would hold back heartbeats.
- **Shared apply workers** instead of a goroutine per group. Applying on the receiving goroutine would save the last wake-up,
  but `Apply` may block, and that goroutine also handles heartbeats.
- **The leader's frame waits** for one that the store writes as a follower, since it is not needed before an acknowledgement.
- **Direct writes into prewritten segments** ([log](raft-log.md#direct-writes)).
- **Repeated acknowledgements**, which answer commit notices, are sent once per tick. Batches reuse their memory.

## Each change by itself

`tessaly bench write --check-rate 0 --no-vault --tokens 100000 --accounts 10000 --warm-up 3s --duration 4s` at the parent of the commit
"Try sending to one of two followers only every 4 ms", with one change undone or added. Three alternating runs on an otherwise
idle machine, whose vCPUs waited 74, 25 and 8 s for the host during the three passes.

| Variant | CPU per write, µs | Revocation p50, ms | p99, ms |
|---|---|---|---|
| All changes | 978, 935, 938 | 8.8, 8.5, 8.5 | 14.0, 11.5, 11.3 |
| Raft on HTTP/2, sent by the links' goroutines | 1,026, 1,031, 1,000 | 8.7, 8.8, 8.6 | 12.9, 11.3, 11.2 |
| The leader starts its own frame | 1,004, 1,015, 970 | 8.8, 8.8, 8.6 | 11.4, 11.8, 11.5 |
| Page cache and `fdatasync`, no zero filling | 952, 982, 976 | 8.9, 9.0, 8.8 | 14.2, 12.1, 11.6 |
| Added: one follower gets appends only every 4 ms | 967, 962, 952 | 9.0, 8.8, 8.8 | 12.2, 11.6, 11.6 |

By the medians, direct streams save 88 µs per write and the shared frame 66 µs; the ranges of the latter overlap. Direct writes
save 0.3 ms of latency and about 40 µs, which is within the noise. These short runs fill every segment and recycle none. Staged
output and the apply workers were not measured by themselves.

## What did not help

- **A spare follower.** A leader needs one of two followers, so the other could receive a third of the messages. The estimate was
  a gain of 65 µs; none was measured. Two likely reasons: the leader's frame has fewer to share, and a timer sends the batches. The commit named
  above has the code.
- **Linux AIO** for the log, so that no thread blocks: 119 and 154 µs per write against 136 and 131 µs, and a higher latency.

## What remains

About 60% of replication's allocations are inside etcd raft 3.7, whose messages have a pointer per field; a proposal costs 210
allocations and 11 KB on three replicas. The runtime's monitor thread still wakes 5,000 times per second and takes 4% of a server's CPU.
