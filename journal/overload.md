# Overload

The figures before "Every kind of request at once" are from a three-node local cluster with three shards, no vault and 12 KB documents, confined with `GOMAXPROCS`,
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

## What the first version left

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

## Every kind of request at once

`tessaly bench check --rate 540000 --write-rate 18000 --gateway-cores 2` is three times the standard load on two cores per
node, with the vault. It collapsed: no check was answered in time. Four causes showed one after the other.

1. **Checks formed a standing queue.** A gateway answers a stream in order, so once 2 s of checks were queued, each timed
   out just before its turn while the gateway worked at full speed. Refusing in the gateway was rejected on paper: the queue
   is in the client and in the flow-control windows, and a refused check must still be read and decoded. The client now
   limits its unanswered checks to half a second of answers. It does so only after 300 ms in which answers came but none
   was prompt, so that the backlog of an election refuses nothing.
2. **Revocations were outside the limit.** They filled the run queue themselves, and took nothing away from other writes.
   They now count toward the same limit, may exceed it by three times the lowest limit, and wait first in line.
3. **Receiving writes took over half of a node's CPU** in a profile, although most were refused: each is 12 KB to decode. The run
   queue then delayed Raft's messages by more than the election timeout, and one node logged 21 changes of leadership for
   one group. The client now keeps its writes in flight near the number that is accepted. And a Raft tick counts
   toward a timeout only if a yielding goroutine has run since the last one. Slowing every tick was rejected: a leader
   that alone is busy would stop its heartbeats.
4. **Write streams moved the queue into the client.** Once single writes shared a stream, the gateway read only what it
   could serve and refused nothing, and the rest waited in the client until they timed out. The new flood test hung on
   this. A write that has waited 500 ms behind a stream that is moving is now refused, which starts the same throttle.

Single runs of 6 or 7 s with 150,000 or 300,000 tokens, on a shared machine at a load average of 45 to 80 after the first.
The write and check paths became cheaper between the rows, so only the failure columns belong to these changes. The two
halves of step 3 were not measured separately.

| Build | Checks/s | Timed-out checks | Writes/s | Timed-out writes | Revocation p99 | Failed revocations |
|---|---|---|---|---|---|---|
| Before | 0 | not counted | 62 | not counted | 11.7 s | most |
| Steps 1 and 2 | 191,000 | 54,856 | 931 | 23,447 | 2.9 s | 357 of 4,074 |
| Step 3 | 435,000 | 0 | 2,463 | 63 | 0.58 s | 0 of 7,075 |
| Write streams | 292,000 | 411,947 | 477 | 64,467 | 2.8 s | 216 of 2,142 |
| Step 4 | 540,000 | 0 | 5,853 | 241 | 0.23 s | 0 of 13,923 |

Commit b0fad14 on an otherwise idle 32-core virtual machine, with one core per node and 150,000 tokens. Three runs of 4 s each
gave no wrong answer, no timed-out check and no failed revocation, and a node used at most 590 MB.

| Offered per second | Checks/s | Refused checks | Writes/s | Timed-out writes | Revocation p99, ms |
|---|---|---|---|---|---|
| 540,000 checks, 18,000 writes | 540,000, 522,000, 538,000 | 0, 68,910, 5,898 | 3,686, 4,998, 5,448 | 226, 420, 122 | 426, 840, 326 |
| 18,500 writes, 2,000 checks | all | 0 | 9,706, 14,217, 12,790 | 60, 14, 28 | 242, 252, 196 |

The second row is less than twice that machine's peak. On the shared machine the peak was 6,171, and 18,500 gave 2,104 writes/s
with a revocation p99 of 0.55 s and no failed revocation (one run each, the second under more outside load). [Two causes](#why-a-flood-cut-the-throughput)
were found later.

A queue age of 250 ms instead of 500 ms at the gateway was tried and dropped: 1,024 closed-loop writers on one core per
node then failed 18,301 writes in 4 s. With 500 ms they failed none, but in a faster build on a quieter machine.

Floods of checks at one gateway on one core, beside 300 writes/s, one 5 s run each. No check timed out and no write failed.

| Flood | Offered/s | Answered/s | Revocation p99 | Elections |
|---|---|---|---|---|
| Go client | 1,500,000 | 355,000 | 0.71 s | 0 |
| Unary gRPC, 64 connections | 300,000 | 47,000 | 0.20 s | 0 |
| Unary gRPC, 3,000 connections | 150,000 | 14,000 | 1.5 s | 7 |

What remains:

- A gateway does not refuse a single check for lack of CPU, because a refusal costs as much as the answer. Such callers
  are slowed by their connections, and each busy connection lengthened the run queue, as the last row shows, until checks were [paced](#pacing-checks).
- The generator revokes only tokens that it has replaced, so refused issues lower its rate of revocations.
  `TestFloodsFailNoRevocationAndEndByThemselves` therefore has 300 callers that do nothing but revoke.
- Up to 0.8% of the failed writes take over 2 s to fail, since a refused write may wait for a retry and then in the queue again.
- Callers that do not use the Go client must back off themselves, or refusals use up the CPU as in step 3.

## Why a flood cut the throughput

The figures from here to "Large batches" are from a shared 32-vCPU virtual machine at a load average of 6 to 51. Old is `a057b1b`.
No answer was wrong.

```sh
tessaly bench write --no-vault --tokens 100000 --accounts 10000 --warm-up 2s --duration 4s --gateway-cores 1 \
    --rate RATE [--gateways-per-zone 1]
```

The guess was that refusals use up the gateway's CPU. Profiles showed the opposite: the CPUs were partly idle, for two reasons.

**The client starved its own sender.** When a stream's 2 MiB buffer was full, every sent message woke every blocked write. Thousands
then competed for the outbox's mutex and the locks of the channels that they shared, as did the one goroutine that sends. In a collapsed run
this wait took 30% of the generator's CPU, and the gateways were half idle. Blocked writes now wait in order, and a send wakes only those
that fit. Writes that wait at a gateway which is replying also no longer probe it; that took 8%, and was not measured by itself.

**The limiter reacted to single samples.** On one CPU, a flush or another process delays a sample by a whole time slice, and each such
sample cut the limit by a fifth or more. A busy loop on each node's core reproduced "a third" without any flood: the peak fell from
about 6,000 to 2,030 writes/s, although the node was entitled to half of the core. The limit now follows the least of three samples.
One run each, before the client's change:

| Samples, lowest limit | Peak | At 30,000/s | Its revocation p50, ms | Peak with busy loops | At 12,000/s with them |
|---|---|---|---|---|---|
| 1, 64 (old) | 5,704 | 6,402 | 127 | 2,030 | 2,500 |
| 3, 64 (chosen) | 7,058 | 8,375 | 164 | 3,102 | 3,111 |
| 1, 256 | 7,434 | 6,674 | 175 | | |
| 3, 256 | 7,494 | 8,360 | 184 | | |

Alternating runs, old against `da300ba`. No check and no revocation timed out.

| Nodes | Build | Peak | Writes/s in the flood | Revocation p99, ms | Check p99, ms |
|---|---|---|---|---|---|
| Separate gateways, 60,000/s | Old | 24,993 | 15,671; 13,443; 16,415 | 305, 387, 367 | 80, 114, 132 |
| | New | 22,839 | 25,450; 24,082; 26,982; 27,276 | 130, 163, 146, 137 | 44, 65, 62, 92 |
| Gateway and store, 27,000/s | Old | 6,402 | 6,017; 5,867; 6,424 | 226, 194, 210 | 57, 60, 67 |
| | New | 7,496 | 9,900; 9,313; 8,697 | 289, 350, 424 | 70, 93, 116 |

The peaks are single runs. A flood can exceed the closed loop's peak, since it has larger batches and more revocations, which carry no
document. The longer run queue has a price where gateway and store share one saturated core: revocations and checks take about half as long again.

**A failed step.** The changes of the next section came before the ordered wait, and made separate gateways worse. At 40,000/s they gave
11,562 writes/s, and 8,611 with the three samples, against 21,931 (one run each). The likely reason is that a new write could overtake the blocked ones, and its prompt answer ended the throttle.

## One slow shard

Three limits were shared by the writes to all shards, so a slow replica set throttled the others:

| Shared limit | Now |
|---|---|
| A stream ran at most 4,096 writes, and those to the slow shards filled it | A write leaves that count once it is authenticated |
| The gateway's 256 MiB for writes | A shard may hold as much as all shards leave free, so k stalled shards leave 1/(k+1) |
| Any refusal throttled the whole client for 1 s, even that of one shard with a full disk | The error names the shard and starts no throttle. The throttle is per gateway, and a prompt answer to a later write ends it. |

Without the stream's limit, nothing kept a slow shard's queue short. The gateway therefore applies the client's limit on standing queues
of checks to each shard's single writes. Batches are exempt, because they are slow without any queue, and so is [a steady latency below 1 s](review-final-edge.md#a-long-latency-counted-as-a-queue).

Twelve stores in four replica sets, 24 shards, no leases, one gateway and one client. The three stores of one set and a busy loop share one core.
`tessaly bench write --config client.toml --endpoint GATEWAY --state-file dataset.json --check-rate 0 --rate 18000 --warm-up 3s --duration 5s`
offers 13,500 writes/s to the healthy sets. A write counts if it committed within 2 s.

| Build | Writes/s | Writes that took over 2 s | Revocations among them |
|---|---|---|---|
| Old, alternating with the next row | 10,161; 11,393; 8,944 | 4,095; 2,373; 102 | 0, 0, 0 |
| Queue of 750 ms, rate from the intervals with answers | 16,870; 12,825; 15,099 | 3,120; 17,639; 3,740 | 35; 9,968; 0 |
| Old, alternating with the next row | 7,278; 7,852; 6,857 | 35; 75; 16 | 0, 0, 0 |
| Queue of 500 ms, rate across pauses | 16,707; 16,530; 11,129 | 1,327; 102; 28,370 | 0; 0; 25,855 |
| Revocations wait for a reservation; ten runs, not alternating | 16,319 to 17,760 | 20 to 206 in eight; 1,220; 2,511 | 0 in nine; 46 |

A slow shard commits in bursts, so the intervals with answers overestimate its rate, and the queue grew to seconds. An interval now lasts until it has an answer.

In about one run of four, the revocations of all shards collapsed. The old build probably hid this, because it refused most issues, and the generator revokes only what it has replaced.
One shard keeps a principal's rate limit, and the generator's principal is random, so in one run of four that shard is slow. A gateway's reservation
expires after 1 s, and until the next arrived, each revocation made a unary call of its own to that store. They now wait for the one reservation.
This cause was inferred from the code and the frequency; no collapsed run was profiled. None of the next ten runs collapsed.

What remains:

- A principal's revocations wait for the shard with its rate limit about once per second. That is the likely reason why four of those ten
  runs had a revocation median of 129 to 251 ms, and the others 26 to 49 ms.
- Revocations are not limited per shard, and still share their stream's 4,096 slots. If they alone exceed what a replica set can commit, they
  delay that client's revocations on other shards.
- A revocation overtakes only the writes that the leader has not yet proposed. On a saturated store most of the queue is behind that point.
- Each refusal by a shard costs the gateway the document's compression, and the client does not throttle those.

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

## Pacing checks

A flood of checks did not fail a revocation, but delayed it by 0.25 to 1.1 s. Go polls the network only on a processor that has run out of work, or else every 10 ms. While checks
occupy every processor, each of a revocation's messages waits for that, and then behind the goroutines of thousands of connections. Only the poller avoided it, by leaving one processor free.

| Option | Verdict |
|---|---|
| Refuse checks | Not built. A refusal costs as much as an answer. |
| A semaphore of one less than the processors | Not built. It halves the peak of two cores, and a slot must be released before every wait of any handler. |
| `runtime.Gosched` after each batch | Not built. The runtime takes the global queue before it polls. |
| Admit checks in rounds, with a poll between rounds | Chosen: `overload.Pacer`. It needs no release, and wastes no idle processor. |

A round admits an estimated 0.5 ms of work per processor. The next starts when the runtime has delivered a byte that the pacer wrote to a pipe, which proves a poll, or after 2 ms, so that a flood of writes cannot
starve checks. The pacing starts when the limiter's scheduling delay reaches 2 ms, and lasts while checks take an eighth of the processors. Otherwise it costs a check one atomic load.

One gateway with a store on an 8-vCPU machine, saturated by a closed loop beside 300 writes/s. The pacing was switched every 2 s; the ranges are those of six seconds each.

| Callers | Cores | Revocation p99 without, ms | With | Thousand checks/s without | With |
|---|---|---|---|---|---|
| HTTP, 3,333 connections | 2 | 173 to 235 | 30 to 44 | 23 to 28 | 18 to 23 |
| The same | 3 | 106 to 201 | 37 to 52 | 31 to 38 | 27 to 31 |
| Fleet, 3,333 connections | 2 | 114 to 180 | 48 to 71 | 21 to 28 | 22 to 24 |
| The same, in the poller | 3 | 11 to 17 | 8 to 22 | 28 to 32 | 27 to 32 |
| Go client | 1 | 44 to 63 | 18 to 25 | 218 to 318 | 172 to 278 |
| The same | 2 | 15 to 25 | 17 to 24 | 759 to 1,000 | 710 to 1,079 |

The price is up to a fifth of the checks of a saturated gateway. The likely reason is that writes and renewals are served at once, instead of in large batches. An open loop of 1 million
checks/s from the Go client at one core, with the first version, had a revocation p99 of 717, 520 and 1,106 ms without the pacing, and 47, 34 and 90 ms with it, in alternating runs.

Wrong guesses:

- **One estimate for all requests.** An HTTP check costs twice a gRPC one, so its rounds outlasted the timeout, and the queue moved back into the scheduler: 84 to 117 ms.
- **A kernel timer as the proof of a poll, and rounds that repay a large batch's excess.** The processor probably fell asleep before each expiry. One core lost over a third of its checks.
