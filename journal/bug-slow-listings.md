# Listings that did not follow their results

**Found by** a model-run review, and by a model-run test with 30 million tokens. Most had one cause: a loop was paged, but a step beside it was not.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The last page of `vault revocations` took 7 s behind 4 million other revocations, and timed out from 7 million. | It scanned all of them for revocations by SHA-256. | Those sort last, so the scan starts there. It runs only if the list has met one, and reads at most 50,000. | `TestLastPageDoesNotScanTheRevocationsOfOtherPrincipals` |
| The same list took 101 s for 32,000 accounts that were revoked one by one. | Each page loaded and sorted every revocation of a name or a prefix. | The page token names the current revocation. Records follow the index's order of revocations, and no longer that of names. | `TestPageReadsOnlyTheRevocationsThatItReaches` |
| A page of events reached 66 MB. | It had no byte limit. | It ends at 1 MiB. One batch can exceed 4 MiB, so a caller that sets `start_index` also gets pages that end within an entry. | `TestEventPageFitsTheDefaultMessageLimit`, `TestEventPageEndsWithinALargeEntry` |
| A page of `account export` had one account, or was refused, if documents were large. | Every shard returned at least one document. | A page lists names first, and then reads the documents of the first ones from their shards only. | `TestPageWithLargeDocumentsHasSeveralAccounts` |
| A search for a scope that nothing has took 98 s. | It decoded every token. | No token grants more than its account, so it scans accounts, and only the tokens of those with the scope. | `TestSearchForAScopeReadsOnlyTheAccountsThatHaveIt` |
| `vault timeline` took 50 s after a bulk load and a restore. | After any restore it planned the whole range, to find undone writes. | It skips a restore to a later time, and plans only the accounts that another has written, or that job's range if they exceed 10,000. | `TestTimelinePlansOnlyWhatARestoreCanHaveUndone` |
| A plan held every version of a row that a restore had written. | It compared each restore with all of them. | It streams them, and stops at the restored version. | `TestSearchForUndoneWritesEndsAtTheRestoredVersion` |

`token revoke --issued-by` has [its own entry](tracing-issued-tokens.md).

## Options that lost

- **An index of scopes** would make a search independent of the number of accounts, but adds a row to every write of an account.
- **Document sizes in the listing of names** would let an export read exactly one page. A store must read a value to know its size, so it would save nothing.
  The page token carries the previous page's length instead, and a shard that exceeds its share ends the round.
- **Keeping the revocations in name order** needs a merge over every key length, because the index orders them by length first. The API promises only that an account precedes its tokens.

## Measurements

Three nodes, three vault copies and the command shared four cores of a 32-core VM whose load average was 50 to 130, so times differ by up to a factor of
1.5 between runs. Each cell is one run, in seconds, as wall time and then the CPU time of all processes. There were 12 shards unless a row says otherwise.

The first data set has 100,000 or a million tokens without documents. A third are in one account, the others have ten in each, and there is one further
admin token for each thousand. The thief has issued 100.

| Command | Before, small | Before, ten times | After, small | After, ten times |
|---|---|---|---|---|
| `token revoke --issued-by --dry-run` for the thief; 1 s is the wait for the vault | 1.1, 0.6 | 2.7, 5.4 | 1.1, 0.4 | 2.0, 1.4 |
| The same for the principal that issued all tokens | 1.3, 1.0 | 5.3, 9.3 | 2.0, 2.4 | 14, 26 |
| `token list --all --scope` that nothing has | 0.10, 0.09 | 0.86, 0.86 | 0.05, 0.03 | 0.08, 0.06 |
| The same for a scope of every account, and almost no token | 0.12, 0.12 | 0.95, 1.0 | 0.09, 0.07 | 0.82, 0.72 |
| `vault timeline` after a restore of one account to an earlier time; 1 s is that wait | 0.3, 0.4 | 1.8, 3.0 | 1.3, 0.3 | 1.3, 0.3 |
| `vault revocations` of every small account, revoked one by one | 1.4, 3.0 | 23, 53 | 1.1, 2.5 | 12, 35 |
| The same for the huge account | 0.8, 1.4 | 12, 22 | 1.3, 1.3 | 10, 14 |
| The same for 3,000 or 30,000 accounts with 3 tokens and 12 KiB documents, on one shard | 2.1, 3.5 | 63, 76 | 1.5, 2.7 | 18, 29 |
| `account export` of 32 or 325 documents of 300 KiB | 0.3, 0.6 | 3.7, 6.6 | 0.2, 0.3 | 2.0, 2.8 |
| `restore plan --all --changed-by` the thief | 0.2, 0.3 | 1.5, 2.4 | 0.2, 0.3 | 2.4, 3.4 |
| `restore plan --changed-by` an operator, while 6,000 or 60,000 client secrets have obtained a token | 0.04, 0.05 | 0.18, 0.32 | 0.06, 0.11 | 0.48, 0.68 |

`vault events`, `vault history`, `vault status`, `token list` of the huge account, `account list` and an unfiltered plan were constant or linear before and after.

| `account export`, median of three, in seconds | Before | After |
|---|---|---|
| 30,000 documents of 1 KiB; 12 and 128 shards | 0.86, 1.3 | 1.05, 1.6 |
| 4,882 of 12 KiB | 0.85, 6.9 | 0.96, 1.9 |
| 57 of 1 MiB | 1.3, 3.3 | 0.66, 0.93 |

So the second round trip of a page costs an export of small documents about a fifth.

## What still grows with other data

- A plan with `--changed-by` reads every change in its range since the target time, because the index has no order by principal.
- `vault revocations` reads every revocation of a token in its interval, in bounded pages: 0.6 s behind 400,000.
- A search reads every account, and every token of the accounts that have the scope.
