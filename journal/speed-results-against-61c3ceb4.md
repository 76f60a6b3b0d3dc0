# Speed results against 61c3ceb4

The release 61c3ceb4 ("old") and main ("new") ran alternately, three times, on AMD EPYC virtual machines with 32 vCPUs that ran nothing else. No run was repeated or left out, and no answer was wrong.
Both were built with `go build -o bin/tessaly ./cmd/tessaly`, which uses cgo, unlike the release archives. The new generator measured both, with `--server-binary`. [Its changes](harness-floor.md) make earlier fleet figures incomparable.

Latencies are in milliseconds, and a failed check counts as 2,007. *Steal* is the seconds that the host withheld from the vCPUs during that load. *Lags* are the p99 of the generator's scheduling, of its reads and of the link proxy,
which the old proxy does not report. *Memory* is the largest node's resident size. *Seconds* are the median and the largest of the seconds' check p99s.

## The fleet, at eec1f1b3

```sh
bench="tessaly bench check --dataset varied --json --time-series --server-binary $BINARY"
$bench --protocol fleet --tokens 1000000 --duration 20s
$bench --protocol fleet --tokens 1000000 --warm-up 4s --duration 20s --fault-at 1s --failover --fault kill-zone
```

Over both loads, the vCPUs waited for their host for 44, 3 and 21 s in the old runs, and for 12, 6 and 3 s in the new ones. The vault's lag p99 was 0.62 to 0.64 s, and no write failed.

| Run | Steal | Check p50/p99/p99.9 | Seconds | Revocation p50/p99 | µs per check/write | Cores | Memory, MB | Lags | Failed |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 24 | 10.11/449/506 | 45; 510 | 11.1/32.0 | 56.2/885 | 15.97 | 1,099 | 26.2/18.1 | 0 |
| Old 2 | 1 | 5.86/34.3/50.2 | 30; 67 | 7.8/18.8 | 56.6/799 | 15.51 | 1,098 | 4.2/2.8 | 0 |
| Old 3 | 17 | 7.87/162/195 | 43; 197 | 9.7/26.9 | 58.3/781 | 15.72 | 1,013 | 91.1/9.9 | 0 |
| New 1 | 6 | 3.46/22.5/61.7 | 8; 70 | 6.0/16.9 | 61.4/416 | 13.99 | 1,781 | 7.7/2.9/0.6 | 0 |
| New 2 | 3 | 3.39/37.4/135 | 7; 140 | 5.8/13.5 | 57.9/479 | 14.04 | 1,768 | 30.1/3.0/0.6 | 0 |
| New 3 | 1 | 3.36/31.4/76.3 | 9; 79 | 5.6/14.3 | 58.2/474 | 13.94 | 1,719 | 24.1/2.9/0.6 | 0 |

With the zone killed, the first three columns cover the 10 s after the fault, and the others all 20 s.

| Run | Check p50/p99 | Revocation p50/p99 | Longest write | Check p50/p99 | Seconds with a p99 above 300 | Cores | Lags | Steal | Failed checks |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 1,794/2,007 | 12.7/94 | 354 | 1,794/2,007 | 20 | 11.75 | 6.5/13.6 | 19 | 570,362 |
| Old 2 | 1,745/2,007 | 11.2/85 | 260 | 1,761/2,007 | 19 | 11.88 | 2.0/4.7 | 1 | 293,019 |
| Old 3 | 1,171/1,786 | 11.1/119 | 239 | 1,262/1,794 | 19 | 11.96 | 12.1/13.9 | 3 | 6,553 |
| New 1 | 32.3/1,204 | 8.9/51 | 185 | 4.80/1,130 | 6 | 11.32 | 26.1/26.9/0.5 | 4 | 0 |
| New 2 | 5.06/1,044 | 7.7/30 | 182 | 3.78/881 | 3 | 11.14 | 21.8/21.3/0.4 | 2 | 0 |
| New 3 | 5.86/1,245 | 7.9/38 | 212 | 3.86/1,073 | 4 | 11.24 | 9.6/28.0/0.4 | 1 | 0 |

The old version never drained its backlog. eec1f1b3 still [deferred handshakes](fleet-failover.md#deferring-handshakes), which was removed afterwards, and this load was not run again.

## The standard load, HTTP and a killed zone, at eec1f1b3

```sh
$bench --tokens 1000000 --duration 20s
$bench --protocol http --rate 60000 --write-rate 2000 --tokens 300000 --warm-up 3s --duration 15s
$bench --tokens 600000 --warm-up 4s --duration 11s --fault-at 1s --failover --fault kill-zone
```

The vCPUs waited for 67, 73 and 2 s in the old runs, and for 28, 47 and 1 s in the new ones, so **the third pair compares best**. No request failed, and the vault's lag p99 was 0.61 to 0.63 s.
A killed zone's latencies are those of the 10 s after the fault.

| Run | Steal | Check p50/p99/p99.9 | Revocation p50/p99 | Write p50/p99/longest | µs per check/write | Cores | Memory, MB | Lags |
|---|---|---|---|---|---|---|---|---|
| Standard old 1 | 23 | 3.73/8.51/14.9 | 5.34/12.16 | 7.97/15.9/45 | 14.6/1,036 | 9.40 | 931 | 0.45 |
| Standard old 2 | 61 | 4.45/9.28/12.9 | 6.50/12.74 | 9.09/16.9/46 | 14.3/1,012 | 9.23 | 911 | 1.00 |
| Standard old 3 | 1 | 3.47/6.24/9.2 | 4.83/7.87 | 7.33/12.6/32 | 14.4/963 | 8.70 | 935 | 0.18 |
| Standard new 1 | 18 | 3.26/6.59/12.7 | 4.83/9.28 | 7.62/14.1/51 | 21.5/643 | 7.96 | 1,062 | 0.37/-/0.51 |
| Standard new 2 | 7 | 3.22/5.79/7.7 | 4.70/8.10 | 7.39/13.2/36 | 22.7/554 | 7.64 | 989 | 0.27/-/0.44 |
| Standard new 3 | 0 | 3.07/5.38/7.9 | 4.42/7.04 | 7.04/12.4/43 | 18.7/565 | 7.20 | 977 | 0.15/-/0.34 |
| HTTP old 1 | 17 | 3.62/5.76/7.4 | 4.86/9.09 | 7.17/12.9/39 | 80.5/1,731 | 8.50 | 763 | 0.65/0.75 |
| HTTP old 2 | 9 | 3.46/4.96/6.5 | 4.48/7.07 | 6.69/11.7/33 | 78.9/1,590 | 8.11 | 779 | 0.47/0.61 |
| HTTP old 3 | 0 | 3.41/4.99/7.8 | 4.35/6.66 | 6.53/11.1/29 | 75.6/1,577 | 7.89 | 780 | 0.44/0.62 |
| HTTP new 1 | 6 | 3.09/4.35/6.1 | 4.35/7.07 | 6.78/12.2/30 | 75.5/1,304 | 7.35 | 1,467 | 0.48/0.58/0.35 |
| HTTP new 2 | 38 | 3.30/5.41/7.7 | 5.02/9.41 | 7.65/14.4/24 | 76.1/1,337 | 7.47 | 1,577 | 0.81/0.84/0.80 |
| HTTP new 3 | 0 | 2.98/4.13/5.8 | 3.98/6.11 | 6.34/11.2/20 | 68.1/1,167 | 6.63 | 1,301 | 0.38/0.48/0.28 |
| Zone killed old 1 | 26 | 3.89/7.33/10.4 | 5.79/12.16 | 7.46/16.3/127 | 12.3/733 | 7.03 | 817 | 0.44 |
| Zone killed old 2 | 1 | 3.78/6.85/13.8 | 5.60/10.88 | 7.20/14.9/98 | 12.2/727 | 6.89 | 782 | 0.19 |
| Zone killed old 3 | 0 | 3.60/6.24/9.5 | 5.18/10.05 | 6.75/13.8/89 | 11.0/704 | 6.63 | 856 | 0.16 |
| Zone killed new 1 | 2 | 3.34/5.50/8.3 | 4.74/7.58 | 6.24/12.5/74 | 11.8/592 | 6.22 | 903 | 0.20/-/0.35 |
| Zone killed new 2 | 1 | 3.25/5.44/8.1 | 4.48/7.52 | 5.92/12.1/67 | 11.6/550 | 5.97 | 940 | 0.17/-/0.31 |
| Zone killed new 3 | 0 | 3.28/6.08/10.1 | 4.70/8.13 | 6.24/12.8/66 | 12.0/584 | 6.02 | 969 | 0.18/-/0.31 |

Over the whole run with the killed zone, the longest write took 135, 109 and 96 ms (old), and 82, 74 and 74 ms (new).

## A restore and the other loads, at c1e7ef60

```sh
$bench --tokens 300000 --warm-up 3s --duration 1s --restore-bytes 1GiB
short="--tokens 200000 --warm-up 2s --duration 4s"
$bench $short --rate 9000 --write-rate 300                          # a twentieth
tessaly bench write --dataset varied $short --check-rate 0          # writes alone
$bench $short --path lease
$bench --tokens 200000 --write-rate 0 --no-vault --gateway-cores 2 --rate 0 --concurrency 24576 --warm-up 2s --duration 3s
$bench --protocol fleet --tokens 100000 --warm-up 3s --duration 20s # the small fleet
$bench --tokens 1000000 --write-rate 0 --warm-up 2s --duration 3s   # checks alone; also with --protocol fleet
$bench --protocol fleet --tokens 100000 --warm-up 2s --duration 11s --fault-at 1s --failover --fault kill-zone
```

The vCPUs waited for 129, 40 and 2 s in the old runs, and for 114, 5 and 3 s in the new ones. No write failed, and no restore had a mismatch.

| Restore | Steal | Seconds | Check p50/p99 | Revocation p50/p99 | The overwrite's revocation p99 | Vault lag p99, s | Proxy's lag p99 | Memory, MB |
|---|---|---|---|---|---|---|---|---|
| Old 1 | 2 | 11.5 | 4.67/16.5 | 32.6/112 | 67 | 0.92 | | 713 |
| Old 2 | 15 | 17.1 | 4.19/17.5 | 70.7/272 | 97 | 1.26 | | 696 |
| Old 3 | 0 | 8.6 | 4.74/14.3 | 16.5/114 | 78 | 0.93 | | 711 |
| New 1 | 33 | 6.6 | 4.26/14.3 | 9.0/58 | 346 | 1.37 | 4.1 | 1,366 |
| New 2 | 0 | 13.9 | 3.49/9.1 | 14.7/43 | 39 | 1.11 | 2.2 | 1,353 |
| New 3 | 0 | 10.0 | 4.54/21.8 | 14.3/75 | 41 | 1.17 | 4.9 | 1,394 |

Cells below list the three runs. Periods of 3 or 4 s contain few collections, so their p99s are uncertain.

| Load | Steal | Check p50/p99 | Revocation p50/p99 | µs per check | µs per write | Cores | Memory, MB | Scheduling lag p99 |
|---|---|---|---|---|---|---|---|---|
| A twentieth, old | 0; 8; 0 | 2.67/3.71; 3.22/6.66; 2.66/3.63 | 4.0/5.1; 6.0/11.1; 4.0/5.3 | 181; 218; 174 | 2,398; 5,277; 2,393 | 2.40; 3.60; 2.33 | 749; 744; 737 | 0.2; 0.7; 0.2 |
| New | 0; 0; 0 | 2.66/3.57; 2.59/3.28; 2.66/3.52 | 3.8/4.9; 3.7/**122**; 3.9/5.3 | 176; 160; 177 | 1,818; 1,796; 1,937 | 2.17; 2.02; 2.23 | 1,142; 1,144; 1,136 | 0.2 |
| Writes alone, old | 0; 2; 0 | | 4.7/7.9; 5.0/9.0; 4.7/8.1 | | 844; 912; 839 | 5.62; 6.13; 5.62 | 699; 720; 695 | |
| New | 0; 0; 0 | | 4.6/8.1; 4.4/7.1; 4.6/8.1 | | 769; 710; 804 | 5.22; 4.79; 5.40 | 1,484; 1,458; 1,383 | |
| Leases, old | 1; 0; 0 | 0.45/3.33; 0.38/2.27; 0.40/2.40 | 7.4/12.4; 6.8/10.3; 6.9/10.5 | 10.5; 10.5; 9.9 | 971; 861; 924 | 8.27; 7.49; 7.85 | 729; 727; 716 | 0.4; 0.2; 0.2 |
| New | 0; 0; 0 | 0.39/2.19; 0.38/2.19; 0.45/**9.22** | 6.8/10.1; 6.8/9.9; 7.8/15.2 | 10.1; 9.2; 11.0 | 795; 805; 945 | 7.11; 7.04; 8.22 | 1,581; 1,471; 1,491 | 0.4; 0.3; 4.9 |
| Peak, old: 1.60; 1.59; 1.54 million/s | 0; 0; 0 | 14.5/29; 14.6/28; 14.9/31 | | 3.23; 3.24; 3.30 | | 5.17; 5.15; 5.08 | 671; 670; 665 | |
| New: 2.11; 2.14; 1.85 million/s | 0; 0; 0 | 11.0/22; 10.8/22; 12.5/25 | | 2.33; 2.29; 2.74 | | 4.90; 4.91; 5.06 | 1,469; 1,479; 1,485 | |
| Small fleet, old | 79; 9; 1 | 7.23/1,044; 4.06/25.9; 4.96/30.7 | 9.6/55; 5.7/19; 6.9/18 | 64.5; 57.7; 51.0 | 477; 527; 885 | 14.97; 14.00; 15.01 | 576; 597; 583 | 81; 1.4; 1.7 |
| New | 59; 2; 1 | 17.9/1,020; 3.20/8.7; 4.19/**113** | 13.1/52; 4.9/10; 7.0/28 | 52.0; 53.1; 52.9 | 727; 512; 662 | 14.39; 13.16; 14.21 | 967; 1,103; 1,092 | 971; 1.0; 101 |
| Checks alone, old | 29; 3; 0 | 3.02/6.59; 2.82/4.51; 2.78/6.50 | | 16.6; 14.6; 14.8 | | 3.00; 2.63; 2.66 | 1,051; 943; 1,027 | 0.1 |
| New | 4; 0; 0 | 2.91/6.30; 2.85/5.15; 3.12/6.56 | | 15.3; 14.3; 15.2 | | 2.75; 2.58; 2.73 | 1,747; 1,825; 1,829 | 0.1; 0.1; 0.2 |
| The fleet's checks alone, old | 15; 0; 0 | 3.89/11.4; 3.52/6.9; 3.63/6.7 | | 56.7; 49.2; 53.5 | | 10.21; 8.85; 9.63 | 903; 947; 865 | 1.9; 0.6; 0.7 |
| New | 6; 0; 0 | 2.98/5.7; 2.96/5.6; 3.15/**69.6** | | 50.3; 50.3; 56.6 | | 9.05; 9.06; 10.20 | 1,822; 1,749; 1,886 | 0.7; 0.7; 62 |
| Small fleet, zone killed, new only | 8; 0; 0 | 3.60/197; 3.44/317; 24.5/676 | 6.9/27; 6.5/25; 8.6/34 | 45.5; 42.6; 49.2 | 315; 460; 338 | 10.44; 10.83; 11.33 | 1,361; 1,354; 1,315 | 6.0; 3.8; 68 |

**Checks failed in the small fleet's first pair**, 13,972 (old) and 20,831 (new), while the host withheld 79 and 59 s. Those that the reports quote found no idle connection within 1 s. No other check failed.
The last row is without the deferral of handshakes, but also has a tenth of the tokens, so it does not show what that removal gained. Its longest writes took 151, 144 and 140 ms.

## Two figures that mislead

**The reported CPU per check is too high, and that per write too low, in the long runs.** The standard load reported 19 to 23 µs per check against the old 14, but checks alone cost 14 to 15 in both versions. A check is priced in the period after the writes stop,
and a store now [compacts when writes pause](write-amplification.md#what-a-load-leaves-behind). That is the probable cause; no profile was taken. With the price of checks alone, the standard load's write cost about 670 to 830 µs instead of the reported 554 to 643.
The fleet's 58 to 61 µs are likewise 50 to 57 for checks alone. The servers' cores need no such division.

**The fleet's p99 is largely the generator's.** In the three main runs, its scheduling lag had a p99 of 8, 30 and 24 ms, beside checks of 23, 37 and 31. In the one run with a lag of 1.0 ms, the check p99 was 8.7, and 4 or 5 in 14 of the 20 seconds.
The cause of that lag was not found. Steal does not explain it: the third new run at c1e7ef60 had almost none, yet lags of 5 to 101 ms in four loads. The old version had a lag above 5 ms without a fault only while the host withheld time, so a part of the new servers is not ruled out.

## What got worse

- **Resident memory** after these runs is 0.4 to 1.0 GB higher per node in most loads, also at a twentieth of the load and without writes. The [growing headroom](garbage-collection.md#a-headroom-that-follows-the-load) allowed 768 MiB of that. It was removed afterwards, and these runs were not repeated.
- **The vault's lag p99 with a restore** was above 1 s in all three runs, against one of three. The vault [gets less of a saturated disk](bulk-disk-bursts.md#result).
- **Single runs**, not explained: a revocation p99 of 122 ms at a twentieth of the load, and one of 346 ms during an overwrite on a busy host. Both are above every old run.

## The targets

| Target | New | Verdict | What stands in the way |
|---|---|---|---|
| Fleet: p50 2.7, p99 4, 30 µs per check | 3.4; 23 to 37; 50 to 57 for checks alone, as before | Missed | [The round, marking, and a check's two turns](where-the-time-goes-fleet.md#what-stands-in-the-way); the generator's lag |
| Fleet with a zone killed: all answered; p99 8 | All answered; 1,044 to 1,245, or 197 to 676 in the small fleet | Met; missed | [Two nodes have no core to spare for the handshakes](fleet-failover.md#what-stands-in-the-way) |
| Restore: check p99 1.5 times the normal; revocation p99 20 | 9 to 22, against a normal 5.4 to 6.6; 43 to 75 | Missed | [The disk's queue, and the proxy's cores](bulk-disk-bursts.md#what-stands-in-the-way) |
| Standard: check p99 3.5 | 5.4 to 6.6 | Missed | [The time outside the gateway, and the round's tail](probe-messages.md#what-stands-in-the-way) |
| Standard: revocation p99 8 | 9.3; 8.1; 7.0 | Met only on the quiet host, where the old version had 7.9 | |
| Standard: 450 µs per write | 710 to 804 for writes alone | Missed | [The cost of each round](write-allocations.md) |
| HTTP: p99 4; 40 µs per check | 4.1 to 5.4; 68 to 76 | Missed | [Probes and starting runners](runner-scheduling.md#third-experiment), and [cold caches](single-check-cost.md#what-is-left) |
| Killed zone: p99 of 6 to 8 and a longest write of 120 get no worse | 5.4 to 6.1; 66 to 74 | Met | |
| The vault's lag p99 under 1 s | 0.6 to 0.7 under steady writes; 1.1 to 1.4 with a restore | Met; missed with a restore | [Its share of the disk](bulk-disk-bursts.md#result) |

Without any writes, both versions report a lag of 1.5 to 1.6 s. The restore of 40 GB, agents, Valkey and the token endpoint were not measured again. [Separate machines](where-the-time-goes-full-size.md#after-the-changes) have their own entry.

## Loads that were not repeated

These were measured only with earlier versions: [agents, the fleet with leases, and Valkey](final-results.md), [the token endpoint](check-and-revocation-results.md#the-token-endpoint),
[96 shards](idle-groups.md#changes), [an overload](queue-age-shedding.md#measurements), [10,000 reconnections](event-loops.md#measurements),
[imports and exports](bulk-work.md), [gateway restarts](gateway-start.md), [short-lived tokens](sweep-rate.md),
[a restore of 40 GB](performance-second-release.md) and [PostgreSQL](performance-first-release.md).
