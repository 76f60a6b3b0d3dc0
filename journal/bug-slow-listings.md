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
