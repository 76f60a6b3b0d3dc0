# Measurements of the second release

These figures are from the second release, which had leases by default, against the targets of that time. They were not repeated. Latencies are in milliseconds, and bold figures miss their target.
[Performance](../docs/performance.md) has the current figures.

## One machine

| Measure | Target | Measured | Remark |
|---|---|---|---|
| [Gateway memory per token; cold start](compact-index.md), 30 million varied tokens | 80 B; 10 s | 67 to 68 B; 5.2 to 5.9 s | |
| [Import of 30 million](token-import.md#30-million), uniform, one run | 600 s | 407 s, without pauses for the vault | A copy lagged 37 s in that run; with the pauses it is not measured |
| [An imported token](token-import.md#imported-against-native-checks) over a native one: CPU; p99; memory | 20%; 20%; 40 B | 10%; **up to 46%**, within the runs' spread; 31 B | |

## Separate machines

These are connected by a user-space tunnel, whose bare round trip had a p99 of 7 to 67 under load.

| Measure | Target | Measured |
|---|---|---|
| [A zone loses power or is cut off](failover.md#separate-machines): the others' check p99; longest write | 4; 500 | **22 to 53**; 295 to **578**. No request failed. |
| [Restore of 40 GB](full-size-restore.md#the-full-size) of 400, one run | 120 s; check p99 twice the normal | 76 s; 1.3 times, but **3 times** on the quietest machines; **vault lag p99 23 s** |
| [1.8 million checks/s and 60,000 writes/s](nine-machines.md#result) | 9 machines | **1.3 to 1.5 million.** Not measured since the [fix of its bottleneck](bug-overloaded-gateway-does-not-recover.md). |
| [30 gateways and 102 stores](fan-out.md#30-gateways-and-102-stores) | 80% of linear writes; local answers | 85%, at worst **76%**; **92 to 95%** of the leases held |

The [first release's measurements](performance-first-release.md) cover the vault's catch-up, PostgreSQL, and the other operations.
