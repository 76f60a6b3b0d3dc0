# Packet loss

## Problem

With 5% of one machine's packets lost, the other zones' revocation p99 was 175 to 195 ms, against 26 to 37 without the loss and 217 for the first release. The machine kept its leaders and, most of the time, its leases.

The longest writes took 230 to 300 ms, which is TCP's minimum retransmission timeout plus a write. A busy link repairs most losses within a round trip. The timeout follows only when a retransmission or a burst's last packet is
lost. That is several times in ten seconds, and a [probation](failover.md#slow-stores) needs five late pings of one link within a second. A handover of leaders needs that from both peers at once.

## Options

| Option | Result |
|---|---|
| A probation after one long stall | Not built. It would also follow each pause of a healthy machine, and cost that gateway's callers a round trip for seconds. |
| A probation by the kernel's count of retransmissions | Not built. Only the sender sees them, and cannot tell which end loses packets. |
| **`TCP_RTO_MIN_US` of 10 ms on connections between nodes** | Revocation p99 of 34 to 50 ms in two runs, against 28 without the loss. The longest write took 53 to 112 ms. |

The option needs Linux 6.15. It also limits the socket's delayed acknowledgements, so two nodes cause each other no needless retransmissions.

The public listener keeps the default. A caller delays its acknowledgements by 40 ms, so most responses on idle connections would be sent twice. The lossy machine's own callers therefore still have a revocation p99 of 200 to 350 ms.
Their checks are hedged.

[The final runs](failover.md#separate-machines) alternate with the first release.
