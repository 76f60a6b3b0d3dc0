# The cost of the correctness fixes

`tessaly bench check --dataset varied --tokens 1000000 --duration 15s`, at 180,000 checks/s and 6,000 writes/s, on one otherwise idle 32-core AMD EPYC virtual machine. Three alternating runs of each
commit, in their order. No answer was wrong and no request failed.

| | 3c33107 | d4e5053 |
|---|---|---|
| Check p99, ms | 2.86, 2.17, 1.81 | 1.90, 1.78, 1.83 |
| Write p99, ms | 14.2, 13.3, 12.9 | 12.8, 12.8, 13.9 |
| Write p99.9, ms | 18.3, 17.4, 16.6 | 16.5, 16.6, 22.8 |
| Server cores | 7.8, 7.7, 7.5 | 7.7, 7.5, 7.3 |

The host became quieter during the series, which favors the second commit of each pair, so this shows neither a cost nor a gain. Each commit used its own Go client, whose request IDs need no
[look-up on every shard](bug-request-id-reused-across-shards.md).

The same load with `--failover --fault kill-zone --duration 20s`, and with `--restore-bytes 1GiB`. Again nothing was wrong or failed, and no restored record differed.

| | 3c33107 | 73f6adc |
|---|---|---|
| Check p99 in the 10 s after the kill, ms | 2.29, 2.42, 2.10 | 2.40, 2.33, 2.35 |
| Longest write, ms | 252, 254, 251 | 254, 254, 254 |
| Restore, s | 6.73, 6.81, 6.39 | 6.35, 6.03, 6.37 |
| Check p99 during it, ms | 34, 19, 33 | 60, 12, 12 |

Both tables have leases on. [Turning them off](bug-leases-depend-on-clocks.md) is the one large cost, and its entry has the runs.

## All fixes

The first three commands of [performance](../docs/performance.md#with-the-default-settings), with each commit's defaults, so e720ffc has no leases. Three alternating runs on the same kind of machine.
No answer was wrong, no request failed and no restored record differed. The fleet and HTTP loads were not repeated.

| | 3c33107 | e720ffc |
|---|---|---|
| Check p99, ms | 1.75, 1.79, 1.85 | 6.05, 6.24, 6.30 |
| Write p99, ms | 12.5, 12.9, 13.1 | 15.8, 16.2, 21.3 |
| Write p99.9, ms | 15.6, 16.5, 16.8 | 20.6, 21.3, 145 |
| CPU per check, µs | 13.6, 13.5, 13.3 | 25.8, 26.5, 26.1 |
| CPU per write, µs | 848, 817, 818 | 947, 946, 971 |
| Check p99 in the 10 s after a zone is killed, ms | 2.96, 2.69, 2.67 | 8.13, 8.89, 8.96 |
| Longest write, ms | 249, 250, 261 | 86, 87, 112 |
| Restore, s | 13.5, 7.1, 8.8 | 8.4, 12.8, 6.8 |
| Check p99 during it, ms | 12, 19, 7 | 27, 16, 121 |

## A restore against f6611218

The failures during a restore raised the question whether a change after f6611218 had caused them. The suspect was the [bounded wait in the vault's disk queue](bug-disk-queue-delayed-the-vault.md).

```sh
tessaly bench check --dataset varied --accounts 70000 --tokens 1000000 --duration 20s --restore-bytes 1GiB
```

On a noisy host, four alternating runs failed 29,242, 10,844, 0 and 0 requests at e6ed93a6, and 0, 1,994, 0 and 0 at f6611218. A later series, on a quieter host, failed none:

| During the restore | f6611218 | 8c0d2d20 |
|---|---|---|
| Check p99, ms | 16.4; 12.7; 11.5 | 12.6; 11.1; 8.6 |
| Revocation p99, ms | 81; 72; 86 | 35; 31; 38 |
| The restore, s | 15.3; 8.0; 7.2 | 10.7; 10.6; 15.0 |
| Vault lag p99 of the whole run, s | 1.10; 1.70; 1.09 | 0.83; 0.81; 0.82 |
| CPU time that the host withheld, s | 75; 2; 2 | 7; 5; 1 |

So on a quiet host, revocations wait half as long and the vault's lag meets its target, while the restore takes longer. Whether the new code fails more on a noisy host is still unknown.
