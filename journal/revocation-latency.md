# The waits of a revocation

## Problem

At the standard load a revocation took 10.8 ms at p50, against a floor of 2.6 ms for one round trip and one fsync. An earlier model-run trace, which was not repeated, split that into the admin token's proof (2.6 ms),
the forwarding (2.4), the wait for a round (1.1) and the commit (3.7).

| Step | Change |
|---|---|
| Proof | [A single write uses a recent proof](provisional-authorization.md). |
| Messages | A revocation waits for no other write in the client (1 ms), in the forwarding (0.5 ms) or in the gateway's replies (0.5 ms). |
| Rounds | A round with a revocation starts 0.5 ms after the last one instead of 2 ms. Other rounds are further apart. |
| Offer | [The gateway's own follower completes the commit](commit-offers.md). |

## Results

One binary had a switch for each step. Each cell is the median of three runs, with the range for the revocations, on a 32-vCPU AMD EPYC virtual machine. No answer was wrong, and no request failed.
The host was busy during two of the three runs of the last four rows.

```sh
tessaly bench check --dataset varied --tokens 200000 --accounts 20000 --warm-up 3s --duration 4s
```

| Variant | Revocation p50, ms | Revocation p99, ms | All writes, p50 / p99 | CPU per write, µs |
|---|---|---|---|---|
| None | 10.75 (10.69 to 10.88) | 15.2 (14.1 to 15.4) | 11.1 / 15.7 | 1,019 |
| Proof | 8.10 (8.06 to 8.16) | 11.5 (11.5 to 11.7) | 8.5 / 12.2 | 903 |
| Proof, messages | 7.93 (7.90 to 7.97) | 11.3 (11.3 to 11.5) | 8.5 / 12.2 | 915 |
| Proof, messages, rounds of 0.5 and 4 ms | 7.23 (7.10 to 7.29) | 10.6 (10.3 to 12.0) | 8.3 / 13.7 | 912 |
| Proof, offer | 6.05 (5.95 to 6.33) | 10.1 (8.8 to 10.3) | 7.6 / 12.6 | 927 |
| Proof, messages, offer | 5.95 (5.79 to 5.98) | 9.2 (9.0 to 9.5) | 7.6 / 12.5 | 922 |
| All, rounds of 1.5 and 4 ms | 5.66 (5.18 to 5.70) | 9.2 (7.9 to 10.1) | 7.9 / 13.8 | 928 |
| All, rounds of 0.5 and 4 ms | 5.12 (4.80 to 5.54) | 8.3 (7.6 to 10.2) | 7.8 / 13.7 | 932 |

The messages were expected to gain 0.8 ms, the sum of their mean waits, and gained under 0.2. An earlier model-run prototype that removed the same waits and that of the round had gained about 1 ms, which agrees.

Rounds that revocations start carry the other writes too, so [the trade of CPU for latency](shared-links.md#options) did not appear. It would in a load of revocations alone, where a store starts up to 2,000 rounds a second.
Rounds without a revocation are 3 ms apart, and not 4: a longer interval outlasts a spare follower's wait for a frame, and costs other writes over 1 ms at p99. The 3 ms were not measured by themselves.

At the peak rate of small writes on four cores, three alternating pairs gave 21,800, 19,800 and 19,200 writes/s before the offers and the shorter waits, and 21,300, 22,200 and 21,400 after.

## What remains in the gateway

One profile of `tessaly bench write --dataset varied --no-vault --check-rate 0 --rate 3000`, on four shared cores, had 790 µs per write. The gateway's own part was about 135 µs:
43 for compression, about 45 for the callers' sockets and TLS, and the rest in steps of under 10 µs each. Removing all of that bookkeeping would save 6%, so it was left alone.
The leader's reads of Pebble took 70 µs, of which 9 are the token's row that a revocation reads to decide on a fence.
