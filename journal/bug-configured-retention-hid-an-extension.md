# A configured retention hid an extension from a refilled copy

**Found by** an independent model-run test of the vault. A refilled copy went from 90 days back to 14, because the other copies' files also said 90.

**Cause.** A retention counted as extended only if it exceeded the source's configuration.

**Fix.** The manifests record what a command has set. An extension under an earlier release is still judged as before, so repeating the command records it.

**Test.** `TestEmptyCopyTakesAnExtendedRetentionBelowTheConfiguredOneOfItsSource`.

**Cost.** One field.
