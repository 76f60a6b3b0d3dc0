# A write took effect again after a recovery

**Found by.** A model-run review of the code. Two tests of recoveries had seen it, and were changed to write through one gateway.

**How it showed.** A gateway kept repeating an attempt that its caller had abandoned for another gateway. The recovery lost the answered attempt and the writes after it, and the abandoned one then committed.
A rebuild after an outage of over 16 minutes also forgot every request ID.

**Cause.** A forwarded write named no epoch. The vault counted the retention of request IDs back from its own clock.

**Fix.** A write carries the topology version at its arrival, and a leader refuses one below its epoch with an unknown outcome. Comparing the arrival time with the epoch's start would refuse every write while commit times are
ahead of the clocks. The vault counts from the last archived entry.

**Still open:** an attempt without an attempt time that a TLS proxy holds until its ID has expired has the bytes of a new request. The vault still omits the IDs of an unreadable segment. Backward clock steps were not examined.

**Test.** `TestAttemptFromBeforeARecoveryHasNoEffect`, `TestRowsForARecoveryIncludeTheRecentRequestIDs`, and the two earlier tests with every gateway again. `TestAttemptWithoutATimeTakesEffectOnceAfterAnyDelay` is expected to fail.

**Cost.** Up to 9 bytes for each forwarded write, and one more attempt for a write that waits during a recovery. A rebuild always reads the last 16 minutes of entries.
