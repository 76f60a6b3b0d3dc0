# A listing over about 390 shards never fitted the smallest budget

**Found by** a model's review of the [memory budgets](memory-budgets.md).

**Symptom.** On processes with 400 shards and the smallest budget, `ListAccounts` was `OVERLOADED` on an idle gateway.

**Cause.** It reserved 64 KiB for each shard, and one connection gets 24.5 MiB of that budget.

**Fix.** A read reserves at most 8 MiB at first, divided among its shards. That is four times what it asks of each.

**Test.** `TestListingOfTheMostShardsFitsTheSmallestBudget` failed before the fix.

**Cost.** Above 128 shards, a shard with a very large account needs its second round trip sooner. Such accounts on most of 1,024 shards can still exceed the smallest budget.
