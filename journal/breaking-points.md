# Breaking points

Single runs of 5 to 11 s on a 32-vCPU Intel Xeon virtual machine that also ran builds and tests, with varied data and 200,000 tokens. Counts mean more than the latencies, which are in milliseconds. No answer was wrong.

| Load | Result | Check p50 / p99 | Revocation p99 |
|---|---|---|---|
| Three times the standard load: 540,000 checks/s and 18,000 writes/s | Holds. Nothing failed, with 13.1 cores and a vault lag p99 of 0.65 s. | 6.9 / 35 | 45 |
| Three times the fleet load | **Breaks.** 221,000 checks/s and 11,100 writes/s succeeded. No revocation failed. | Timeout | 627 |
| One account with all 200,000 tokens | Holds. The generator could not send 1,452 writes, because it allows one in flight per key. So concurrent changes of that account were not tested. | 3.3 / 13 | 18 |
| 100,080 connections, 90,000 checks/s and 3,000 writes/s | Holds. Nothing failed. | 9 to 10 / 32 to 82 | 65 to 123 |
| Half the fleet load with failover, one node 60 ms further away | **The unary callers stay.** Nothing failed, and the other zones had a p99 of 8.8. | 3.2 / 74 | 132 |
| The same, with one node paused | **30 checks failed.** The other zones had a p99 of 7.5. | 2.8 / 438 | 173 |
| The same, with one zone cut off | Holds. The p99 is that of the callers that connect anew; the other zones had 13. | 2.9 / 485 | 125 |
| The full fleet load with a zone killed | **Slow, and it collapses on a busy host.** [The failover's journal](fleet-failover.md) has the runs. | | |

## What breaks

**The fleet beyond its capacity.** A caller with one check at a time cannot be refused more cheaply than it is answered, so the gateway refuses nothing, and the excess waits in the callers. The generator was saturated too, with a lag p99 of 389 ms.

**Failover during an overload.** A unary caller that leaves a gateway after a timeout makes a handshake, which costs as much as 15 checks, and its first attempt is wasted. With survivors that other programs starved, the goodput fell from 130,000 to 22,000 checks/s within 7 s,
and did not recover. How much of that fall the other programs caused is unknown. The gateway's part [is partly fixed](bug-reconnects-collapsed-an-overloaded-gateway.md). The Go client's part in such a loop [is fixed](fleet-failover.md#small-clients-multiplied-an-overload).

**A slow gateway keeps its unary callers.** Its readiness stays true, and only `tessaly.v1.Preferred` fails, which a stock client does not watch. Ending its connections was not tried: every gateway can fail that service at once, and all callers would then reconnect.

**A paused gateway accepts connections.** The failed checks' last error shows that their callers were replacing a connection. The kernel completes the TCP handshake, and the caller waits for its connect timeout.

None of these has a test that is expected to fail, because each shows only in durations.

## 100,000 connections

The limit of 20,000 open files per process allows a gateway without a store about 16,700 connections. So the run had 12 gateways, three of them with a store, and no vault. Ten generators ran

```sh
tessaly bench check --config client.toml --protocol fleet --dataset varied --tokens 20000 --rate 9000 --write-rate 300 --start-at TIME
```

All processes had `GOMAXPROCS=4` and shared the cores. Loading and connecting took 34 s. A gateway without a store had 8,340 connections, 0.5 to 1.1 GB of memory, and used 0.85 cores under the load.
The generators' own lag had a p99 of 17 to 40 ms, about half of the checks'. One gateway with all 100,000 was not tested.
