# Restoring 40 GB of 400 GB

## Problem

The target is to hold 400 GB of varied, compressible documents, and to restore 40 GB of them in 120 s under the standard load, with a check p99 of at most twice the normal.
The first release [took 152 s](separate-machines.md#the-full-data-set) for incompressible documents, and never finished with varied ones.

The machines are those of that entry, with their clocks stepped to within about 2 ms. Their number follows from their 24 GiB disks. Latencies are in milliseconds.

```sh
tessaly bench load  $WORKER --dataset varied --tokens 30000000 --preload-document-bytes 11300    # six workers: 360 GB
tessaly bench check $WORKER --duration 30s      # the normal, and then again until the restore has ended
tessaly bench restore --config client.toml --vault-config vault-client.toml --dataset varied --tokens 15000 --rate 1000 --write-rate 0 \
    --bytes 40000000000B --overwrite-document-bytes 100
```

To save machine time, `bench restore` had three changes that are not committed: it waits for the other workers before its load, has 32 batches in flight, and compares 1,536 records at once.

## A fourteenth of the size

Three stores and three vault nodes of 2 vCPUs, and a fourteenth of the data and the rates, give each store its full share. The restore took 48 s, with no mismatch and a vault lag p99 of 0.93 s.
But check p99 rose from 25 to 70 (bare round trip: 13 and 11), and a third of the leases were missing. The stores applied 35 MB/s by the pacer's count, which is the *minimum* rate of 32 MiB/s: it alone
saturated two vCPUs. The default minimum is now 8 MiB/s per core, from 16 to 32, and that of imports follows likewise. That should take about 95 s here, if the pacer stays at the minimum.

## The full size

One run at `730fed6`, with that change, 84 shards and the default configuration: 42 stores and 36 vault nodes of 2 vCPUs, and 7 gateways of 8, each of whose machines also ran a generator.
Loading 3.7 million accounts, 33.4 million tokens and 400 GB took 9 minutes. Afterwards a store's disk held 13 to 16 GiB and a vault node's 14 to 15; a gateway process had 2.6 GiB.

| | Normal, 30 s | During the restore |
|---|---|---|
| Restore | | **75.7 s**, of which the plan 4.2; 15.6 GB compressed |
| Comparison of 1.7 million accounts and 3.4 million tokens, byte for byte | | **No mismatch** |
| Check p50 / p99, all six workers | 14 / 203 | 8.1 / 272 |
| Bare round trip p50 / p99 | 7.1 / 67 | 3.2 / 40 |
| Check p99 of each worker | 86; 15; 518; 141; 32; 54 | 59; 44; 459; 256; 67; 51 |
| Its bare round trip p99 | 18; 9; 114; 102; 22; 34 | 6; 8; 66; 64; 16; 9 |
| Failed checks, all of the third worker | 8,213 | 13,888 |
| Revocation p50 / p99 | 37 / 248 | 66 / 393 |
| Failed writes, wrong answers | 0, 0 | 0, 0 |
| The median gateway's leases | 100% | 95% |
| The median store: busy, stolen | 70%, 4% | 74%, 9% |
| Vault lag p50 / p99, seconds | 0.61 / 1.9 | 2.8 / **23** |

**The time is met. The latency is not shown.** The ratio over all workers is 1.3, but its normal is no good one. One gateway's machine lost up to 40% of its time to its host, that gateway was on probation throughout, and
both the third and the fourth worker used that machine. The normal also began 30 s after the load, among its compactions. On the quietest pair the p99 tripled, from 15 to 44, with an unchanged bare round trip. The likely cause is that of the
small run: a twentieth of the leases still lapsed, and eleven stores reported that their state database was over 2 s behind. The restore also ran a quarter faster than its minimum rate.

**The vault's lag misses its 1 s**, where the first release had a p99 of 0.67 s at the standard load and of 4 to 5 s in a restore. The figure is that of the slowest shard of any copy, and stayed within the promised 30 s. The cause is not isolated:

- The first guess was a copy that reads from a lagging store. But a copy leaves a replica that is 1.5 s behind.
- The twelve vault nodes that sent the restore were up to 84% busy, one of them with 20% of steal time, against 16 to 52% for the others. Their pacer tolerates 3 s of lag, and reaches its longest delay only at 23 s, which is the measured p99.
  A steeper pacer is the next thing to try.
- The small run, whose vault nodes were at most 47% busy, had no such lag.
