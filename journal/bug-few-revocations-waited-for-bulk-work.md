# A few revocations by SHA-256 were refused behind their principal's bulk work

**Found by** an independent model-run test of the clients, as a regression since 61c3ceb4.

**Symptom.** While 20 callers sent large batches of revocations, the same principal's batches of 20 got 429, and their tokens stayed valid. With 96 shards that happened to batches of 4.

**Cause.** Such a revocation writes to every shard, and counts accordingly. So a small batch needed a turn, and a principal's batches take theirs in order.

The finder's script sends 12 small batches. It ran on three cores at a load average of up to 350:

| Option | Refused with 12 shards | With 96 shards |
|---|---|---|
| Before | 4; 6 | 6; 3, with 503 |
| Exempt batches of under 256 operations | Not built. With 96 shards, one has up to 25,000 rows, and nothing would limit a flood of them. | |
| A queue for each principal and size, in one limiter | 0; 0 | 6; 0. A small batch that overlaps another still waits for a large one to end. |
| **A second limiter below a cost of 4,096** | 0; 0 | 0; 0 |

**Test.** `TestFewRevocationsByDigestDoNotWaitForTheirPrincipalsLargeBatches` fails without the fix.

**Cost.** Floods of both sizes together can have twice the least limit of 10,000 operations in progress. That was not measured.
