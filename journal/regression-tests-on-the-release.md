# Do the regression tests fail on the first release?

**Problem.** Most fixes since 67ce6ce came with a test, but for some only the fix's author had seen it fail. A test that also passes on the faulty code protects nothing.

**Method.** No fix was reverted. A test of one package was copied into the source of 67ce6ce. A test on real processes ran from today's source, with the released
executable as every server and command, and with the released files of `deploy/`. A first failure often came from something incidental, such as a new error text or a new
placeholder in a proxy file. That assertion was then removed from the copy, until the test failed on the fault itself.

| Fault | Test | At 67ce6ce |
|---|---|---|
| A mix of kept and restored fields grants access | `TestMixOfKeptAndRestoredFieldsGrantsNoNewAccess` | 5 of 8 cases fail: the admin account is active, or has more scopes |
| A restore enables a blocked token's account | `TestRestoreGivesABlockedTokenNoAccessBack` | The token has its access back, after all four remedies |
| The plan omits a principal's earlier writes | `TestRunbookForBadAutomationUndoesEarlierWritesAndKeepsTheJobDisabled` | No undo time |
| A repeated `--account` is dropped; `--expected-revision 0` is unconditional | `TestUsageErrors` | Exit code 0 for both, and only the second account is revoked |
| An empty `--prefix` restores every account | `TestUsageErrors` | No such error. The released command, run from a shell, removed both accounts of a cluster. |
| A failed read of a damaged segment reports no gap | `TestFailedReadReportsTheExactGapInEveryCopy` | No gap |
| Another spelling of an identity header; TokenReview without an audience | `TestAdaptersRefuseAmbiguousRequests`, `TestTraefik` | 200, and the application receives `Tessaly_account`; the token is accepted |
| nginx fails on the largest response, and marks gateways down | `TestNginx`, `TestRefusedTokenMarksNoGatewayDownInNginx` | The largest token is never answered; `no live upstreams` for a valid one |
| A legal hold sets none in S3 | `TestLegalHoldIsSetOnEveryObjectOfABucket` | No hold on MinIO |
| A vanished vault volume is recorded as lost history | `TestOlderCopyBelowTheMountPoint…`, `TestOtherFilesBelowTheMountPoint…` | With the volume back, the history no longer covers its sequences |
| One store decides the shard count | `TestOneStoreCannotDecideTheShardCount` | 200 shards |
| Nothing scrubs; a damaged blob panics | `TestStoreFindsADamagedDocumentThatNothingReads`, `Test{Compaction,Rewrite}OfDamagedBlobFileFailsTheDatabase` | The node still runs after 50 s; both panic |
| A torn sector destroys acknowledged log bytes | `TestCrashKeepsAPrefixWithEveryAcknowledgedWrite` | The log does not open |
| A write in a frozen gateway's socket applies twice | `TestAttemptInTheSocketOfAFrozenGatewayHasNoEffect` | The account is enabled again |
| An interrupted benchmark omits wrong answers; its tokens share parts | `TestInterruptedBenchReportsItsWrongAnswers`, `TestTokenSecretsShareNoPart` | `wrong_count` is 0; a part repeats |
| A release build accepts `testing.clock_file` | `TestReleaseBuildRefusesAClockFile` | Accepted |

Every test failed on its fault, so none had to change.

## Edited tests, read by a model that did not write them

| Edit | Verdict |
|---|---|
| Pause, clock, zone cut and balancer tests without sleeps | Stricter: each now proves its precondition. The delayed-response test pauses only after the lease has ended; the paused-leader test keeps the other case. |
| The simulated operator repeats `recovery status` while a shard is forming | As strict: a shard that stays so still fails the seed. |
| The memory quota test's limit of 96 MiB and its timeout | As strict: the bound on tokens follows the smaller index, and the ratios are unchanged. |
| The wait for the archive before a clock step | As strict: it moves the start of a documented gap, and removes no comparison. |
