# Process tests that failed when a node stalled

**Found by** a run with the race detector on an overloaded machine, and by model-run repetitions of `./tests`. Some of those stopped each node process
for 250 to 500 ms at random, on average every 1.5 to 4 s. No cause was a new bug of the product.

## Fixed in the tests

| Test | Cause | Fix |
|---|---|---|
| `TestBlockLastsUntilEveryShardHasFinished`, `TestRestoreOfOnePrincipalsChanges`, `TestCommandsWithAnAdminToken`, `TestBadCommandLinesChangeNothing` | The client leaves a silent gateway. A rejection by the next one that no shard records leaves the outcome unknown, so the reason is `UNAVAILABLE`. | The write or command is repeated until it is answered, and the same reason is required. |
| `TestRecoveredShardTakesRevocationsFromTheOtherShards`, `TestTokenCommandsWithInputAsPeopleHaveIt`, and any other caller of `requireImport` | An import has no request ID, so a repeated attempt reports the token as existing. | That is accepted only for a token that was created during the call. `TestOnlyTheFirstAttemptOfAnImportReportsImported` requires both outcomes. |
| `TestRetentionOverTwentyDaysAndClockJumps` | A skipped day moved the wall clocks, but not the agreed time of the boot. Two stores that elected a leader before they reached the third committed at the earlier day, and the vault rightly reported `clock_mismatch`. | Each skipped day is a reboot. |
| `TestRollingRestartFailsNoRequest` | A handover avoids a store that has just been late, so the other one got every shard. | Up to three handovers, of which one must reach both stores. |
| `TestTwoVerifiedVotersServeWithoutTheLongestLog` | If the leader stepped down too early, the set-up started two stores again, and called them before they listened. | `pinLeader` waits until every running store answers. |
| `TestRebootWhileAZoneIsDownNeedsNoOperator` | Read in the code, and not seen: a witness limit from a slow start prevents a seal, so the expected failure would not show. | Every case waits until the limits are withdrawn. |

An independent model-run review found these old tests wrong, and tried mutations of the product on the new ones. They now miss a defect that shows only in some calls: a false unknown outcome, which the client's tests detect, a first import that is reported as existing, and a handover that gives one store every shard.

## Not changed

- `TestOverloadRefusesWritesButNoRevocation/lease` once ended with a lease on only one of three shards. That fits the known issue of probations on saturated CPUs, but the log does not show probations.
  An attempt allowed a missing lease during any probation. It was reverted: the review's mutation, a gateway that never regains a lease, passed it and fails the original.
- `TestRestoreResumesAfterEveryVaultNodeIsKilled` reached its timeout of 3 minutes twice with the race detector on overloaded cores. Once its preparation took 160 s, and
  every shard then resumed from its cursor. The other run ended during the preparation. With about four cores for each cluster, as in CI, it takes 47 s.
  The other tests of `startBulkRestore` prepare in the same way.
- While the stalls continued, one cluster never spread its leaders at its start, and the gateway of `TestCrashedGatewayServesWithoutLeasesDuringItsProbation`
  did not return to its leases. Inferred: each stall extended a probation.

## The other packages

The other packages, except the two simulations, ran 9,100 times in all on oversubscribed cores, with random pauses of up to 80 ms, with and without the race detector. The slowest ran only a few times.
One test failed, and is unchanged: `TestChecksLeaveAGatewayThatIsSlowerThanAnother` needs 200 consecutive answers from the faster of two mock gateways, which it tells apart by real latency.
Repeated under that load, it timed out in 7 of 32 runs with the race detector, and in none of 32 without.
