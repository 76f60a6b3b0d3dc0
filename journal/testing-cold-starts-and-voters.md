# A model-run test of cold starts, forks and six voters

A model that wrote none of this code tested it on real processes, on three heavily shared cores.

**Found: a restart ended a fork.** Stores kept a vault's report of a fork only in memory. If they restarted while the vault was down, the hold ended
after 5 s, and a revoked token was valid without a recovery. That showed in 3 of 3 runs with three voters, and not with the vault running. One run with
six voters watched for only 8 s, and did not show it. A store now writes that evidence to its disk, and the copy can still withdraw it. The cost: a store
that misses a withdrawal stops the shard until that copy reports again, or a recovery. The test is `TestReportedForkOutlastsARestartWithoutTheVault`. `TestStoreThatMissedAWithdrawalLearnsItFromAPeer`, which is expected to fail, shows the cost.

| Tried | Result |
|---|---|
| Every store boots from a backup: 3, 6 and 9 voters, boots 2 s apart, copies down, restarted or rolled back, `flush_interval` of 5 s, backups of e4225d2 or from before a recovery | No old answer to a check, an admin token or an `allow_stale` read, on gateway-only nodes either |
| In a fork: other restarts, pauses, a gateway's isolation, `vault epoch open`, `trust-disk`, `recovery force --without-vault` | The revoked token was never valid |
| 10 minutes of recorded load with six voters: 16 changes between 1 and 2 per zone under faults, 14 faults during a demotion, over 20 rollbacks of a zone's disks | No wrong answer in 68,000 checks, and none of 35,000 writes lost |
| Copies of one zone's disks run beside the paused originals | No wrong answer; the originals exit |
| The same with their runtime directories copied too | A revoked token was valid. The assumptions exclude a machine that is restored with its memory. |

**The test's own mistakes.** The first recording reported 24 prefix revocations that applied twice, which is now allowed before the reply. The second
allowed that, refused a later application, and found none. It had 202 failed checks after a zone and a machine failed, but the setting was 1 then.
I expected a slow `flush_interval`, and a gateway that loses its probes, to admit a revoked token. Neither did, though the code seems to leave short windows.

**Not tried.** Nine voters under load, leases, copied buckets and failed object reads. Availability through a zone and two reboots ran once, with no failed check.
