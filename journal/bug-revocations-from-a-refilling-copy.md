# `vault revocations` read a copy that was being refilled

**Found by** an independent model-run test of the vault.

**How it showed.** The list marked old tokens as `created_in_interval`, without `has_gap`, so `token reissue` skipped them with exit code 0. Two complete copies were reachable.

**Cause.** The command selected the copy with the newest entry. A refilling copy has the stores' retained log without the state before it, so a row's update looked like its creation. `has_gap` ignored such entries.

**Fix.** `revocations`, `timeline` and `history` prefer a copy without a gap that is still being filled, unless it is over 10 s behind. `has_gap` covers entries without an image.

**Test.** `TestRevocationListAvoidsACopyThatIsBeingRefilled` (processes).

**Cost.** One status call for each copy and page.
