package registry

import (
	"cmp"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// RevocationKinds lists every kind of row that holds a logentry.RevocationRow, broadest first.
var RevocationKinds = []logentry.Kind{
	logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindTokenRevocation,
}

// lostRevocation is a decoded row of a nodepb.ApplyLostRevocationsRequest.
type lostRevocation struct {
	key      logentry.Key
	sequence uint64
	// secretID is the value of a KindSecretID row, which has no sequence.
	secretID token.ID
}

// ApplyLostRevocations evaluates archived revocations that a recovery may have lost. Each keeps its original sequence,
// so it covers the records that it covered then, and none that was created after the recovery. A repeat changes nothing.
// The request may also have KindSecretID rows, without which a revoked secret could be imported under another ID.
func ApplyLostRevocations(reader Reader, environment Environment, request *nodepb.ApplyLostRevocationsRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, fence, rejection := r.findOpenJob(request.GetJobId())
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	revocations, rejection := decodeLostRevocations(request.GetRevocations(), fence.GetSequence())
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	for _, revocation := range revocations {
		firstMutation := len(r.mutations)
		if revocation.key.Kind == logentry.KindSecretID {
			if r.keepSecretID(revocation.secretID); len(r.mutations) > firstMutation {
				r.recordOperation("", firstMutation)
			}
		} else if name := r.reapplyRevocation(revocation); len(r.mutations) > firstMutation {
			r.recordOperation(name, firstMutation)
			getReport(job).RevocationsReapplied++
		}
	}
	if len(r.mutations) > 0 {
		r.putJob(job)
	}
	return r.buildOutcome(nil, job)
}

func decodeLostRevocations(rows []*logentry.Row, fenceSequence uint64) ([]lostRevocation, error) {
	if len(rows) > MaxRestoreBatchSteps {
		return nil, newArgumentError("revocations: count=%d, expected at most %d", len(rows), MaxRestoreBatchSteps)
	}
	revocations := make([]lostRevocation, len(rows))
	for index, row := range rows {
		var err error
		if revocations[index], err = decodeLostRevocation(row, fenceSequence); err != nil {
			return nil, newArgumentError("revocations[%d]: %v", index, err)
		}
	}
	return revocations, nil
}

func decodeLostRevocation(row *logentry.Row, fenceSequence uint64) (lostRevocation, error) {
	key, err := logentry.ParseKey(row.GetKey())
	if err == nil && key.Kind == logentry.KindSecretID {
		id, err := logentry.DecodeAlias(key.TokenID, row.GetValue())
		return lostRevocation{key: key, secretID: id}, err
	}
	var value logentry.RevocationRow
	if err = cmp.Or(err, value.UnmarshalVT(row.GetValue()), validateRevocationKey(key)); err == nil && value.GetSequence() >= fenceSequence {
		err = fmt.Errorf("sequence=%d, expected less than the fence's %d", value.GetSequence(), fenceSequence)
	}
	return lostRevocation{key: key, sequence: value.GetSequence()}, err
}

func validateRevocationKey(key logentry.Key) error {
	switch key.Kind {
	case logentry.KindTokenRevocation:
		return nil
	case logentry.KindPrefixRevocation:
		return ValidatePrefix(string(key.Name))
	case logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation:
		return ValidateName(string(key.Name))
	default:
		return fmt.Errorf("kind=%#x is not a revocation", key.Kind)
	}
}

// reapplyRevocation writes a revocation unless the shard has it or a later one, and returns the name that it concerns.
func (r *restorer) reapplyRevocation(revocation lostRevocation) (name string) {
	kind, row := revocation.key.Kind, &logentry.RevocationRow{Sequence: revocation.sequence}
	if kind == logentry.KindTokenRevocation {
		id := revocation.key.TokenID
		if id.Expiry() <= r.getWatermark() || r.isIDRevoked(id) {
			return ""
		}
		marker := r.getMarker(id)
		if marker == nil {
			r.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{})
		}
		r.putRow(logentry.IDKey(kind, id), row)
		return marker.GetAccount()
	}
	if name = string(revocation.key.Name); r.getRevokedThrough(kind, name) < revocation.sequence {
		if r.putRow(logentry.NameKey(kind, name), row); kind == logentry.KindPrefixRevocation {
			r.addPrefixLength(name)
		}
	}
	return name
}
