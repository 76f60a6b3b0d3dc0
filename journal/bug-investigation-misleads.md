# Wrong answers of the investigation commands

Model-run tests and reviews found each of these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 205,000 principals, the timeline suspected "(others)" for an admin token's 5,000 deletions. | The first 200,000 buckets were kept, which are the oldest. | The series with the lowest peaks are merged instead, and their sum is never an anomaly. | `TestTimelineBeyondItsLimitNamesTheBurst` |
| Up to half of a follower's lines lacked `principal_account` without any fault. | The fastest copy answered, and had not archived the issuance yet. | The answers are merged until they are complete. | `TestPrincipalAccountsComeFromTheCopyThatHasThem` |
| A mistyped principal made a restore and `token revoke --issued-by` succeed without effect. | An empty selection is also the result of a harmless repeat. | A principal with neither a write nor a token in the history is refused. A known one gives `matched_nothing`. | `TestMistypedPrincipalIsRefused` |
| A plan counted the tokens from a thief's client secret as legitimate. | Only the direct issuer was compared with the named principals. | A token counts for the named principal that issued one of its ancestors after the target time. | `TestTokensFromAThiefsClientSecretAreNotLegitimate` |
| The history of a token with a revoked parent showed no revocation. | The ancestors' rows were not read. | Their rows and revocations are merged in. | `TestHistoryOfATokenListsTheWritesToItsAncestors` |
| With the first copy 25 s behind, `--issued-by` took 62 s, although two copies were current. | Any progress kept the feed on its copy. | A page says that it ends at a lagging head, and the next one is requested from all copies. It now takes 0.9 s. | `TestFeedLeavesALaggingCopyThatAdvances` |
| `recovery status` said that writes since 1970 may be lost. | Zero stands for an unknown start. | The text says so, and the JSON has `missing_since_unknown`. `missing_since` stays a time, because programs pass it to `recovery accept`. | `TestUnknownStartOfALossIsNotPrintedAsATime` |
| Some errors of the JSON API began with `callback:`. | The JSON library wraps a visitor's error. | The wrappers are removed. | The refusals in `internal/gateway/adapter/query_test.go` |

## Which series the timeline keeps

Merging the series with the smallest totals would drop a burst of 500 writes before a steady writer's 900. Ranking by peak alone drops a burst that is spread over many
shards before busy steady writers. So short and long series have separate budgets, each ranked by peak. A merged series that returns would lack its earlier buckets and
look like a burst, so a shard that has merged any is counted a second time for the series that remain.

## Which page the feed takes

Taking the first answer would keep the lagging copy, whose small pages come soonest. The feed takes the first page that does not end at a lagging head. If there is
none within 2.5 s of a lagging one, it takes the furthest.

## Costs

A shard beyond the timeline's limit is read twice. While every copy lags, each page is requested from all of them. A principal that no copy knows delays its batch of
events by up to 2 s while a copy is silent. A plan reads each ancestor's issuance once.

## What remains

An admin token that a thief has issued was a principal of its own, which [a later change](bug-minted-admin-tokens-were-legitimate.md) fixed.
