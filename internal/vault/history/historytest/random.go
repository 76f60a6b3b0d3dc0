package historytest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// accountNames include names that are prefixes of each other.
var accountNames = []string{"a", "a/b", "a/b/c", "a/bc", "ab", "b/prod/x", "b/prod/y", "c"}

// GenerateEntry returns an entry with up to three random puts and deletes over a small set of keys.
func GenerateEntry(random *rand.Rand, commitTime int64) *logentry.Entry {
	entry := &logentry.Entry{CommitTime: commitTime, Principal: fmt.Sprint("client:", random.IntN(3))}
	for range random.IntN(4) {
		name, uid, id := accountNames[random.IntN(len(accountNames))], uint64(random.IntN(2)), token.ID{byte(random.IntN(2))}
		keys := [][]byte{
			logentry.NameKey(logentry.KindAccount, name),
			logentry.TokenKey(logentry.KindToken, name, uid, id),
			logentry.OwnerKey(logentry.KindAccountDocument, name, uid),
			logentry.TokenKey(logentry.KindTokenDocument, name, uid, id),
			logentry.NameKey(logentry.KindPrefixRevocation, name),
			logentry.IDKey(logentry.KindTokenRevocation, id),
		}
		mutation := &logentry.Mutation{Key: keys[random.IntN(len(keys))], Type: logentry.MutationType_MUTATION_TYPE_DELETE}
		if random.IntN(4) > 0 {
			mutation.Type, mutation.Value = logentry.MutationType_MUTATION_TYPE_PUT, GenerateBytes(random, random.IntN(1+random.IntN(2)*1500))
		}
		entry.Mutations = append(entry.Mutations, mutation)
		entry.Operations = append(entry.Operations, &logentry.OperationRecord{Type: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, Name: name, MutationCount: 1})
	}
	return entry
}

// GenerateBytes returns size incompressible bytes.
func GenerateBytes(random *rand.Rand, size int) []byte {
	content := make([]byte, 0, size+8)
	for len(content) < size {
		content = binary.LittleEndian.AppendUint64(content, random.Uint64())
	}
	return content[:size]
}
