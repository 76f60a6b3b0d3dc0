# A forwarded revocation in one round trip

## Problem

Two of three writes reach a gateway outside their leader's zone. Such a write crossed zones four times: to the leader, to a follower, back, and to the gateway.
But the gateway's process has a follower too, which has the entry after the second crossing. With the admin token's proof out of the way, a revocation took 7.9 ms at p50, against a floor of 2.6 ms.

## Options

| Option | Verdict |
|---|---|
| The client writes to the leader's zone | Not built. An earlier model-run prototype, not repeated, had a p50 of 5.9 to 6.3 ms on a busy machine, but only because the benchmark does not delay callers. A real caller in another zone crosses as often as the forwarding did. It would save the forwarding's CPU, and needs every client to track the leaders. |
| The leader's append waits for its own fsync, so that the follower alone knows of the commit | Not built. It needs no further message, but adds an fsync to every write. |
| **The leader offers the result after its own fsync, and the gateway waits for its own follower** | Chosen |

## Design

An entry is committed once a quorum has acknowledged it in its own term. With three voters, the leader and any follower are one. The gateway names its store as the *witness* of a revocation.
The leader starts its fsync at once instead of deferring it, and then sends the result with an *offer*: term, index and incarnations. The gateway answers its caller when its store has acknowledged that
index in that term. The ordinary reply still follows, and the first of the two counts, so a lost or refused offer costs only time.

| Problem, found by reasoning | Rule |
|---|---|
| A check that a pending change blocks asks the leader what it has released. The leader does not know of the acknowledgement, so the check would say valid. | The leader raises its floor before it offers. That floor may be uncommitted, which only makes checks and reads of it wait. |
| A lease holder may lack the entry. | No offer while the roster has a member. |
| A restore's plan waited for what the leader knew to be committed. | It waits for the floor too. This was found by searching the comments for "acknowledged". |
| One of the two processes has been superseded, and its successor was verified without the entry. | Each side reads the other's newest incarnation after its own fsync. A later verification finds the entry in its log. |
| The voters are changing, or are more than three. | No offer, unless the two are a quorum of a settled configuration. Six voters therefore gain nothing. |
| A spare follower defers its fsync. | An offer ends that wait. |

A gateway without a store has no witness. Other writes get no offer, because each costs a message and up to two log frames. A replica skips a committed proposal that breaks its hash chain, which only a faulty leader
proposes. Such a leader used to stop before it answered, and could now have offered the entry.

## Evidence

The simulation finds three mutants within 36 seeds: a floor without the promise, a promise despite leases, and an offer that waits for neither fsync. Two narrower ones, which each skip the wait on one side,
survived 100 seeds. The offer and the append share a link, so such an entry nearly always commits anyway. `TestGatewayStoreAcceptsAnOfferOnceItHasTheEntry` fails for each of them.
That test is also the only evidence for the rule on incarnations. [Later tests](unexplained-results.md#two-fsync-mutants-of-commit-offers) block each fsync, and change the voters.

## Results

[The revocation's latency](revocation-latency.md) has the command. By itself, the offer lowered revocation p50 from 8.1 to 6.1 ms, and p99 from 11.5 to 10.1 ms. CPU per write rose from 903 to 927 µs.
