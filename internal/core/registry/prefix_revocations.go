package registry

import (
	"bytes"
	"encoding/binary"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// maxRequestHashes bounds logentry.RevocationRow.RequestHashes. Concurrent attempts can commit in another order on each shard.
	maxRequestHashes = 16
	attemptHashSize  = 8
)

// revokePrefix evaluates this shard's part of one attempt.
func (e *evaluator) revokePrefix(request *tessalyv1.RevokePrefixRequest) (effect, error) {
	prefix := request.GetPrefix()
	if err := e.access.RequireOperator("revoke by prefix"); err != nil {
		return effect{}, err
	}
	if err := e.checkRangeNotBlocked(PrefixRange(prefix).Overlaps); err != nil {
		return effect{}, err
	}
	e.revokedRanges = append(e.revokedRanges, PrefixRange(prefix))
	row := &logentry.RevocationRow{Sequence: e.Sequence, CommitTime: e.CommitTime, RequestHashes: e.listRequestHashes(prefix)}
	e.putRow(logentry.NameKey(logentry.KindPrefixRevocation, prefix), row)
	if e.AttemptNonce != 0 {
		hash := getAttemptHash(row.GetRequestHashes())
		e.putRow(buildAttemptKey(prefix, hash), &logentry.RevocationRow{CommitTime: e.CommitTime, RequestHashes: []uint64{hash}})
	}
	e.addPrefixLength(prefix)
	e.startIssuancePause(prefix)
	matchedNothing := !e.hasAccountUnder(prefix)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_REVOKE_PREFIX, name: prefix, matchedNothing: matchedNothing}, nil
}

// listRequestHashes returns logentry.RevocationRow.request_hashes for this attempt.
func (e *evaluator) listRequestHashes(prefix string) []uint64 {
	digest := computeKeyDigest(e.access.principalName, e.requestID)
	earlierHashes := e.getNameRevocation(logentry.KindPrefixRevocation, prefix).GetRequestHashes()
	hashes := slices.Concat(earlierHashes, []uint64{binary.BigEndian.Uint64(digest[:]) ^ e.AttemptNonce})
	return hashes[max(len(hashes)-maxRequestHashes, 0):]
}

// getAttemptHash returns the hash of the attempt that wrote a row, or zero.
func getAttemptHash(requestHashes []uint64) uint64 {
	if len(requestHashes) == 0 {
		return 0
	}
	return requestHashes[len(requestHashes)-1]
}

func buildAttemptKey(prefix string, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(logentry.NameKey(logentry.KindPrefixAttempt, prefix), hash)
}

func parseAttemptPrefix(key []byte) string { return string(key[1 : len(key)-attemptHashSize]) }

// addPrefixLength lists the length of a revoked prefix, without which no read finds its revocation.
func (t *transaction) addPrefixLength(prefix string) {
	lengths, length := t.getPrefixLengths(), uint32(len(prefix))
	if index, found := slices.BinarySearch(lengths, length); !found {
		t.putRow(logentry.SingletonKey(logentry.KindPrefixLengths), &logentry.PrefixLengthsRow{Lengths: slices.Insert(lengths, index, length)})
	}
}

// hasAccountUnder also reads the proposed entries, because a write is acknowledged before it is applied.
func (e *evaluator) hasAccountUnder(prefix string) (found bool) {
	start := logentry.NameKey(logentry.KindAccount, prefix)
	visitKey := func(key, _ []byte) (more bool) {
		if !found && bytes.HasPrefix(key, start) {
			_, found = e.getValue(key)
		}
		return !found
	}
	if e.scanRows(start, logentry.PrefixEnd(start), visitKey); !found && e.ProposedEntries != nil {
		e.ProposedEntries.VisitEntries(func(entry *logentry.Entry) {
			for _, mutation := range entry.GetMutations() {
				visitKey(mutation.GetKey(), nil)
			}
		})
	}
	return found
}
