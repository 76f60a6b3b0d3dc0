# A paused zone exhausted a check's timeout

**Found by** an independent model-run test of the clients. With the eight gateways of its zone paused, the agent answered 503 although two zones were up.

**Cause.** Each hedge went to the best untried gateway, which was another local one, after twice the previous delay.

**Fix.** For a hedge or a retry, a gateway in a zone that was already tried ranks one level of health lower. Writes and reads had the same order, and share the rule.

**Test.** `TestHedgeLeavesASilentZone`.

**Cost.** A hedge crosses zones even if only one local gateway is slow.
