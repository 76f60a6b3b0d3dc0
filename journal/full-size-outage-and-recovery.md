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
