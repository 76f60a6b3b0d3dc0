# A step of the host's clock emptied the interval that a recovery may lose

**Found by** `tessaly verify --seed 52001 --faults all --duration 14m`. The bug was in the fault injector, and the cluster answered as documented.

**How it showed.** The `revocation` checker reported 118 violations after a `trust-disk`. The example's account was revoked while one store
and the vault were down. Of the two stores with the write, one returned to an older disk and the other was down. The cluster reported a
`missing_since` before the write, and quarantined the token. The token was valid after `recovery accept`, and revoked after the absent store had returned.

**Cause.** The host's wall clock had stepped forward by 30.7 s earlier in the run, and the recorder counts monotonic time. The injector compared
`missing_since` with the recorder's times without a conversion. That put it after the command, so no answer could belong to a lost write.

**Fix.** The injector subtracts the wall clock's offset from `missing_since`. Without a step, the interval is the same as before.

**Test.** `TestLossStartsAtMissingSinceAfterAStepOfTheWallClock` fails without the conversion. It also requires an empty interval if
`missing_since` is after the command. With the converted interval, the run's history passes `revocation`.

**Cost.** None.
