package registry

import (
	"cmp"

	"github.com/tessaly/registry/internal/core/logentry"
)

// ListLostTombstones returns, by shard, the tombstones of those KindSecretID rows whose token has a reapplied revocation.
func ListLostTombstones(reader Reader, rows []*logentry.Row, shardCount uint32) (map[uint32][]*logentry.Row, error) {
	secrets, err := decodeLostRevocations(rows)
	t, tombstones := transaction{reader: reader}, map[uint32][]*logentry.Row{}
	for _, secret := range secrets {
		var revocation logentry.RevocationRow
		if secret.key.Kind == logentry.KindSecretID && t.getRow(logentry.IDKey(logentry.KindTokenRevocation, secret.secretID), &revocation) && revocation.GetReapplied() {
			digest := secret.secretID.Digest()
			shard, mutation := digest.Slot().Shard(shardCount), t.putRow(logentry.IDKey(logentry.KindTokenRevocation, digest.ID()), &revocation)
			tombstones[shard] = append(tombstones[shard], &logentry.Row{Key: mutation.GetKey(), Value: mutation.GetValue()})
		}
	}
	return tombstones, cmp.Or(err, t.err)
}
