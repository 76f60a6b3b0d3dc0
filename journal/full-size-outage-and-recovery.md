# The vault's outage and a forced recovery at full size

**Question.** 61c3ceb4 lost all of a ten-minute vault outage on 30 machines, and took 17 minutes for a forced recovery of 20 GB. Both fixes were
tested on one machine with small disks. Do they hold with 30 million tokens, the standard load, and stores that have their own disks and links?

## The outage and the recovery

One run at 9fa46973, with 24 shards, six voters and the default settings. Each zone had two gateways of 8 cores, three stores of 6, four vault nodes of 2 and a generator of 8.
Each machine had 24 GiB of free disk, and a tunnel as its network. The generators did not fail over.

```sh
tessaly bench load $worker --dataset varied            # 2 million accounts and 30 million tokens: 116 s
tessaly bench check $worker --duration 760s --time-series
```

| The vault is cut off for 600 s | 61c3ceb4 | Now |
|---|---|---|
| History that cannot be restored | All ten minutes | None: no copy had a gap 106 s after the return |
| Refused writes | 21,000 | 0 of 4.6 million |
| Wrong answers | 0 | 0 |
| A store's disk after 500 s | | 5.6 GiB of saved entries, and 8.7 GiB free |

104,000 of 137 million checks failed. 102,000 of them were one generator's, within 25 s, and named the gateway that lost the most time to its host: 0.8 cores on average.
That gateway logged nothing, and the other generators failed no check then. So the host is the likely cause, but its steal time was not sampled by the second.

| Two zones' stores are lost, under the same load | 61c3ceb4, 20 GB per copy | Now, 18 GiB per copy |
|---|---|---|
| Half of the shards serve, from `recovery force` | 306 s | 47 s |
| The last one serves | 1,014 s | 70 s |
| `recovery accept` | | 1 s |
| Requests failed for | | 94 s from the loss, which includes 15 s until the command |
| Wrong answers | 0 | 0 |

The three surviving stores were the source of eight shards each, and their memory grew from 2.5 to at most 3.7 GiB. The earlier run had other machines: 18 stores of 4 cores.

## 400 GB

**Question.** This design has never held the target of 400 GB. Does it restore 40 GB in 120 s with a complete comparison, lose a zone and replace a store at that size?
The disks decide the machines' number: six voters need about 700 GB.

One run at e277a6d3, with 72 shards, six voters and the default settings. Each zone had two gateways of 8 cores, 18 stores of 3, 12 vault nodes of 2 and a generator of 8, which failed over.
A further machine of 8 cores ran the restore's benchmark, unchanged.

```sh
tessaly bench load $worker --dataset varied --preload-document-bytes 11300
tessaly bench restore --config client.toml --vault-config vault-client.toml --dataset varied --accounts 1000 --tokens 15000 \
    --rate 1000 --write-rate 0 --bytes 40000000000B --overwrite-document-bytes 100
```

The load stopped after 82%, because one operator had used over half of the vault's space, which its [quota](../docs/limits.md#vault-space) refuses. Other operators loaded the rest.
The cluster then had 33 million tokens. By the records' number and mean size that is about 390 GB before the standard load's own writes. A store had about 19 GiB of state, and 2 to 4 GiB free.

| Under the standard load | Result |
|---|---|
| The restore of 40 GB, 15.7 GB compressed | **159 s, against a target of 120 s.** The plan took 8.5 s. |
| The comparison of 1.7 million accounts and 3.4 million tokens | Complete after 14 minutes, with no mismatch |
| Requests meanwhile | None failed, and no answer was wrong. Check p99 was 43 to 56 ms, and revocation p99 74 to 102 ms. One generator's run ended 30 s before the restore. |
| The vault's lag p99 meanwhile | **34 s, against a promise of 30 s.** |
| A zone is killed for 45 s | No request failed. The longest write took 0.85 s. The cluster was healthy 52 s after the restart. |
| A store returns with an empty disk | It voted again after 275 s, at `raft.snapshot_rate`. No request failed during the first 180 s, when the load ended. |

**The restore's time is a long tail.** Two thirds of the vault nodes had finished 45 to 65 s after the approval, and the others after 138 to 151 s. Their logs show the slow shards on one set of six stores. One of those, a
follower, had lost about a quarter of its CPU time to its host, and its name made it the first source of its zone's vault copy. The steps were refused while a copy was over 5 s behind. That a copy
[kept a slow source](bug-vault-kept-a-slow-source.md) was then reproduced on one machine and fixed. It is the inferred cause here, and this run was not repeated with the fix.

## 400 GB again

**Question.** Was the slow source the cause of the restore's long tail and of the vault's lag? Only the same machines can show that.

One run at 8c0d2d20, with the same layout and commands on other machines. Each generator loaded as an operator of its own, so no quota refused it, and the load took 422 s.
The cluster had 33.9 million tokens. The generators did not fail over, and ran for 200 s, from before the restore until two minutes after it.

| Under the standard load | First run | This run |
|---|---|---|
| The restore of 40 GB, 15.6 GB compressed | 159 s | **67 s**, of which the plan took 5.9 s |
| The complete comparison | No mismatch | No mismatch, after about 13 minutes |
| Failed requests and wrong answers | 0 | 0 |
| Check p99, by generator | 43 to 56 ms | 75 to 82 ms |
| Revocation p99, by generator | 74 to 102 ms | 87 to 93 ms |
| The vault's lag p99, by the restore's benchmark | 34 s | 6.6 s, and 8.5 s at most |

67 s is what the fast two thirds of the first run took. Steal time was not sampled, so this run does not show whether any source was slow. It shows that the target is met without a
long tail, and not that the fix removed the first run's.
