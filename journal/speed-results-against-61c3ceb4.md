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
