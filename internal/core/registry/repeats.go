package registry

import (
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const replayedRefusalMessage = "another attempt with this request_id was refused while this one was in progress; repeat the request"

var errOutOfOrder = newPreconditionError(
	"an earlier attempt with this request_id was refused this operation, and has run a later one on the same account; send it in a new request")

// repeatedRequest is one part of a request of which an earlier attempt has stored results. The operations that it was
// refused can still run, unless that would change the batch's order on an account.
type repeatedRequest struct {
	evaluator *evaluator
	request   *nodepb.WriteRequest
	// row is nil if only later parts have one.
	row *logentry.RequestRow
	// operations and results have the same indexes. They cover this part, and the later ones that have a row.
	operations []*tessalyv1.Operation
	results    []*logentry.RequestResult
	// lastDecidedIndexes maps each result of listSubjects to the last decided operation with it. It is built on demand.
	lastDecidedIndexes map[string]int
}

// findRepeat returns nil if neither the request, whose row may be nil, nor a later part has stored results.
func (e *evaluator) findRepeat(
	retained requestBuckets, request *nodepb.WriteRequest, row *logentry.RequestRow, laterParts []*nodepb.WriteRequest,
) (*repeatedRequest, error) {
	if row != nil && !isRowOf(row, request) {
		return nil, NewRequestIDReusedError(request.GetRequestId())
	}
	var laterOperations []*tessalyv1.Operation
	var laterResults []*logentry.RequestResult
	for _, part := range laterParts {
		switch _, laterRow := e.findRequestRow(retained, e.CommitTime, part.GetPrincipal().GetName(), part.GetRequestId()); {
		case laterRow == nil:
		case !isRowOf(laterRow, part):
			return nil, NewRequestIDReusedError(request.GetRequestId())
		default:
			laterOperations, laterResults = append(laterOperations, part.GetOperations()...), append(laterResults, laterRow.GetResults()...)
		}
	}
	if row == nil && laterResults == nil {
		return nil, nil
	}
	results := make([]*logentry.RequestResult, len(request.GetOperations()))
	copy(results, row.GetResults())
	return &repeatedRequest{
		evaluator: e, request: request, row: row,
		operations: slices.Concat(request.GetOperations(), laterOperations), results: slices.Concat(results, laterResults),
	}, nil
}

func isRowOf(row *logentry.RequestRow, request *nodepb.WriteRequest) bool {
	return row.GetFingerprint() == request.GetFingerprint() && len(row.GetResults()) == len(request.GetOperations())
}

// findResult returns nil if the operation at index is to be evaluated.
func (r *repeatedRequest) findResult(index int) *tessalyv1.WriteResult {
	if isDecided(r.results[index]) {
		return r.replayResult(index)
	}
	// The trial's mutations are discarded.
	trial := &evaluator{transaction: transaction{reader: pendingReader{&r.evaluator.transaction}}, Environment: r.evaluator.Environment, access: r.evaluator.access}
	trial.tokenGenerationTime, trial.mayBeLostRequest, trial.ruleStep = r.evaluator.tokenGenerationTime, r.evaluator.mayBeLostRequest, r.evaluator.ruleStep
	_, err := trial.evaluateOperation(r.operations[index])
	r.evaluator.recordError(trial.err)
	switch {
	case isRefusalReason(apierror.ReasonOf(err)):
		return &tessalyv1.WriteResult{Error: apierror.ToProto(err)}
	case r.row != nil && r.request.GetArrivalTime() <= r.row.GetRefusedThrough():
		return r.replayResult(index)
	case r.isFollowedByDecided(index):
		return &tessalyv1.WriteResult{Error: apierror.ToProto(errOutOfOrder)}
	default:
		return nil
	}
}

func (r *repeatedRequest) replayResult(index int) *tessalyv1.WriteResult {
	stored := r.results[index]
	if stored.GetErrorReason() != 0 {
		return &tessalyv1.WriteResult{Error: &tessalyv1.Error{
			Reason: tessalyv1.ErrorReason(stored.GetErrorReason()), Message: cmp.Or(stored.GetErrorMessage(), replayedRefusalMessage),
		}}
	}
	tokenID, _ := getNewTokenID(r.operations[index])
	return &tessalyv1.WriteResult{
		CommitTime: convertTime(cmp.Or(stored.GetCommitTime(), r.row.GetCommitTime())), WithdrawnAccount: omitZero(stored.GetWithdrawnAccount()),
		Revision: stored.GetRevision(), AccountUid: stored.GetAccountUid(), TokenId: cmp.Or(stored.GetTokenId(), tokenID),
		EarlierWithdrawalTime: omitZero(stored.GetEarlierWithdrawalTime()), MatchedNothing: omitZero(stored.GetMatchedNothing()),
		AttemptNonce: omitZero(stored.GetAttemptNonce()),
	}
}

// isFollowedByDecided reports whether a later operation on the same account or token has already run.
func (r *repeatedRequest) isFollowedByDecided(index int) bool {
	if r.lastDecidedIndexes == nil {
		r.lastDecidedIndexes = make(map[string]int)
		for laterIndex := index + 1; laterIndex < len(r.results); laterIndex++ {
			if isDecided(r.results[laterIndex]) {
				for _, subject := range r.evaluator.listSubjects(r.operations[laterIndex]) {
					r.lastDecidedIndexes[subject] = laterIndex
				}
			}
		}
	}
	return slices.ContainsFunc(r.evaluator.listSubjects(r.operations[index]), func(subject string) bool { return r.lastDecidedIndexes[subject] > index })
}

// listSubjects returns the token IDs that an operation names, and the name of its account if that is known.
func (t *transaction) listSubjects(operation *tessalyv1.Operation) []string {
	name, tokenID := requestid.GetTarget(operation)
	if id, err := token.ParseID(tokenID); err == nil {
		name = t.getMarker(id).GetAccount()
	}
	newTokenID, _ := getNewTokenID(operation)
	return slices.DeleteFunc([]string{name, tokenID, newTokenID}, func(subject string) bool { return subject == "" })
}

// pendingReader reads the rows of a transaction as if its mutations were applied.
type pendingReader struct{ transaction *transaction }

// Get implements Reader. The transaction keeps any error.
func (r pendingReader) Get(key []byte) ([]byte, bool, error) {
	value, found := r.transaction.getValue(key)
	return value, found, nil
}

// Scan implements Reader.
func (r pendingReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return r.transaction.reader.Scan(start, end, visit)
}
