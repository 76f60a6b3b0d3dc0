# An import that had waited in a frozen gateway took effect

**Found by** an independent model-run test of the write semantics.

**Symptom.** An import waited 65 s in the socket of a paused gateway, and then committed. Its repeat had been rejected long before.

**Cause.** `ImportTokens` omitted the [check of the connection's age](delayed-writes.md) that other writes pass. The Go client also sent imports without an attempt time.

**Fix.** Imports have both.

**Test.** `TestImportOnAConnectionFromBeforeAPauseHasNoEffect`, on processes. It failed before the fix.

**Cost.** None.
