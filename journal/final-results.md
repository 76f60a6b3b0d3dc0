# Final results beside e4225d2

The release e4225d2 ("old") and main ("new") ran alternately, three times, on AMD EPYC virtual machines with 32 vCPUs. The [commands](#commands-and-the-remaining-figures) are at the end. No answer was wrong, and no write failed.
Latencies are in milliseconds, and a failed check counts as 2,007. *Wait* is the time for which the vCPUs waited for their host, during all loads of that run.

## At 85e128da

Waits were 23, 72 and 4 s in the old runs, and 61, 31 and 16 s in the new ones. Those of the second runs and of the third new one include ten minutes of preload.

| Run | Checks/s | Check p50/p99/p99.9 | Revocation p50/p99 | Longest write | µs per check/write | Server cores | Failed checks |
|---|---|---|---|---|---|---|---|
| Standard old 1 | 180042 | 3.65/7.07/11.58 | 11.07/16.38 | 32 | 26.34/874 | 10.58 | 0 |
| Standard old 2 | 180144 | 3.77/7.65/11.58 | 11.58/18.69 | 34 | 27.27/876 | 10.86 | 0 |
| Standard old 3 | 180225 | 3.54/5.79/9.41 | 10.81/15.29 | 29 | 24.94/886 | 10.43 | 0 |
| Standard new 1 | 180237 | 3.98/7.71/10.43 | 5.66/10.56 | 30 | 12.85/1066 | 9.28 | 0 |
| Standard new 2 | 180237 | 3.63/6.66/9.73 | 5.09/8.96 | 35 | 13.69/1033 | 9.22 | 0 |
| Standard new 3 | 180237 | 3.42/6.3/9.79 | 4.8/8.19 | 41 | 12.66/972 | 8.63 | 0 |
| Fleet old 1 | 107486 | 1106/2007/2007 | 13.31/25.21 | 55 | 61.27/480 | 14.54 | 435284 |
| Fleet old 2 | 121789 | 1090/2007/2007 | 14.21/23.17 | 43 | 63.84/477 | 14.95 | 349465 |
| Fleet old 3 | 109177 | 1106/2007/2007 | 12.67/20.22 | 37 | 61.76/485 | 14.58 | 425137 |
| Fleet new 1 | 180033 | 7.29/37.89/44.8 | 9.6/21.38 | 51 | 52.27/948 | 15.63 | 0 |
| Fleet new 2 | 180033 | 9.41/43.26/50.69 | 11.33/24.45 | 48 | 58.45/863 | 16.25 | 0 |
| Fleet new 3 | 180033 | 6.14/34.3/41.22 | 8.57/19.71 | 37 | 54.39/879 | 15.61 | 0 |
| HTTP old 1 | 60203 | 3.18/5.79/12.54 | 9.79/15.17 | 32 | 158.33/991 | 11.73 | 0 |
| HTTP old 2 | 60203 | 3.2/6.46/15.94 | 9.86/15.74 | 37 | 154.26/1217 | 11.93 | 0 |
| HTTP old 3 | 60203 | 3.23/6.85/12.8 | 9.98/16.51 | 33 | 159.06/1141 | 12.07 | 0 |
| HTTP new 1 | 60203 | 3.34/4.77/6.24 | 4.16/6.75 | 29 | 71.29/1457 | 7.36 | 0 |
| HTTP new 2 | 60203 | 3.47/5.12/7.23 | 4.51/7.58 | 38 | 81.77/1652 | 8.41 | 0 |
| HTTP new 3 | 60203 | 3.39/4.93/6.78 | 4.22/6.5 | 30 | 73.83/1547 | 7.74 | 0 |
| Zone killed old 1 | 179873 | 4.05/9.02/14.59 | 11.52/20.22 | 110 | | 7.34 | 0 |
| Zone killed old 2 | 179913 | 4.01/8.51/15.23 | 11.39/19.84 | 120 | | 7.31 | 0 |
| Zone killed old 3 | 180003 | 3.95/8.45/15.23 | 11.39/21.38 | 131 | | 7.39 | 0 |
| Zone killed new 1 | 180252 | 3.68/6.88/9.54 | 5.31/10.05 | 110 | | 6.7 | 0 |
| Zone killed new 2 | 180252 | 3.66/6.82/11.9 | 5.31/12.29 | 154 | | 6.6 | 0 |
| Zone killed new 3 | 180252 | 3.63/6.72/9.73 | 5.21/10.88 | 107 | | 6.67 | 0 |
| Fleet, zone killed, new 1 | 125493 | 7.52/2007/2007 | 10.88/33.02 | 198 | | 10.39 | 600229 |

The fleet's connections do not fail over, so the last row lost a third of ten seconds' checks. It does not show whether two zones could take the whole fleet; at 16 cores against their 12, they probably could not.

With one generator for both, e4225d2's HTTP p99 was 5.8 to 6.9 ms instead of [12 to 24](check-and-revocation-results.md). So most of that earlier gain was indeed the generator's.

## The full size did not fit

Three stores and three vault copies share the machine's disk. It filled in each of three preloads of 30 million varied tokens, after about nine minutes: at 28.4 million for old, and at 25.2 and 27.4 million for new.
The old preload ended with the refusal for `store.minimum_free_space`. The new ones ended with "the gateway is stopping", and one also could not write the cluster's manifest for lack of space.
The nodes' logs were not kept, so the cause of those stops is inferred. No time remained for a smaller size.

## Writes alone, a low load, leases and agents, at a9729022

Waits were 12, 1 and 2 s for old, and 1, 1 and 9 s for new. No check failed. Cells list the three runs.

| Load | Check p50/p99 | Revocation p50/p99 | Server cores |
|---|---|---|---|
| Writes alone, old | | 12.16/21.76; 11.07/16.25; 10.69/14.78 | 9.32; 8.22; 7.81 |
| New | | 5.79/10.05; 5.82/10.24; 5.25/8.96 | 7.22; 7.08; 6.18 |
| A twentieth, old | 3.28/4.64; 3.21/4.42; 3.15/4.29 | 9.41/11.97; 9.41/11.65; 9.09/11.58 | 4.2; 4.13; 3.79 |
| New | 2.91/4.74; 2.75/4.09; 2.81/4.45 | 4.83/7.2; 4.45/5.98; 4.61/6.24 | 3.04; 2.69; 2.9 |
| Leases, old | 0.46/4.06; 0.43/3.18; 0.42/2.53 | 9.09/18.05; 8.83/14.34; 8.51/14.27 | 8.81; 8.39; 8.0 |
| New | 0.47/3.23; 0.54/5.02; 0.74/6.46 | 7.52/12.22; 8.1/14.65; 9.15/17.66 | 8.73; 9.5; 10.05 |
| Agents, old | 5.02/13.38; 4.61/15.42; 5.18/19.71 | 12.61/22.14; 11.78/20.09; 13.38/25.98 | 7.48; 7.18; 7.8 |
| New | 4.38/8.89; 4.16/8.83; 4.54/8.77 | 11.84/23.42; 10.81/20.35; 12.54/23.81 | 5.63; 5.33; 5.7 |

Each version used its own generator here. Through agents, the old one's scheduling lag had a p99 of 5.3 to 7.2 ms and the new one's 2.0 to 2.6, so a part of that gain is the generator's.
[The cost of a write](write-cost-floor.md#did-a-write-become-more-expensive) discusses the first and third loads.

## The peak and the fleet with leases, at 4451215e

Waits were 14, 10 and 2 s for old, and 6, 5 and 2 s for new. No check failed.

| Load | Thousand checks/s | Check p50/p99 | µs per check |
|---|---|---|---|
| Peak, old | 2142; 2218; 2305 | 10.49/22.66; 10.05/21.5; 9.73/20.86 | 2.58; 2.5; 2.39 |
| New | 2243; 2150; 2239 | 9.86/21.5; 10.37/21.76; 9.98/20.48 | 2.09; 2.24; 2.13 |
| Valkey, `batched` | 1776; 1811; 1866 | 0.4/1.19; 0.39/1.16; 0.38/1.08 | 2.4; 2.3; 2.3 |
| Valkey, `single` | 229; 242; 256 | 0.31/2.17; 0.3/1.98; 0.28/2.04 | 21.9; 20.3; 19.2 |
| Fleet with leases, old | 180 | 0.9/90; 0.68/27; 0.56/15 | 51.9; 50.3; 48.8 |
| New | 180 | 5.5/176; 2.16/61; 0.77/40 | 54.9; 54.2; 52.5 |

## The stages of a batched check

A temporary build of a9729022 put timestamps into the messages of the standard load, with 200,000 tokens and 5 s. Cells are p50, p90 and p99 in µs, in the quietest of three runs.

| Stage | With writes | Without |
|---|---|---|
| The client holds the batch | 355, 443, 576 | 304, 355, 424 |
| From its send until the gateway reads it | 228, 843, 1,926 | 101, 284, 775 |
| In the gateway, with the round | 2,641, 3,092, 3,991 | 2,342, 2,551, 2,897 |
| From the response until the client reads it | 213, 552, 1,411 | 106, 215, 887 |
| The whole check, p50 and p99 | 3,519, 6,879 | 2,831, 5,823 |

Without writes, each stage had 4 to 11 episodes in 4 s that were 1.5 ms above its median, with no collection in the gateways. With writes, the gateway's read had 52 to 69, and the round on the same event loop only 5 to 22. Their cause was not found.

Two guesses were wrong. Giving the generator 20 processors instead of 8 left p99 at 8.8, 7.0 and 6.6 ms, against 9.7, 7.2 and 6.9. Batches a twentieth of the latency apart, instead of an eighth, were held for 0.2 ms less, but
left p50 at 3.5 to 3.7 ms, against 3.5 to 3.8, and cost 3 µs more per check.

## Commands, and the remaining figures

```sh
bench="tessaly bench check --dataset varied --json"
$bench --tokens 1000000 --duration 15s
$bench --protocol fleet --tokens 600000 --warm-up 5s --duration 6s
$bench --protocol http --rate 60000 --write-rate 2000 --tokens 300000 --warm-up 3s --duration 5s
$bench --tokens 600000 --warm-up 4s --duration 11s --fault-at 1s --failover --fault kill-zone
short="--dataset varied --tokens 200000 --warm-up 3s --duration 5s"
tessaly bench write $short --check-rate 0
tessaly bench check $short --rate 9000 --write-rate 300
tessaly bench check $short --protocol agent --rate 60000 --write-rate 2000
tessaly bench check $short --path lease
tessaly bench check --dataset varied --tokens 200000 --warm-up 4s --duration 4s --path lease --protocol fleet
tessaly bench check --tokens 200000 --write-rate 0 --no-vault --gateway-cores 2 --rate 0 --concurrency 24576 --warm-up 2s --duration 3s
TOKENS=200000 DURATION=3s tools/peers/compare.sh valkey
```

With agents, each node had four cores instead of six. Valkey was version 9.1. Its p50 shows that the generator did not keep its pipelines full, and no system used all six cores, so the peaks are lower bounds.

| Measure | New | Old |
|---|---|---|
| Standard load: the vault's lag p99, s | 0.63; 0.62; 0.62 | 0.62 in all |
| Writes alone: gateway and store CPU per write, µs | 1,090; 1,074; 926 | 1,411; 1,263; 1,195 |
| Agents: CPU per check in the servers, µs | 35; 33; 35 | 65; 66; 72 |
| The same in the agents | 52; 50; 56 | 101; 105; 110 |
| Leases: CPU per check, µs | 11.2; 12.3; 12.7 | 14.9; 13.9; 14.7 |
| Leases: gateway and store CPU per write, µs | 1,034; 1,136; 1,205 | 927; 886; 797 |
| Peak: cores used (Valkey 4.2; 4.2; 4.3) | 4.7; 4.8; 4.8 | 5.5 in all |
