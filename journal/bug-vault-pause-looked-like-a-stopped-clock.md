# A pause of the vault looked like a stopped cluster clock

**Found by** an independent model-run test of the vault.

**How it showed.** With one store's clock 50 ms ahead, pausing a vault node for 3 s left a permanent `clock_mismatch` gap.

**Cause.** Under skew, commit times advance by 1 ns for up to 50 ms. The detector measured such a run by the receipt times of its first and
last entry, so a pause between two of its frames made it seem seconds long.

**Fix.** The longest interval between two frames of the run does not count. A clock that is really behind keeps producing frozen frames, and
is still found. Capping each interval instead would have depended on `flush_interval`. Two long pauses within one 50 ms run would still give
a gap, which only refuses restores.

**Tests.** `TestPauseOfTheVaultWithinAShortFrozenRunIsNoMismatch`.

**Cost.** A backward step must last three frames instead of two. Gaps that are already signed stay until `clock accept-commit-times`.
