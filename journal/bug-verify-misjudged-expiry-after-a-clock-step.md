# `verify` misjudged expiry after a step of the machine's clock

**Found by** `tessaly verify --seed 52001 --faults all --duration 14m`, and traced by a model. The trigger is not one of the seed's faults.

**How it showed.** `expiry` reported 231 checks that called a token expired up to 31 s early, from just after a reboot of all stores.

**Cause.** The harness, not the servers or the reboot. The machine's wall clock stepped 30.6 s ahead of its monotonic clock, and gained another 0.3 s in the next minute.
The nodes' logs, the commit times and the expiries that the workload chose all show the step. Events have the recorder's monotonic time, but `expire_time` was on the wall clock.
With the offset that the commit times show, the tokens expired on time.

**Fix.** The workload converts the expiry to the recorder's time at each check. If the clock steps across the expiry during one check, both answers are correct. The checker and its tolerance are unchanged.

**Test.** `TestExpiryIsJudgedByTheWallClockAfterAStep` requires that correct answers pass and wrong ones fail, with steps in both directions. Before the fix it failed both ways. It uses a fake gateway: no machine's clock was stepped again.

**Cost.** None.
