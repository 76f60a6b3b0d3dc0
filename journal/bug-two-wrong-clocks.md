# Two wrong clocks outvoted a correct one

**Found by** a model's review of the code against the promises. Each case then showed on processes, with the clocks of two zones stepped together.

| Step | Result | Test |
|---|---|---|
| 1 h back | The gateway with the correct clock called an expired token valid. | `TestTwoWrongClocksDoNotDecideExpiry` |
| 1 h ahead | It called a token invalid that had 30 minutes left. | The same |
| 1 h back | A token that expired after the step could be rotated into a valid one. This was found during the fix. | `TestTokenThatExpiresUnderTwoSlowClocksIsNotRotated` |
| 4 s back, for good | A restore exited with 0 and included a write from after its target. | `TestRestoreUnderTwoWrongClocksIsExactOrRefused` |
| 4 s ahead, and corrected while the vault was down | A restore exited with 0 and lacked a write from before its target. | The same |

## Cause

The time was the median of the zones, which forgets that all three agreed a moment ago. The vault judged commit times by receipt times alone, and an entry that arrives late looks like the vault's own lag.

## Fix

**The agreed time.** Each node keeps the last time on which three zones agreed, on its monotonic clock, and stores report theirs in probes. While the median is within 200 ms of it, the dissenter is the clock that moved, and nothing changes.
Otherwise the bounds span every clock, and checks, reads and rotations refuse the tokens that expire between them. The sweep takes the lower bound, and commit times the agreed time, so two stepped clocks move neither.

- Following the agreed time instead of spanning would be wrong if all three clocks were wrong and two have just been corrected.
- The agreed time follows the median by at most 200 parts per million while a zone dissents. Taking each median that is near it would let two clocks walk away in steps of 50 ms.
- Nodes take the median of the zones' agreed times. With its own alone, a machine that was paused with its clocks would span for as long as another zone is down. Of two, the later counts, since monotonic clocks stop but do not jump.
- It is saved in the runtime directory, for a restart of every process. The data directory has it as a wall time, which after a reboot still convicts a clock that is behind it.
- While a store of an earlier release is reachable and there is no agreed time, the median becomes it. An upgrade with one wrong clock would otherwise begin to refuse.

**Restores.** An entry records the span if it exceeds 1 s. The vault signs a `clock_mismatch` if its receipt time is that late too, so two fast clocks cost no history while the vault keeps up.
Stores also report their time in `DescribeFeed`, and that round trip tells lag from a slow clock. It opens a mismatch if the stores have no agreed time, and keeps one open that a step of all three zones has opened.
It opens none against three agreeing zones: one fast vault clock would then refuse restores.

## Regressions of the first version

Independent model-run tests of the fix found these, each after a reboot of every store.

| Finding | Cause and fix |
|---|---|
| One slow clock set every commit time. Tokens were issued already expired, and a restore was wrong by a second or refused. | Writes took the lower bound of the span. They now take the most likely time. `TestOneSlowClockWithoutAnAgreedTimeSetsNoCommitTime` |
| With two slow clocks, an expired token became valid when the third zone failed. | An outvoted reading was dropped with its node. It now stays while the time is disputed, and the saved time widens the bounds too. |

Another such test found the first of these without a reboot. One zone was down, and both other stores restarted, one a day slow. The majority then spanned both clocks, and writes took its lower bound. They now take the agreed time, within that span
(`TestOneWrongClockOfTwoSetsNoWriteTime`). In that state a machine whose wall and monotonic clocks both run fast now sets the commit times, where one whose clocks run slow did before.

## What cannot be fixed

| One history | The other | The product |
|---|---|---|
| Every store reboots, and one clock is an hour fast | They were off for an hour longer, and two clocks are an hour slow | Refuses the tokens that expire in that hour. `TestOneWrongClockRefusesNothingAfterEveryNodeRestarts` marks it. |
| One machine's wall and monotonic clocks run at a wrong rate | Those of the two others do, at the opposite rate | Follows the two, because one wrong clock must stop nothing. `TestTwoZonesThatDriftTogetherDoNotDecideTheTime` marks it. |
| Every reachable clock is right | All are equally wrong | Follows them. |

In the first two, the vault's clocks could break the tie. Checks do not ask it, because it must have no say in a live answer.

In the second, nodes measure only differences between clocks, and those are equal in both histories. Where a time daemon slews the clocks, `CLOCK_MONOTONIC_RAW` would show rates beyond an oscillator's error, about 500 parts per million.
That was not built: it would not show a slower drift or a hypervisor's, and no test here may slew the host's clocks.

## Tests that changed

Two zones no longer move commit times ahead, so `TestRestoreIsRefusedWhereAllZonesHadWrongClocks` steps three. The test of twenty days stepped the vault and then each store by a day, and the entries of those moments
were rightly reported as a day early. For a time it accepted all commit times, which would have hidden a false mismatch. Now each day passes while the stores are down, and it again requires one unbroken interval. `TestAgreedTimeTellsOneWrongClockFromTwo` has the sequences of steps and restarts.

## Cost

One field in a probe, and two small files written once a minute. Correcting two zones while the third is down leaves a span until it returns. What the vault receives late during a span is a `clock_mismatch`, even if it was right.
Earlier releases ignore the new fields; their vault does not see the marks.
