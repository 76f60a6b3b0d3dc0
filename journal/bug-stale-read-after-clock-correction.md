# A stale read had no bound after the clocks were corrected

**Found by** a model-run test.

**How it showed.** All stores ran an hour ahead for a few seconds, and restarted with correct clocks. An isolated zone then answered reads with `allow_stale` 22 s after another zone had disabled the account.

**Cause.** A replica's age was the time minus its last commit time. Commit times never decrease, so they stayed ahead, and the age was negative.

**Fix.** A gateway whose newest commit time is over 200 ms ahead of the clocks takes the barrier for a stale read too. Refusing in the store would have been shorter, but would have stopped stale reads everywhere for that hour.
The gateway also compares with the time of its last message, or the old state would look current for 2 s when the clocks reach it.

**Test.** `TestStaleReadIsBoundedAfterTheClocksAreCorrected`, which failed without the fix.

**Cost.** While commit times are ahead, a stale read costs as much as a default one.
