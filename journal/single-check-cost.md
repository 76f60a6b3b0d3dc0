# The cost of a single check

## Problem

Under the [fleet load](fleet-capacity.md) every request has one check, and the code between the decoded frame and the encoded answer took 16.5 of a
node's 52 to 57 µs. In a large batch the same check takes 1.2 to 1.5 µs. A CPU profile of one node, with 60,000 checks/s, divided it like this:

| Part | µs per check |
|---|---|
| The caller's admin token: parsing, SHA-256, the shard's lock, the look-up, the proof and the record of its use | 3.3 |
| The same for the checked token | 4.8 |
| Decoding, admission, two readings of the boot-time clock, and parking | 3.9 |
| Encoding, queueing and the stream's semaphore | 2.3 |
| Resuming, posting and the rest | 2.2 |

Unless a table says otherwise, figures are from a shared Intel Xeon virtual machine with 32 vCPUs, on which builds ran too.

## Roofline

Almost all of that is cache misses. A chain of dependent loads over 60,000 pages took 422 ns per load on small pages and 215 ns on huge pages, and over 8,000
pages 83 and 27 ns. A check must load its token's entry, the account, the list and the symbols, one after another, which is about 1 µs. Parsing, the proof and
encoding take 1 µs with a warm cache. So the limit is about 2 µs, plus one miss for each object of the connection, which has been idle for 55 ms.

## One check of an admin token for each round

| Option | Verdict |
|---|---|
| Remember the result for some milliseconds | It would accept a revoked token. |
| Remember it until the shard's index changes | The proof would still be needed for each request, and with it the lock. |
| Parse it once for each connection | Kept, but it gained nothing measurable [by itself](fleet-capacity.md#what-each-change-gains-by-itself). |
| **Check it once for the latest arrival that a round covers** | Kept |

`TryAnswer` accepts as the arrival any reading that was taken after the query arrived. The first request after a round passes the round's send time less
a nanosecond, T. If the shard proves that, the round was sent after T and the rows were read later still. Every request that arrived by T was waiting at that instant, and could have made the
same call with the same result. So the entry of the access cache stores T, and those requests only compare their arrival with it.

Three details keep this as strong as before. The barrier only suggests T, and the shard decides whether it is proven. Expiry is decided by a new reading of the clocks, which follows
every covered arrival. No lease is used, since that depends on one caller's send time. Any other outcome than a valid token falls back to the request's own check.
The cache is indexed by the token's ID, so it holds no secret, and HTTP shares it too.

The admin token's share of the profile fell from 3.3 to 0.25 µs, and checks no longer meet at the lock of its shard. The simulation used admin tokens only for writes, so a mutant that covers every
later arrival survived a search of about four minutes. Its admin tokens now send checks too, and that mutant is detected within six seeds.

**Where it ends.** The gain needs several checks with one admin token in a round. In a loop with 24 checks per round and warm caches, two runs:

| Distinct admin tokens | Shared, ns | Each request by itself, ns |
|---|---|---|
| 1 | 74; 74 | 584; 970 |
| 100 | 616; 766 | 823; 1,146 |
| 1,000 | 772; 1,398 | 1,249; 1,201 |
| 4,000 | 2,174; 2,001 | 1,822; 2,137 |
| 50,000 | 2,728; 3,091 | 2,907; 2,738 |

The fleet load has one admin token. With one for each service there is no gain and no measurable loss. From a few thousand on, the 4,096 entries of the access cache displace each other, and each check
allocates a principal, as it did before. A larger cache was not tried, because its worst case of long scopes grows with it.

## The other changes

| Change | Evidence by itself |
|---|---|
| Requests, batches and results are pooled, and a response is valid only during `Respond`. The memory for the look-up is taken after the round, when it is in the processor's cache. | In a profile of 300,000 checks, the gateway's own code allocated about 150 MB before. Now only the growth of the buffers of uses remains. |
| One reading of the clocks serves the shedder and the arrival. | One system call less. |
| A stream has an atomic counter instead of a semaphore, and one wrapper instead of four closures. | The semaphore had 0.6 µs of the profile. |
| A stream has no goroutine. | 1,667 stacks fewer on each node. Stacks were an eighth of the marking. |
| A processor keeps one buffer of uses for 256 checks. Before, the token selected it. | 0.8 µs of the profile before, with the admin token's use, and 0.2 after. See also the [bug](bug-busy-token-filled-its-use-buffer.md). |
| A token is decoded eight characters at a time, and its checksum by the hardware. | `BenchmarkParse`: 419 to 562 ns before, 297 to 368 after. |
| The shards share the texts of scopes. | 4,096 texts instead of 49,000 on varied data. Its time was not measured by itself. |
| `/v1/auth` writes its headers without a map, and skips the router. | Not measured by itself. The router and the map had 2.5 µs of a profile. |
| [Huge pages](garbage-collection.md#huge-pages) | 3 to 4% of a node's CPU |

The first table of shared texts kept every text alive, and the second allocated a pointer for each. The test of the index's memory charge rejected both.

## Result

A quiet AMD EPYC machine with 32 vCPUs, three alternating runs of 2 to 4 s with 200,000 varied tokens. The commit before is "Post tasks and keep a single call without allocations". The one after has everything
above but the routing of `/v1/auth` and its `Cache-Control`. No answer was wrong and no request failed. The vCPUs waited 5 and 10 s for the host in the first pair, and at most 1.4 s in the others.

| Load | Measure | Before | After |
|---|---|---|---|
| Fleet | µs per check | 57.4; 55.5; 52.9 | 53.3; 48.5; 47.0 |
| | p50, ms | 7.4; 5.7; 5.8 | 7.2; 4.7; 4.7 |
| | p99, ms | 60; 23; 29 | 33; 15; 12 |
| | Revocation p99, ms | 29; 17; 18 | 26; 14; 15 |
| HTTP, 60,000/s with 2,000 writes/s | µs per check | 80.2; 79.8; 77.4 | 76.4; 73.4; 72.2 |
| | p99, ms | 5.2; 5.2; 5.3 | 4.9; 4.8; 4.7 |
| Closed loop, two cores per node | Million checks/s | 1.42; 1.56; 1.53 | 1.54; 1.68; 1.71 |

## Large batches and one busy token

A batch was prefetched as a whole, and each token then took its shard's lock again. Now 16 tokens of one shard are prefetched and answered under one hold, which lasts less than a writer spins.
Four goroutines ran the loop of `BenchmarkCheckBatch` on 1 million varied tokens, with the variant switched every 5 ms. Cells are CPU ns per check, in two runs.

| Tokens | Batch | A lock for each token | Shard by shard | And the symbols prefetched |
|---|---|---|---|---|
| Uniform | 32 | 1,482; 2,041 | 1,384; 1,842 | 1,413; 1,820 |
| Uniform | 256 | 1,221; 1,728 | 1,089; 1,560 | 1,145; 1,572 |
| One | 32 | 1,012; 1,039 | 882; 927 | 909; 992 |
| One | 256 | 1,012; 1,048 | 924; 850 | 934; 882 |

So one busy token is cheaper than uniform ones on four cores, also in batches of one: 1.7 against 2.3 to 2.9 µs. More cores were not tried. The load of a symbol had a tenth of the samples, but prefetching it costs as much as it saves.

## What failed

Each check or round drew its variant at random within one run of the fleet load, and the figures are the means of one node, in µs. The three nodes agreed within 0.3.

| Commit | Variant | Before the round | At its end | In the connection's turn |
|---|---|---|---|---|
| "Experiment: prefetch a single check's request and index entry" | As it is | | | 6.62 |
| | Prefetch the request's strings | | | 6.51 |
| | And the token's entry, at the arrival and after the round | 1.2 more | | 6.26 |
| "Experiment: evaluate a round's single checks back to back" | As it is | | 0.94 | 5.94 |
| | Evaluate when the round ends | | 5.20 | 1.97 |

**Wrong guesses.** The first was that the index's first miss dominates. It is a quarter of a microsecond. The second was that the code is cold after each system call, so that 12 checks in a row would
cost what a batch's do. They cost the same as before. What is cold is evidently data: the rows, and the shard's lock, reports and pending changes, which other processors write in every round.

## What is left

This code has about 10 of the fleet's 41 µs on the shared machine, against a limit of about 3. No item in it exceeds 0.6 µs apart from the look-up's 1.9. Even at its limit a check would cost more than 30 µs: the rest
is system calls, TLS, frames and rounds. Of HTTP's 68 µs it has about 15, at a rate at which every cache is cold.

Not tried: a bitmap in front of the map of pending changes (0.4 µs), counters for each processor (0.2 µs), and one table of symbols for all shards, which would change the checkpoint's format.
