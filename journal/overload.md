# Overload

All figures are from a three-node local cluster with three shards, no vault and 12 KB documents, confined with `GOMAXPROCS`,
over 6 s. Other processes kept the 32-core machine at a load average of 30 to 140, which varied the peak by a factor of two
between runs. Up to twelve idle clusters that the benchmark script had failed to stop were part of that load. Only large
differences mean anything.

## The problem

With one CPU per node, `bench write` peaked at 2,179 writes/s. Offered 6,500, it completed 206 per second, the revocation
median was 10 s, and 9,335 of about 12,000 checks failed. Admission had priorities, but its limits were on memory: 256 MiB
admits about 9,000 such writes. Go runs goroutines in arrival order, so lease renewals and Raft heartbeats waited behind
them. Leases lapsed, leaders changed, and the client's retries kept it that way.

## Options

| Option | Result |
|---|---|
| A fixed, lower limit | Not built. An election parks a second's worth of writes without using any CPU, so a limit that is low enough for overload refuses writes in every failover. |
| A limit that follows request latency | Not built, for the same reason. |
| A limit that follows the scheduling delay | Chosen. A goroutine yields every 20 ms and measures how long it waits. |

Requests beyond the limit wait in a queue, where they cost no CPU. Refusing them at once would fail closed-loop callers,
such as an import, that are merely faster than the cluster. A request is refused on arrival once the oldest has waited
500 ms. Revocations and checks bypass the limit.

The first version started without a limit and lowered it by a fifth per sample. It lost leases at the onset (745 failed
checks). With growth capped at four times the use and a decrease in proportion to the delay, the same run failed none.

Refusing a write still costs its decryption and decoding, and the Go client repeated a refused write about 50 times in
10 s. It now retries 200 refusals per second, and fails the rest. It also sends revocations on their own connection. The
gains of these two were not measured separately.

## The lowest limit

A write holds its slot while it waits for the quorum, and large batches are what make the store efficient, so a low limit
costs peak throughput. A high one lengthens the run queue.

One CPU per node. One client sent 5,000 issues per second (5,700 for the limit of 32), and sequential revocations beside
them, with a 2 s timeout. The peak without the limiter was 1,900 to 3,100.

| Lowest limit per CPU | Writes/s | Refused/s | Timed out/s | Revocation median | Failed revocations |
|---|---|---|---|---|---|
| no limiter | 351, 350 | 0, 0 | 3,059, 2,668 | 2,014, 682 ms | 2 of 4, 0 of 6 |
| 16 (target delay 5 ms) | 1,076, 1,090 | 3,368, 3,405 | 33, 26 | 119, 113 ms | none |
| 32 | 1,681, 2,092, 1,348 | 3,460, 3,190, 3,763 | 22, 21, 29 | 174, 156, 198 ms | none |
| 64 | 897, 1,693 | 1,002, 2,811 | 1,714, 25 | 274, 217 ms | none |

Closed-loop peak in writes/s, alternating with a build without the limiter:

| Lowest limit per CPU | CPUs per node | With | Without |
|---|---|---|---|
| 16 (target delay 5 ms) | 2 | 3,808, 3,741, 2,764 | 3,718, 5,609, 4,793 |
| 32 | 1 | 1,453, 1,780 | 2,547, 3,076 |
| 64 | 2 | 4,753, 4,562, 3,760 | 3,876, 5,759, 3,375 |

64 was chosen because it alone cost no visible peak throughput, and failed no revocation. It is the worst of the three
under overload, and should be measured again on quiet machines.

## Not solved

The standard mix is 30% revocations, so at three times the peak they alone nearly reach it, and nothing sheds them before
their 128 MiB budget. With two CPUs per node:

| Load average | Offered / peak | Build | Writes/s | Revocation p99 | Failed checks | Peak memory |
|---|---|---|---|---|---|---|
| 32 | 15,000 / 7,200 | no limiter | 473 | 11.7 s | 8,421 | 1,015 MiB |
| 32 | 15,000 / 7,200 | lowest limit 16 | 6,301 | 0.33 s | 0 | 508 MiB |
| 90 to 105 | 13,000 / 4,200 | lowest limit 64, four runs | 440 to 1,461 | 4.8 to 9.4 s | 0 to 17 | 646 MiB |
| 130 to 140 | 13,000 or 21,000 / about 4,000 | lowest limit 64 or 16 | 0 | 7.5, 8.4 s | 210, 0 | 436 MiB |

In the last two rows the load generator was starved too, with up to 1.5 s of scheduling lag where that was recorded, so they do not show how much of
the delay is the cluster's. A lower rate right afterwards was served without failures in all but one run, at a load average of 130. A store without a
gateway has only its queue limits, and a flood of checks was not tested.

## Large batches

A batch of 10,000 operations was one entry, and held its shard's leader while revocations waited. It is now cut into
entries of 256. The store does this, not the gateway: a part is queued as soon as the one before it is in the log, which
keeps their order without a round trip per part. Each part has its own request row, so a retry resumes correctly.

Sequential revocations beside 15 batches of 10,000 creations on one shard, three alternating runs:

| | Revocation p95 | Slowest | Time per batch |
|---|---|---|---|
| One entry | 50, 50, 48 ms | 67, 61, 63 ms | 85, 81, 81 ms |
| Parts of 256 | 16, 21, 18 ms | 35, 35, 62 ms | 78, 83, 73 ms |

Parts are cut by count and not by size, because a retry must split the same way after a change of the compressor. So 256
large documents are still one entry of up to 8 MiB.
