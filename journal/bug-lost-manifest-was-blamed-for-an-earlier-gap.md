# A lost manifest was blamed for an earlier gap

**Found by** a model-run test of the operator's tools.

**How it showed.** A copy lost the manifest with which its head had crossed an epoch boundary. It then had the same history as the others, but every `vault verify` exited with 1.

**Cause.** The content of an unreadable manifest is estimated from the heads before and after it. That range included the boundary, which never closes.

**Fix.** A gap that the next manifest already had is no part of the loss, unless that manifest knew of the loss.

**Test.** `TestGapThatPrecededALossIsNoDamage`.

**Cost.** None.
