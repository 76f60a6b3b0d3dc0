# A brief delay moved a store's leaders, and balancing moved more

**Found by** a model-run test on 30 machines, in which leadership changed 201 times in 12 minutes without a fault.

**How it showed.** Nine stores had 24 shards with six voters. Five times, one store's round trips rose by 24 ms for a second. Those stores led 12 shards, and 12 handovers and 22 transfers followed.

**Cause.** Five late reports make a store's links count as slow for the next second, and a leader handed over after 400 ms of that, whether the delay was 21 ms or unbounded. Afterwards all other stores
planned from the same counts and each gave a shard to the same store, which passed the excess on.

**Fix.** Each tick of slow links counts by the share of the election timeout that their delay takes, and at least an eighth. A delay of 200 ms still takes 400 ms, one of 60 ms takes 1.3 s, and one of 25 ms takes 3.2 s.
Elections after a silence or a broken stream do not use this rule.

A store that balances assumes that every store which leads more shards, or as many with a lower ID, transfers one to the same target. It counts only those that lead a shard of that target.
Letting only the store with the most leaders transfer was rejected on paper, because that store may share no shard with the target, and would then block all others.

**Tests.** `TestHandoverForSlowLinksIsLaterTheSmallerTheirDelay`, `TestLeadersReturnWithOneTransferEachAfterAHandover`, which was marked as expected to fail, and
`TestRandomLeadersBalanceUntilNoTransferMakesThemMoreEven`. In one run of the case above, the delayed stores led 14 shards and none moved. On 30 other machines, from which the hosts withheld more time,
25 handovers and 31 transfers remained, against 87 and 173 before. Those that were read had a blocked state machine, a slow disk or links that stayed slow.

**Cost.** Writes to a store whose links stay 20 to 200 ms late have that delay for up to 2.8 s longer.
