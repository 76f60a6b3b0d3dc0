# Comparing checks with PostgreSQL and Valkey

## Problem

A check's cost means little without a familiar system measured on the same cores. [Benchmarks](../docs/benchmarks.md#postgresql-valkey-and-empty-servers)
describes the comparison; this entry has its reasons.

## Choices

| Option | Verdict |
|---|---|
| `pgbench` and `valkey-benchmark` | Not used. Each has its own key distribution and timing, and neither verifies an answer. |
| The databases' Go drivers | Not used. They would add dependencies to the module, and their own cost to the generator. |
| The load generator, with a minimal client for each protocol | Chosen. Keys, pacing, verification and histograms are the same code for every system. |

Where a choice favoured one side, the peers got it: one row per token with nothing to join, a covering index, no replication, no
authentication, one transaction per pipeline, and one Valkey instance per core. A first version had 192 connections and a fixed rate of
60,000 checks/s, which PostgreSQL did not sustain on the shared machine, so both were halved.

## Results

Three runs of `TOKENS=300000 DURATION=2s tools/peers/compare.sh tessaly postgresql valkey` at commit `1cb60b7`, on a 32-vCPU AMD EPYC
virtual machine that ran nothing else, with PostgreSQL and Valkey from conda-forge. Its vCPUs waited 62, 20 and 5 s for the host. No check failed.

| Figure | Tessaly | PostgreSQL | Valkey | Medians: Tessaly over PostgreSQL; over Valkey |
|---|---|---|---|---|
| `batched`, 1,000 checks/s | 1,448; 1,584; 1,702 | 402; 468; 534 | 1,358; 1,642; 1,752 | 3.4; 0.96 |
| `batched`, µs per check | 2.5; 2.2; 2.1 | 14.8; 12.7; 11.1 | 2.7; 2.5; 2.4 | 0.17; 0.88 |
| `single`, 1,000 checks/s | 166; 181; 203 | 77; 89; 100 | 184; 216; 234 | 2.0; 0.84 |
| `single`, µs per check | 26.5; 24.3; 22.6 | 77.7; 67.0; 59.6 | 24.5; 22.9; 21.4 | 0.36; 1.06 |
| `fixed`, p99 in ms | 1.48; 1.14; 1.03 | 1.28; 1.19; 1.21 | 1.36; 0.95; 0.93 | 0.94; 1.20 |
| `fixed`, µs per check | 66; 65; 62 | 132; 124; 116 | 52; 50; 48 | 0.52; 1.29 |

Only PostgreSQL used all six cores; Tessaly used 3.5 to 4.6 and Valkey 3.7 to 5.0, so their rates are lower bounds. Valkey's `batched` p50 of
0.4 ms shows that the generator did not keep its pipelines full, so that row understates Valkey.
