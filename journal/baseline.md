# Baselines

Two tagged commits are the references for later changes. [The first release's measurements](performance-first-release.md) have the comparisons.

| Tag | Commit | Reference for |
|---|---|---|
| `baseline` | `4f47467aa966447930d25ade77e4b2edd322acf0` | Checks and writes |
| `baseline-vault` | `e4aa2811c9711c4c27549e8031c0aa1a29e87b19` | Restores |

`baseline` is not a naive implementation: it already had the lease path and the pointer-free index, so a ratio to it shows
the gain of neither. Its local cluster had a less precise [delay proxy](link-proxy.md) and no core sets. Part of the difference
to later commits is therefore the harness, not the product; [check latency](check-latency.md) lists the two kinds of change.

All processes ran on one AMD EPYC virtual machine with 32 vCPUs, built with `go build -o bin/tessaly ./cmd/tessaly`.
Latencies are in milliseconds. CPU wait is the time that the vCPUs waited for the shared host, during the run and any others
in its group. No answer was wrong, no request failed, and no restore had a mismatch.

## `baseline`

```sh
tessaly bench check --no-vault --tokens 1500000 --duration 10s   # runs 1 to 3
tessaly bench check --no-vault                                   # 30 million tokens, 60 s
```

| Run | Check p50 | p99 | p99.9 | Revocation p50 | p99 | CPU per check | CPU per write | Index per token | CPU wait |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1.50 | 9.79 | 19.2 | 32.6 | 52.2 | 33.9 µs | 1,435 µs | 55.1 B | 17 s |
| 2 | 0.90 | 6.75 | 12.9 | 26.9 | 39.7 | 22.0 µs | 1,846 µs | 55.1 B | 0.3 s |
| 3 | 0.93 | 6.24 | 10.0 | 27.0 | 38.9 | 24.7 µs | 1,769 µs | 55.1 B | 2 s |
| Full size | 1.33 | 27.3 | 46.8 | 30.8 | 62.5 | 23.6 µs | 2,063 µs | 52.7 B | 2 s |

## `baseline-vault`

```sh
tessaly bench restore --tokens 1000000   # 300,000 deleted accounts
```

| Run | Restore | Of which planning | Deletes per second | Check p99 during the restore | Vault lag p99 | CPU wait |
|---|---|---|---|---|---|---|
| 1 | 8.84 s | 4.08 s | 49,119 | 178 | 0.74 s | 716 s |
| 2 | 6.20 s | 2.95 s | 49,742 | 123 | 0.66 s | 106 s |
| 3 | 4.59 s | 2.03 s | 49,738 | 64 | 0.61 s | 1 s |

In those runs the restore time rose with the host's noise. The later alternating runs in [the first release's measurements](performance-first-release.md) were quieter, and gave 5.0 to 5.7 s.

The delay proxy of `baseline-vault` [limits the vault's feed](vault-ingest.md#the-feed-was-limited-by-the-test-network) to 60 MB/s per copy. That slowed a
2 GB restore to 43 MB/s, so a gain at that size is partly the harness's. It does not show at 0.5 GB, which the baseline restores at 99 to 120 MB/s.

## Varied data

Commit `3830dad` is the reference for varied data. `67ce6ce` cannot be one: it never finishes a restore of compressible documents. These runs are of that commit's change to
the gateway on top of `173ce7c`; the two commits between them change only how Pebble writes files.

```sh
tessaly bench check --dataset varied --tokens 1500000 --warm-up 8s --duration 8s [--restore-bytes 1GiB] [--no-core-sets]
```

| Run | Check p50 | p99 | p99.9 | Revocation p99 | Restore of 420 MB as stored | Server cores | CPU wait |
|---|---|---|---|---|---|---|---|
| No restore | 0.41 | 2.9 | 6.9 | 13.4 | | 9.0 | 4 s |
| Overwrite and restore | 1.13 | 89 | 143 | 241 | 15.0 s | 14.2 | 18 s |
| The same without core sets | 2.7 | 50 | 132 | 152 | 6.7 s | 17.2 | 2 s |

The overwrite is not paced, and the slowest seconds are the first, while it runs. At `173ce7c`, a similar run with the restore failed 84,250 checks; see [the probes' window](quorum-barrier.md#a-collapse-on-separate-machines).

## After the quorum barrier and the shared links

No request failed in these alternating runs. Each commit used its own benchmark and client. The vCPUs waited at most 4 s for their host in a run.

```sh
tessaly bench check --tokens 600000 --warm-up 6s --duration 6s
tessaly bench check --tokens 600000 --warm-up 4s --duration 11s --fault-at 1s --failover --fault kill-zone
```

| | `173ce7c` | `67ce6ce` | Ratio |
|---|---|---|---|
| Check p50 | 0.34; 0.34; 0.34 | 0.35; 0.34; 0.33 | 1.0 |
| Check p99 | 1.12; 1.11; 1.07 | 0.96; 0.92; 0.82 | 1.21 |
| Check p99.9 | 3.3; 3.2; 3.0 | 2.7; 2.7; 2.5 | 1.20 |
| Revocation p50 | 7.4; 7.5; 7.4 | 9.3; 9.2; 9.1 | 0.81 |
| Revocation p99 | 11.0; 11.7; 11.1 | 12.4; 13.4; 12.3 | 0.90 |
| CPU per check, µs | 13.9; 13.5; 13.5 | 13.2; 12.4; 12.4 | 1.09 |
| CPU per write, µs | 814; 813; 769 | 905; 873; 808 | 0.93 |
| Zone killed: check p99 | 2.4; 1.9; 2.2 | 18.1; 16.6; 17.5 | 0.12 |
| Zone killed: check p99.9 | 11.7; 6.0; 7.2 | 33; 23; 33 | 0.22 |
| Zone killed: longest write | 260; 266; 272 | 1,327; 1,278; 1,352 | 0.20 |

Checks without a fault are slower than in the first release. One cause is that gateways receive a change with its proposal, so it is pending for longer.

The second release's figures have the same check p99 ratio, although a [leader now lowers floors](released-floor.md#the-lease-path): what that gained,
the [write path's savings](write-wake-ups.md#results) probably spent. They follow the [restructuring](code-layout.md), which was not timed by itself.

## `baseline` against 85e128da

These are three alternating runs of the first command. **The host was very busy**, so only the second run of `baseline` is near its earlier figures. Each commit used its own defaults and harness:
`baseline` has leases, and 85e128da a round trip per check and core sets. No answer was wrong, and no request failed.

| | `baseline` | 85e128da |
|---|---|---|
| CPU wait, s | 531; 36; 770 | 172; 74; 89 |
| Check p50 | 25.0; 1.17; 8.96 | 6.53; 3.77; 4.70 |
| Check p99 | 211; 8.16; 99.8 | 15.0; 13.9; 9.34 |
| Revocation p50 | 124; 29.8; 76.8 | 10.8; 5.76; 7.52 |
| Revocation p99 | 272; 45.8; 193 | 22.4; 20.4; 13.0 |
| CPU per check, µs | 21.0; 32.6; 32.6 | 16.4; 12.0; 14.8 |
| CPU per write, µs | 1,417; 1,436; 1,107 | 860; 1,023; 987 |
| Server cores | 12.2; 14.4; 12.5 | 8.1; 8.3; 8.6 |

The servers use about a third less CPU, and revocations are faster in every run. The runs cannot rank the check latencies.

## Against 9acbe771

Three alternating runs of the first command above, on a 32-core machine that ran nothing else. Each commit used its own defaults and its own harness, so `baseline` had leases and 9acbe771 did not.
No answer was wrong. The reports count no failed request, but the third run of `baseline` logged a failed check outside its measurement.

| | `baseline` | 9acbe771 |
|---|---|---|
| Check p50 | 1.3; 1.7; 2.5 | 3.0; 3.2; 3.1 |
| Check p99 | 9.2; 10.8; 17.5 | 4.9; 7.0; 5.5 |
| Revocation p50 | 31; 36; 44 | 4.4; 5.2; 4.6 |
| Revocation p99 | 47; 60; 72 | 6.7; 10.4; 9.0 |
| Server cores | 14.9; 14.7; 14.6 | 6.3; 6.9; 6.6 |
| CPU wait, s | 10; 26; 66 | 1; 15; 16 |
