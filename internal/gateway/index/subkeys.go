package index

import (
	"iter"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
)

// wholeShardSubkey stands for the changes of shardKey that are not prefix revocations.
const wholeShardSubkey freshness.Key = 3

// SubkeyOf implements freshness.SubkeyTable. It divides shardKey by revoked prefix.
func (x *Index) SubkeyOf(key freshness.Key, change *Change) freshness.Key {
	switch {
	case key != shardKey:
		return 0
	case change.key.Kind == logentry.KindPrefixRevocation:
		return x.hashPrefix(change.key.Name)
	default:
		return wholeShardSubkey
	}
}

// ListSubkeys is freshness.SubkeyQuery.ListSubkeys for a look-up that found accountName, which is empty if it found no token.
func (x *Index) ListSubkeys(key freshness.Key, accountName []byte) iter.Seq[freshness.Key] {
	if key != shardKey {
		return nil
	}
	return func(yield func(freshness.Key) bool) {
		hasMore := yield(wholeShardSubkey)
		for length := 0; hasMore && length <= len(accountName); length++ {
			hasMore = yield(x.hashPrefix(accountName[:length]))
		}
	}
}

// hashPrefix is never zero, and differs from the key of the account with that name.
func (x *Index) hashPrefix(prefix []byte) freshness.Key {
	return ^freshness.Key(x.accounts.hashName(prefix)) | 1
}
