# Evicting expired tokens from a gateway

## Problem

A token stayed in every gateway until the stores swept it, an hour after its expiry. An earlier model-run estimate put 92% of an index of five-minute tokens
in that state, which is just 60 of 65 minutes. The target was two minutes.

## Where to decide

**Lowering the watermark's lag to a minute** is one constant, and I rejected it. The watermark is permanent, so a minute of wrong clocks would expire tokens for good. It also never makes
up time without a leader, so its lag only grows. And e4225d2 documents that an expired record stays readable for the hour.

So each index has its own horizon. A check needs no row to say `EXPIRED`: a native token carries its expiry, and an imported one has it in its alias, which stays.
One answer changes earlier than before. A caller with a prefix gets `EXPIRED` instead of `OUTSIDE_CALLER_PREFIX` for another prefix's token once that is evicted.

## Where to store the expiry

I assumed that an entry had its expiry. It does not: the [compact index](compact-index.md) mixes it into the key, to fit 32 bytes.

| Option | Cost | Verdict |
|---|---|---|
| 36-byte entries | 12% more memory, and entries across cache lines | Not built |
| A queue of expiries beside the table | 8 bytes or more per token | Not built |
| One table per minute of expiry | 130,000 tables per shard for 90 days | Not built |
| The expiry, and a 96-bit hash of the digest | The simplest code, but a guess would need only 96 bits | Not built |
| Mix the slot into the key too, and use its two bytes for the expiry's low bits in periods of 32 s | Tokens with over 12 days to live wait for the sweep, which adds 0.35% to their time. Two chosen IDs collide with a probability of 2^-80 instead of 2^-96. | Chosen |

A pass scans only the partitions that have something due, and removes up to 256 entries under the lock, a millisecond apart. Freed blocks return to the pool, from which every shard
takes its next ones. They are not returned to the operating system, because they share huge pages.

## Wrong clocks

Most of the work was here. Each case has a test in `horizon_test.go`.

- **A step back.** An evicted token would read as unknown. Worse, a restore can put a token's row again after its revocation was evicted, and it would read as valid. So everything
  at or below what was really evicted is unavailable, unless it was created after the horizon last moved. Without that exception, no short-lived token would work after the step.
- **A step forward** would evict live tokens. The horizon gains at most a sixteenth on the monotonic clock, so its 30 s of margin last eight minutes. With no gain at all, a real
  correction would leave it behind forever.
- **A start under fast clocks** has no earlier horizon to be bound by. A strictly monotonic horizon would then refuse every token until an operator restarted the gateway. So the
  index remembers what it evicted only on the word of its start, and is replaced if the time falls below that. My first version missed the tokens that arrived from the log just after the
  snapshot. The test on real processes found that.
- **A revocation by SHA-256** searches one gateway's index for the native token. If that has evicted it, only the wildcard ID is revoked, and after a step back another gateway would report the token
  valid. Asking the stores would scan an hour of markers for every such revocation. Instead an index keeps each wildcard ID until its horizon passes the commit time, and looks it up only for a token
  that expires before that time.

The horizon is monotonic for one index, and in its checkpoint. A gateway that loads from the stores after a step back starts a new one, and judges by the clocks, as e4225d2 does.

The other wrong guess: an emptied partition was skipped and never shrunk, so 550 blocks stayed where 4 were expected. The test of memory under churn found it.

## Result

`tessaly bench churn --ttl 1m --sweep-delay 3m --no-vault`, with six nodes and the generator on three cores of a busy machine. No request failed, and no answer was wrong. Without eviction a gateway
would hold 245 s of issuance here, and 61 minutes with the default delay.

| Issuances/s; length | Tokens in a gateway | Its index; its process | A store's state |
|---|---|---|---|
| 2,000; 10 min | 213,000 to 259,000 from minute 2 on | 17 MiB; not measured apart from a store | 43 MiB at minute 4, 58 at minute 10 |
| 10,000; 22 min | 1.01 to 1.25 million from minute 2 on | 49 to 52 MiB; 400 to 442 MiB | 420 to 508 MiB from minute 11 on, but 600 and 768 for two minutes in which other work took the cores |
| 20,000; 10 min | 2.0 to 2.5 million in minutes 2 to 4 | 91 to 101 MiB | Did not level off |

At 20,000 the cores saturated once the sweep began. Issuance fell to 10,000 to 15,000 per second, and the state grew to 1.7 GB, presumably because compactions starved. The slow growth at 2,000
fits the rows of request IDs, which go in buckets of 20 minutes. No run was long enough to show that end.
