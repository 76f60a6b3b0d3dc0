# Readiness under partial faults

## Problem

`/readyz` answered two questions with one rule: the gateway has a recent grant for every shard.

- As a load balancer's probe, it turned partial faults into total ones. An earlier model-run review cut 3 of the 15 links between six
  nodes. No request of the Go client failed, but 0 of 6 gateways were ready. One shard without a quorum had the same effect.
- As a rolling restart's probe, it was too weak. In that review a node with an empty disk was ready after 3 s and voted after 46 s.
  Stopping the next node in between failed 12 of 12 checks.

## Options for the load balancer's probe

Only the last was built. The others were rejected by their cases.

| Rule | One gateway loses one link | Every gateway loses one link | A shard is down |
|---|---|---|---|
| Every shard is served | Avoided | **No backend** | **No backend** |
| Any shard, or most shards, are served | **Keeps its callers**, who lose a sixth of their checks with six stores | Fine | Fine, unless half are down under "most" |
| Every shard that the stores know a leader for | Avoided | **No backend** | Fine |
| As many shards as the best gateway | Avoided | Fine, but one intact gateway among 30 would get **all the load** | Fine |
| As many shards as the median gateway | Avoided | Fine | Fine |

With the median, at least half of the gateways that one store hears stay ready. A gateway takes the highest median of all stores, so under a
partition fewer may, but the best one always does. Gateways have no connections to each other. The count travels in the report
of index usage that each already sent to each store every second, and the reply has the median, so no message was added. A store of the third
release replies with zero, which makes any gateway that serves a shard ready.

When a shard fails, all gateways drop from 12 to 11 at once, while the medians still say 12. So a gateway must stay below the median for
3.5 s, which is a report's interval plus its lifetime. That is the cost: one cut link takes a gateway out after about 4.4 s instead of
0.85 s. A gateway that serves nothing needs no comparison, so a minority still fails its probes as fast as before.

Gateways that start together all lack the same shards, and would all be at the median. So none becomes ready while it is loading a shard whose leader it reaches.

## The rolling restart's probe

`/readyz` adds one condition, once for each process: the store has been a verified voter with a complete log in all of its groups. As a permanent
condition it would fail on several nodes for one shard's move or recovery. A missing leader does not count either.

Repeating the two cases on real processes: with the three links cut, gateways stayed ready. The node with the empty disk was ready after 45 s, and
stopping the next one failed 0 of 12 checks.

A node that reboots into a shard without a quorum stays unready on `/readyz` until that is repaired, and so can every node after a power loss. That is
intended, since the next restart would not be safe. Load balancers must use `/readyz/gateway`.
