# One large region on separate machines

## Questions

The check path, the commit offers and the placement of six voters were built and measured on one machine of 32 cores. That machine cannot answer the following.
The previous release needed about 31 server cores for the first load, the generators need as many again, and a killed process loses no unsynced write.

1. At 1 million batched checks/s and 25,000 writes/s on 9 gateways, 6 stores and 3 vault nodes, is a check within two bare round trips plus 1 ms at p50, and within 1.25 times them at p99,
   on 16 gateway and store cores? Is anything worse than e4225d2 on the same machines?
2. Does three times that load fail no request, at no more than twice the p99?
3. Does `vault events --follow` keep up with 25,000 writes/s?
4. With six voters and that load, is every answer right and every acknowledged write kept when a zone loses power, then a further machine, and then all of them?
   Does everything serve again within 60 s of a restart under three times the load?
5. With 30 gateways, 12 stores and 100,000 mostly idle connections, does the p99 stay within 1.25 times that of the first question? Can those connections all reconnect within 10 s?

The first four need the 18 servers and one generator for each gateway. The 27 further servers of the fifth are added only for its runs.

## Answers

| Question | Answer |
|---|---|
| 1 | **Missed.** The p50 was 2.9 to 5.8 ms above two round trips, the best p99 was 1.6 times theirs, and the servers used 27 to 29 cores against e4225d2's 32 to 34. The latencies of the two versions cannot be ranked from these runs. |
| 2 | **Missed.** One of three runs failed nothing, at a p99 of 243 ms. All three of e4225d2 failed requests. |
| 3 | Yes. The events were 0.6 to 0.7 s old. |
| 4 | No answer was wrong and no checked write was lost. After a restart under three times the load, the earlier rate returned in 23 s with 4 million tokens, and in 46 s with 14 million. **100 million would take over 60 s.** |
| 5 | **Missed.** The p99 was 1 s or more. All connections succeeded, eight ninths of them within 5.7 s and **the rest within 12.3 s**. |

## Method

Commit b777ad75, on virtual machines with AMD EPYC processors. Gateways, stores and the nine generators had 8 vCPUs, and vault nodes 6. A user-space tunnel carries all traffic and uses about one further core of each gateway and store.
No delay was added between zones. Processors differ by up to a factor of two. **The hosts withheld up to 67% of a machine's time** ("steal" below), so these are not the latencies of a real network.

Each pair of runs had a new cluster with 24 shards, the default configuration and 3 million uniform tokens. It had three voters, like e4225d2, unless stated. Writes had no documents. Each generator used one gateway, and did not fail over.
Both versions were measured with this version's generator.

```sh
worker="--config client.toml --state-file dataset.json --worker-index $I --worker-count 9 --endpoint $GATEWAY"
tessaly bench load $worker --tokens 3000000 --accounts 300000
tessaly bench check $worker --rate 1000000 --write-rate 25000 --document-bytes 0 --duration 20s --start-at $T --json
```

During each run, every generator sent 100 TCP messages a second to an echo on its gateway's machine, and every gateway to one on a store's machine in another zone. "Two round trips" is the distribution of the sum of one random sample of each.
Cores are the processes' CPU time, without the tunnel. Latencies are in milliseconds, and a failed check counts as a timeout.

## One and three times the load

The runs are in the order of their clusters. After the first two clusters, the gateway's machine with 64% steal was replaced. No answer was wrong, and vault lag p99 was 0.6 to 0.9 s.

| 1 million checks/s | Check p50 / p99 | Two round trips | Revocation p50 / p99 | Failed checks; writes | Gateway + store cores | Steal: worst gateway; mean store |
|---|---|---|---|---|---|---|
| This version | 10.2 / timeout | 7.3 / 84 | 16 / 391 | 6.0%; 0 | 16.7 + 12.6 | 64%; 9% |
| e4225d2 | 8.6 / timeout | 6.5 / 73 | 20 / 447 | 3.5%; 0 | 21.6 + 12.3 | 62%; 9% |
| This version | 11.2 / 33 | 6.8 / 21 | 19 / 45 | 0; 0 | 16.8 + 12.5 | 18%; 15% |
| e4225d2 | 12.7 / timeout | 9.4 / 80 | 30 / 459 | 1.1%; 0 | 20.7 + 12.3 | 58%; 19% |
| This version | 23.2 / timeout | 17.4 / 100 | 40 / 602 | 4.7%; 1,434 | 15.7 + 11.5 | 66%; 29% |
| e4225d2 | 19.2 / 89 | 12.8 / 57 | 43 / 189 | 0; 0 | 19.6 + 11.9 | 34%; 28% |
| Six voters, 12 million tokens, 15 s | 22.8 / 165 | 13.2 / 53 | 43 / 170 | 0.5%; 0 | 14.6 + 16.1 | 27%; 25% |

| 3 million checks/s | Check p50 / p99 | Two round trips | Revocation p50 / p99 | Failed checks; writes | Gateway + store cores | Steal: worst gateway; mean store |
|---|---|---|---|---|---|---|
| This version | 16.9 / timeout | 8.7 / 78 | 22 / 2,228 | 12%; 10% | 27.3 + 17.1 | 64%; 8% |
| e4225d2 | 18.4 / timeout | 9.6 / 66 | 32 / 2,032 | 13%; 8% | 32.1 + 16.8 | 64%; 8% |
| This version | 18.0 / timeout | 9.0 / 53 | 29 / 586 | 3.5%; 356 | 27.7 + 16.7 | 42%; 14% |
| e4225d2 | 64.8 / timeout | 18.3 / 104 | 57 / 1,933 | 18%; 6% | 29.2 + 15.3 | 66%; 15% |
| This version | 31.7 / 243 | 12.6 / 62 | 53 / 234 | 0; 0 | 27.8 + 16.8 | 20%; 23% |
| e4225d2 | 32.4 / timeout | 15.8 / 75 | 67 / 457 | 4.0%; 157 | 31.4 + 17.1 | 40%; 21% |
| Six voters, 12 million tokens, 15 s | 43.8 / timeout | 15.7 / 69 | 137 / 2,212 | 2.8%; 14% | 25.6 + 24.2 | 27%; 17% |
| The same, with `--failover` and a profiler | 108 / 1,450 | 20.7 / 119 | 74 / 389 | 0.01%; 0 | 30.1 + 24.3 | 49%; 16% |

- **Failures follow steal.** With three voters, every run with a gateway at 40% or more failed requests, in either version, and no other run did. A starved gateway harmed its own callers: in the first run, seven of the nine generators had a p99 of 10 to 40 ms.
- **The quietest pair of generator and gateway** had 5.8 / 10 ms in the first run, beside round trips of 1.3 / 3 and 2.1 / 8. e4225d2 had 5.7 / 11 there. At three times the load they had 8.3 / 15 and 9.3 / 18.
- **Checks are cheaper and writes dearer.** At 1 million checks/s, a check cost the servers 10.6 to 11.9 µs against 18.2 to 21.3. A write cost gateways and stores 650 to 750 µs against 510 to 590. So the writes take about 17 of the 29 cores, and
  the goal of 16 cannot be reached on the check path alone. At three times the load, larger batches lower these to 5.5 to 5.9 µs and about 370 µs, in the last two runs.
- **Memory.** The largest store had 1.2 to 1.4 GiB against 0.7 to 0.9. The cause was not examined. Gateways had 0.6 to 0.7 GiB against 0.5 to 0.7.
- **Six voters** cost the stores about a third more CPU at the lower load and 45% more at the higher. Those runs began soon after their preload, had four times the tokens and a vault lag p99 of 0.8 to 1.5 s, so they are no clean comparison.

## Following the events

A generator's machine ran `tessaly vault events --follow` during a further run on the first cluster. It printed 22,800 to 29,900 lines per interval of about a second, and the last line of each was 0.56 to 0.73 s old. The busiest vault node used 1.3 cores instead of 0.8.
The load's figures were those of the run before: 10.2 ms at p50, and 5.7% failed checks. The lines were counted, and not compared with the writes.

## Power losses

These clusters had six voters. A power loss kills the processes and drops their unsynced writes, and the runtime directory was cleared before each start. No operator command was used.

The generator checked every answer. Afterwards a program that is not committed checked every token of the generators' models: each generation of each position, and each further token whose issuance was acknowledged. A write without an acknowledgement may have either outcome.
That program does not see document updates, accounts without tokens, or overwritten account changes. `tessaly verify --config` ran beside each load and covers every kind of write, on its own accounts.

| Run | Tokens checked afterwards; revoked ones | Wrong, during or after | `verify`: operations, result |
|---|---|---|---|
| A zone, a store, then everything, at 1 million checks/s | 3,980,721; 582,295 | 0 | 258,738, passed |
| Everything, at 3 million checks/s, on the same data | 5,758,640; 1,690,465 | 0 | 110,285, passed |
| SIGKILL for everything, at 3 million checks/s, with 14 million tokens | 15,092,436; 2,223,356 | 0 | 152,419, passed |

`minority_refusal` and `availability` were not exercised. No node logged a panic.

**A zone, then a store.** The callers failed over. The zone's six machines were cut off and lost power, and 10 s later a store of another zone lost power. No request failed in the 24 s after the first fault. Check p99 per second was 237 ms in that fault's second
and then 45 to 126 ms, and the longest write took 494 ms. The seconds before the fault were worse, with a p99 of up to 1.7 s; that is unexplained, and steal was not recorded in these runs.

**Everything.** Times are seconds after the processes' start.

| Load, tokens | First answers | Recovered |
|---|---|---|
| 1 million checks/s, 4 million | 4 | No failed check from 10, and no failed write from 12 |
| 3 million checks/s with `--failover`, 4 million | 9 | 2.1 million checks/s at 23, and then 2.0 to 2.5 million. It had answered 1.6 to 2.3 million before the fault. |
| 3 million checks/s without, 14 million | 7 | The four gateways whose logs were read had every shard at 26 to 27. 90% of the writes succeeded at 42, and of the checks at 46. It had answered 86 to 96% before the fault. |

So the cluster serves again within 60 s at these sizes, but it did not carry three times the load without failures before the fault either. In the last run the gateways loaded from second 8 to 27. If that is linear, 100 million tokens take 2 to 3 minutes.
Checkpoints do not help, because only an orderly stop writes them.

With `--failover` at three times the load, the generators fell behind: two of them sent 2 s late in the median. A later profile of such generators has 16% of their CPU in the client's scan for overdue checks and its resends.
Whether the client or the hosts caused the delay is not isolated. A run with e4225d2's client did not start, because of a repeated flag in the script, and was not tried again.

## Thirty gateways and twelve stores

Each generator used the ten gateways of its zone. The idle connections were those of 18 further `bench check --protocol fleet` processes, with 5,560 connections and 500 checks/s each. For the reconnection, `loadgen.Storm` opened 100,080
connections with client certificates over 5 s, each with a full handshake and one check. It closed them after 12 s and did the same again. Each row is one run of 24 s, and no answer was wrong.

| Beside 1 million checks/s | Check p50 / p99 | Two round trips | Revocation p50 / p99 | Failed checks; writes | Gateway + store cores | Mean steal: generators; gateways; stores |
|---|---|---|---|---|---|---|
| Nothing | 48 / timeout | 30 / 143 | 87 / 725 | 1.2%; 0 | 38.9 + 20.2 | 41%; 22%; 29% |
| 100,080 mostly idle connections | 39 / 1,040 | 24 / 124 | 69 / 754 | 0.5%; 0 | 41.1 + 21.3 | 34%; 20%; 25% |
| Their reconnection, twice | 39 / timeout | 26 / 702 | 75 / 1,122 | 1.8%; 876 | 50.4 + 20.8 | 25%; 17%; 29% |

- The bare round trips were up to four times those of the small cluster's best run, so the latencies say little about the product. The p50 was 1.5 to 1.6 times the two round trips, against 1.3 to 1.6 in the small cluster.
- **The cost does grow with the nodes:** the same load took 59 cores instead of 29. A gateway used 1.3 cores for 33,000 checks/s, where it had used 1.9 for 111,000. Every gateway follows every write and probes every store.
- The idle connections added about 3 cores with their 9,000 checks/s, and 0.1 GiB to a gateway. None of their 253,638 checks failed.
- No reconnection failed. Eight generators finished in 5.0 to 5.7 s. The ninth, with 63% steal and a bare round trip p99 of 2 s, took 12.3 and 11.9 s.

## Wrong guesses

- **That the first run's failures were a regression.** e4225d2 failed at the same gateway two minutes later.
- **That replacing the one slow machine would give quiet runs.** Steal moved between machines and grew. It fell to 0 to 6% on the generators' machines while they sent nothing, but stayed at 50% on one store's.
  So it probably came in part from this cluster's own machines sharing hosts. Ranking the latencies needs dedicated hosts; more runs on these would not have done it.
- **That callers with failover would be the gentler load.** They hid the starved gateways, but at three times the load their median was 108 ms instead of 44.

A rehearsal with ten processes and three generators on one core of a busy machine failed most checks for 2 s, with "cannot prove that its state is current". It was not examined. `bench load` had earlier timed out on three cores; it did not in any of these nine clusters.
