# Checks of a shard that is down

## Problem

An earlier model-run stress test stopped 4 of 12 shards. Their checks waited for the whole 2 s timeout, and the gateways' check rate rose
from 62,000/s to 254,000/s. The gateways already refused without waiting. But all refusals looked alike, so the client retried each until
its deadline and marked healthy gateways as degraded. The same retries hide elections and restarts, so they could not be removed.

## Decision

A refusal names the shard in `down_shard` once it has had no reachable leader for 2 s beyond the cut-off of 850 ms, if the gateway serves
other shards and no fewer than the median gateway. An outage that a check with the default timeout can outlast thus changes nothing. The field is
optional, so JSON answers omit it. The CLI of e4225d2 ignores it.

The client asks up to two other gateways, in other zones. If they agree, the shard's checks fail at their first refusal, but for one per 100 ms,
which renews or clears the confirmation. Every check is sent once, so the client needs no time to notice a recovery.

These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| One retry budget for all refusals | An isolated zone needs every check retried at once. |
| Trust the first gateway | The median compares shard counts. Two gateways with equal counts may lack different shards. |
| A flag without the shard's number | A shard that is down everywhere would use up the budget of one that only the local gateway lacks. |

## Measurements

Six nodes had 12 shards, and killing two nodes stopped six shards. One client sent 2,400 checks/s, evenly over the shards, for two periods of 4 s.
Everything shared three cores with other tests. "Before" is the same build with a client that ignores the field. There were two runs of each, alternately.
Exactly half of the checks failed in every period. The load factor is the gateways' `checks_total` over the caller's checks, with hedges and probes.

| Period | Client | Median refusal | p99 refusal | Load factor |
|---|---|---|---|---|
| From the kill | Before | 2,008 and 2,007 ms | 2,026 and 2,023 ms | 6.8 and 6.8 |
| From the kill | After | 892 and 877 ms | 2,027 and 2,015 ms | 3.9 and 4.1 |
| Next | Before | 2,007 and 2,007 ms | 2,027 and 2,024 ms | 7.0 and 7.0 |
| Next | After | 3.0 and 1.0 ms | 35 and 7.6 ms | 1.3 and 1.4 |

The budget alone predicts a factor of 1.05. The source of the remainder was not measured.

## Limits

A gateway that serves no shard cannot tell that from its own isolation, so checks still wait for their timeout when every shard is down.
So do the checks of tokens that a recovery has quarantined.
