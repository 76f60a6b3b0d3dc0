# A lost revocation by SHA-256 came back without all of its tokens

**Found by** a model's review of [the fix for lost wildcard IDs](bug-native-token-revoked-by-digest.md).

| How it showed | Cause |
|---|---|
| A token that was committed but not yet applied stayed valid. | The evaluation scanned only the applied markers. |
| With 56,000 IDs of one digest, the shard rejected that batch of lost revocations on every attempt, and so never got the later ones. With more, it would also have skipped tokens. | All revocations went into one entry. |
| Not run: a scan of over 300 ms makes a leader hand over its shard. | The scan held the write path. |

**Fix.** The leader scans a view outside the write path, and meanwhile collects the matching IDs of its entries in flight and of every later one. It revokes 1,000 per entry, and writes the wildcard with the last. A crash or a change of leader therefore
leaves the wildcard missing, and the copy sends it again. Writing the wildcard first would need no collection, but no copy sends a row that the shard has.

The tokens that an account got while its revocation was lost had the same size limit, which exceeded an entry's. It is halved. The remaining ones are invalid anyway, so only their reason can change. That has no test.

**Tests.** `TestLostWildcardRevokesATokenThatIsNotAppliedYet` and `TestLostWildcardRevokesManyTokensInSeveralEntries`, on three stores in one process. Both cases failed before the fix.

**Cost.** Still one scan of the shard's markers for each batch of 1,000 lost rows that has a missing wildcard. It was not timed at full size.
