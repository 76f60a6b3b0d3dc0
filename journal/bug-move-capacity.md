# The limit of four moves was both too strict and too weak

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** Four moves onto a stalled store took all capacity, so its drain never started. Three drains at once moved seven shards.

**Cause.** The controller counted a group as moving if its leader had reported with the current topology and all its stores were reachable. That included moves that could not finish. It missed those whose leader was changing or behind, and every move while some other voter was down.

**Fix.** It counts each joining replica whose store is reachable and not stalled. A group without a known leader counts unless its stores report it as settled. Redirecting a running move needs no capacity, and a stalled store is no target.

A later model-run review found that moves onto a store that has since run low on space kept their capacity too. Such a store now counts like a stalled one
(`TestMovesOntoAStoreThatHasRunLowOnSpaceBlockNoOtherDrain`, on the planner). Its moves wait for space or for its drain [unless they block another](bug-stuck-learner-blocked-promotion.md), and can finish beside four others.

**Tests.** `TestEveryRunningMoveTakesCapacity` and `TestMovesOntoAStoreDoNotBlockItsDrain`.

**Cost.** After a topology change, further moves wait for the next probes.
