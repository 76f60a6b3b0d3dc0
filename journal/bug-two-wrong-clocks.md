# Two wrong clocks outvote a correct one

State: **open**. No fix was attempted.

Found by a model's review of the code against the promises. Each case then showed on processes, with the clocks of two zones stepped together.

| Step | Result | Test |
|---|---|---|
| 1 h back | The gateway with the correct clock calls an expired token valid. | `TestTwoWrongClocksDoNotDecideExpiry` |
| 1 h ahead | It calls a token invalid that has 30 minutes left. | The same |
| 4 s back, for good | A restore exits with 0 and includes a write from after its target. | `TestRestoreUnderTwoWrongClocksIsExactOrRefused` |
| 4 s ahead, and corrected while the vault is down | A restore exits with 0 and lacks a write from before its target. | The same |

## Cause

`clock.SelectMajority` takes the median of the zones, and forgets that all three agreed a moment ago. The vault's `mismatchDetector` judges commit times by
receipt times alone. An entry that arrives late looks like the vault's own lag, once commit times advance again.

## Planned fix

Keep the last time on which all zones agreed, advanced by the monotonic clock. While the median differs from it, span both, which refuses the affected tokens.
Mark the entries that commit under such a span, and let the vault compare the stores' time with its own in a round trip.
From a cold start, two slow clocks look like one fast clock, so only a refusal is safe. Nothing can show that all clocks are equally wrong.
