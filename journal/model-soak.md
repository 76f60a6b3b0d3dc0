# A soak of the two model tests

**Problem.** Two mismatches with a model were each seen once, without a log: [a failure of `TestLifeCycleEqualsModel`](flaky-tests.md#not-fixed), and [a restore that lacked a revoked token](bug-restore-lacked-a-revoked-token.md).
The guess was that both came from restores that [skipped a token revoked by its SHA-256](bug-native-token-revoked-by-digest.md#a-restore-returns-the-record). For the first it was wrong: that test revokes only imported tokens so, which were never skipped.

After that fix, both tests ran for about 25 minutes on three cores:

| Test | Seeds | Failed |
|---|---|---|
| `TestRestoreEqualsModel` | 24, from 7000 | None |
| `TestLifeCycleEqualsModel` | 28, from 7000 | 7004, 7005, 7014, 7018, 7021 |

The first four were also run at e4225d2, and failed there too. No token was wrongly valid. All five follow a recovery that merged the revocation of an imported token, which gives its secret a tombstone.

| Seeds | Mismatch | Cause | Fix |
|---|---|---|---|
| 7004, 7005, 7014, 7021 | A check gave `REVOKED`, where the model expected `MALFORMED` or `EXPIRED`. | The model lacked the tombstone. | It now requires `REVOKED`. For a token that had expired before the merge it accepts both, because that depends on the sweep. |
| 7018 | Revoking such a secret again by SHA-256 was `UNAVAILABLE` on every attempt. | The product. The secret had both an alias and a tombstone. The gateway chose the tombstone's ID, which a shard with the alias refuses. | The gateway prefers the alias (`TestSecretCanBeRevokedAgainAfterARecoveryMergedItsRevocation`). |

All five seeds pass with these fixes. No further seeds were run after them. The two default seeds had missed what one seed in six found, so a change of recoveries needs a run with new seeds.

**Still unexplained.** The original failure of the life cycle test was recorded seven hours before those tombstones were added, so it had another cause. [Eighteen later seeds](unexplained-results.md#the-life-cycle-test) passed.
