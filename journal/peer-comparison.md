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
