# Prefix revocations as a sequence of attempts

## Problem

A prefix revocation commits on every shard separately. Four faults of the third release came from treating those parts as one write.

| Fault | How it was known |
|---|---|
| The repeat of an interrupted revocation filled in the missing shards and was acknowledged. The other shards replayed their results, and spared the tokens issued since. | A model-run test on processes left 18 of 30 tokens valid. A look-up at every leader made this rare for chosen request IDs, but the Go client's IDs skipped it, and so did any ID that looked like one. |
| A recovered shard inferred from one overwritten row whether it had its own part. When it could not tell, it spared deleted tokens, which a restore then made valid. | A test that was expected to fail. |
| A row of the first two releases has no commit time. It was merged only while a Raft log still had its entry. | The same. |
| The docs promised one point in time for a revocation. None exists after an interruption or a late merge. | Two more such tests, and [the argument](bug-prefix-revocation-spares-earlier-tokens.md#an-exact-time). |

## Specification

A revocation of a name or prefix covers every token issued before it was sent, and none issued after its reply or after a recovery
that lost it. A repeat replays only if one earlier call reached every shard. Otherwise it applies again, on every shard. That had been
rejected before, because a write would apply twice. But a caller without a reply cannot have relied on the first application, and
one with a reply relies on the coverage.

The checker of `tessaly verify` now lets a prefix revocation apply once for each call that begins before its first reply, and at most
three times. A call of the Go client counts as three, since it may repeat by itself. Nothing may apply after the reply.

## Repeats

Only the chosen option was built. The others were rejected by reasoning, and have no numbers.

| Option | Result |
|---|---|
| Apply every repeat | The repeat of an acknowledged revocation would revoke the replacements. |
| Look up the attempts, start a higher one unless one is on every shard, and refuse the late parts of lower ones | This was the plan, and it has a race. A delayed call sees half of another call's attempt and starts a higher one. The other call is answered meanwhile, and the higher attempt revokes its replacements. Closing that takes a completion mark on each shard, and then a rule that overrides the mark after a recovery. The look-up also waits for a stalled shard, which delays an emergency revocation on the others. |
| Fill in the attempt, and start the next if its commit times are further apart than a hold lasts | It needs no new state, and works with stores of the third release. But it trusts clocks: commit times stand still after a backward step. It is used only during an upgrade. |
| **Fill in the attempt, and start the next if several calls have committed its parts** | Chosen. |

Each call has a random nonce, which a shard stores with its result. Attempt *n* has the request ID `ID attempt n`, so the ordinary
request rows make each part apply once. An attempt starts only when its predecessor is on every shard, so a late part is a replay and
needs no refusal. Whether an attempt is the last depends only on stored results, so concurrent calls stop at the same one, and none
starts another after a reply. An uninterrupted revocation takes the same two round trips as before.

Two concurrent calls can split one attempt after another, because each gateway reaches its own leaders first. They back off for a random
time, and a request ID has at most 32 attempts. Request rows expire shard by shard, so an attempt that is older than its predecessor
belongs to an earlier use of the ID, and is skipped.

**Limit.** A gateway of the third release still acknowledges a split attempt. No store can prevent that without refusing all of that
gateway's prefix revocations.

## Merges

Each attempt writes an immutable row, keyed by prefix and a hash of the principal, the request ID and the nonce. A recovered shard
that has that row, or a later revocation of the prefix, does nothing. Otherwise it revokes everything before its first token from over
5 s after the attempt, up to the epoch's start. After a rollback there is no such margin, because the source may hold replacements.
This rule comes from an earlier model-run review, which had not tested it. That review rejected revoking the whole source: an
interrupted revocation that was retried under a new ID would then revoke all replacements.

A first guess was that the list of 16 request hashes could go. But a part from before the upgrade, or one that comes back from the vault,
has no attempt row, and without the hash its shard would revoke 5 s of replacements. The hash now proves a part only within the time of
its hold. Beyond that the shard revokes, so a slow revocation without attempt rows can cover a deleted replacement.

## Rows without a commit time

The search of the Raft log is deleted, with its cache and its binary search. Instead, the first sweep of an upgraded cluster writes a marker
with its commit time. If any shard's marker precedes `missing_since`, no undated revocation can be lost. Otherwise `recovery accept` lists the
undated prefixes, and the operator chooses. Always revoking would let a revocation from months ago cover every token issued since. Always
skipping was the bug.

## What was not deleted

The new specification does not need the issuance holds. They stay, because a gateway of the third release reports a commit time that
is right only with them, and because the rule for upgrades rests on them. They also keep `commit_time` exact, which that release documents.

## Tests

`TestRepeatOfAnInterruptedPrefixRevocationCoversTheTokensBetweenItsCalls` and `TestAcceptanceAsksAboutUndatedPrefixRevocations` run on
processes, and both failed before the change. `TestConcurrentCallsOfAPrefixRevocationAgreeAndSpareTheirReplacements` covers the race above, and
`TestPrefixRevocationOfAnotherShardCoversADeletedToken` the merge.

The first also passed three times in a half-upgraded cluster, where a gateway and a store of the third release took the first call. That
variant needs the released executable, and is not in the suite.
