# Two epochs of a vault outage stayed unrestorable

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two lossless recoveries happened while the vault was down, and the only store with the end of the first epoch returned after the vault. The copies then had every entry, but both later epochs stayed `image_missing`.

**Cause.** To derive an epoch's first image, a copy read the recovery from a state of that same epoch. Only the newest epoch has a store's image, so the middle one had no such state, and the newest then lacked its source.

**Fix.** The recovery is looked up in every later restorable state, whose recovery row lists the earlier ones.

**Test.** `TestTwoEpochsOfAVaultOutageBecomeRestorableWhenTheirSourceReturns`. The original scenario passes too.

**Cost.** None.
