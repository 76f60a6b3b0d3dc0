package registry

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// Environment describes the entry that an evaluation produces.
type Environment struct {
	// Sequence and CommitTime are those of the entry. Both increase from one entry to the next.
	Sequence   uint64
	CommitTime int64
	// CommitTimeLead is how far CommitTime is ahead of the clocks. It is zero unless those have stepped back.
	CommitTimeLead time.Duration
	// ClockUncertainty is how far the latest time that the clocks allow is ahead of CommitTime. It is zero unless they disagree.
	ClockUncertainty time.Duration
	// MaxClockLead is how far the time that commits follow is ahead of the earliest that the clocks allow.
	MaxClockLead time.Duration
	// LeadershipDuration is the monotonic time since the leader's term began. It is zero if CommitTimeLead is.
	LeadershipDuration time.Duration
	// Random returns unpredictable bits for account UIDs.
	Random func() uint64
	Limits Limits
	Quota  Quota
	// PausesIssuances makes a prefix revocation start a pause, which only EndIssuancePause ends early.
	PausesIssuances bool
	// AttemptNonce is that of nodepb.WriteRequest.
	AttemptNonce uint64
	// ProposedEntries has the entries that Reader.Scan may omit. It is nil if there are none.
	ProposedEntries interface{ VisitEntries(func(*logentry.Entry)) }
	// WildcardSearch is the result of NewWildcardSearch for a request with lost revocations.
	WildcardSearch *WildcardSearch
}

// getClockTime returns the time that decides expiries and lifetimes, as it does in a check.
func (e Environment) getClockTime() time.Time {
	return time.Unix(0, e.CommitTime).Add(-e.CommitTimeLead)
}

// getEarliestTime returns a time that has passed by every clock that may be right.
func (e Environment) getEarliestTime() time.Time { return e.getClockTime().Add(-e.MaxClockLead) }

// Outcome is the content of an entry, and the reply to send after its release.
type Outcome struct {
	Mutations  []*logentry.Mutation
	Operations []*logentry.OperationRecord
	// Results has one element for each operation of a write request.
	Results []*tessalyv1.WriteResult
	// GrantedScopes has each scope that an operation has added to an account.
	GrantedScopes []string
	// NeedsNoEntry is set for a refusal or a repeated request, which leave nothing in the history.
	NeedsNoEntry bool
	// NeedsRepeat is set if a request with lost revocations must be evaluated again after this entry.
	NeedsRepeat bool
	// AdmittedIndexBytes is the value of that field of Quota for the request's next part.
	AdmittedIndexBytes int64
}

// evaluator holds the state of one request. Each of its operation methods checks every precondition
// before its first mutation, so a rejected operation leaves none.
type evaluator struct {
	grantedScopes []string
	transaction
	Environment
	access Access
	// requestID, tokenGenerationTime and ruleStep are those of the request.
	requestID           string
	tokenGenerationTime int64
	ruleStep            *nodepb.RuleStep
	// recovery is nil unless loadRecovery has found one.
	recovery         *logentry.RecoveryRow
	isRecoveryLoaded bool
	// mayBeLostRequest is the result of mayHaveLostRequest.
	mayBeLostRequest bool
	// accounts caches the accounts that the request has read, with its changes.
	accounts map[string]*cachedAccount
	// revokedRanges holds the prefixes whose tokens the request has revoked.
	revokedRanges []NameRange
	// addedIndexBytes is the sum of EstimateIndexBytes over mutations[:estimatedCount].
	addedIndexBytes int64
	estimatedCount  int
}

type cachedAccount struct {
	// row is nil if no account has the name.
	row *logentry.AccountRow
	// isIssuable records that the account is known to be neither disabled nor revoked.
	isIssuable bool
	// isRevoked and areTokensRevoked record that this request has revoked the name, or its tokens.
	isRevoked        bool
	areTokensRevoked bool
	arePausesChecked bool
}

// effect describes a committed operation.
type effect struct {
	operationType logentry.OperationType
	name          string
	uid           uint64
	// hasRevision is true if a record was created or updated.
	hasRevision   bool
	importOutcome tessalyv1.ImportOutcome
	importStep    *tessalyv1.ImportStepResult
	// matchedNothing is that of tessalyv1.WriteResult, for this shard.
	matchedNothing bool
}

// Evaluate turns a request whose operations went through PrepareOperation into one entry. Each
// operation sees the earlier ones. A rejection is a result; the error reports only a failure of reader
// or a corrupt row. Only a prefix revocation uses Reader.Scan. The outcome aliases the request's documents.
// laterParts are the parts of the same batch that follow request on this shard.
func Evaluate(reader Reader, environment Environment, request *nodepb.WriteRequest, laterParts ...*nodepb.WriteRequest) (Outcome, error) {
	environment.Limits = environment.Limits.withDefaults()
	e := &evaluator{transaction: transaction{reader: reader}, Environment: environment, access: NewAccess(request.GetPrincipal())}
	e.requestID, e.tokenGenerationTime, e.ruleStep = request.GetRequestId(), request.GetTokenGenerationTime(), request.GetRuleStep()
	e.reserveMutations(len(request.GetOperations()))
	var outcome Outcome
	switch {
	case e.ruleStep.GetClaimsName():
		outcome = e.claimRuleName(request)
	// A principal that can write nothing is refused the same way each time, and gets no request row.
	case request.GetRequestId() == "" || (!e.access.AllowsAny(PermissionWrite) && !e.access.AllowsAny(PermissionRevoke)):
		outcome = e.evaluateOperations(request.GetOperations(), nil)
		outcome.NeedsNoEntry = areAllRefused(outcome.Results) || len(e.mutations) == 0 && (IsImport(request) || isWildcardRequest(request))
	default:
		outcome = e.evaluateOnce(request, laterParts)
	}
	if e.err != nil {
		return Outcome{}, fmt.Errorf("evaluate request: sequence=%d: %w", environment.Sequence, e.err)
	}
	confirmRestrictions(request.GetOperations(), outcome.Results)
	outcome.Mutations, outcome.AdmittedIndexBytes, outcome.GrantedScopes = e.mutations, e.Quota.AdmittedIndexBytes, e.grantedScopes
	return outcome, nil
}

// evaluateOperations takes a nil repeat unless an earlier attempt of the request has stored results.
func (e *evaluator) evaluateOperations(operations []*tessalyv1.Operation, repeat *repeatedRequest) Outcome {
	outcome := Outcome{Results: allocateResults(len(operations)), Operations: make([]*logentry.OperationRecord, 0, len(operations))}
	records := make([]logentry.OperationRecord, len(operations))
	commitTime := convertTime(e.CommitTime)
	for index, operation := range operations {
		if repeat != nil {
			if result := repeat.findResult(index); result != nil {
				outcome.Results[index] = result
				continue
			}
		}
		result, record, mutationCount := outcome.Results[index], &records[index], len(e.mutations)
		grantCount := len(e.grantedScopes)
		committed, withdrawn, err := e.evaluateWithdrawal(operation)
		if err != nil {
			result.Error, e.grantedScopes = apierror.ToProto(err), e.grantedScopes[:grantCount]
			continue
		}
		result.CommitTime, result.AccountUid, result.ImportOutcome, result.ImportStep = commitTime, committed.uid, committed.importOutcome, committed.importStep
		result.TokenId, _ = getNewTokenID(operation)
		result.WithdrawnAccount, result.EarlierWithdrawalTime = omitZero(withdrawn.account), omitZero(withdrawn.earlierTime)
		result.MatchedNothing = omitZero(committed.matchedNothing)
		result.AttemptNonce = omitZero(e.AttemptNonce)
		if committed.hasRevision {
			result.Revision = e.Sequence
		}
		if len(e.mutations) > mutationCount {
			record.Type, record.Name, record.MutationCount = committed.operationType, committed.name, uint32(len(e.mutations)-mutationCount)
			outcome.Operations = append(outcome.Operations, record)
		}
	}
	return outcome
}

func (e *evaluator) evaluateOperation(operation *tessalyv1.Operation) (effect, error) {
	if e.mutationBytes >= maxMutationBytes {
		return effect{}, newArgumentError("the batch's earlier operations write %d bytes, expected less than %d; send a smaller batch", e.mutationBytes, maxMutationBytes)
	}
	if err := e.checkNotLostRequest(operation); err != nil {
		return effect{}, err
	}
	if err := e.checkQuota(operation); err != nil {
		return effect{}, err
	}
	switch kind := operation.GetKind().(type) {
	case *tessalyv1.Operation_CreateAccount:
		return e.createAccount(kind.CreateAccount)
	case *tessalyv1.Operation_UpdateAccount:
		return e.updateAccount(kind.UpdateAccount)
	case *tessalyv1.Operation_DeleteAccount:
		return e.deleteAccount(kind.DeleteAccount)
	case *tessalyv1.Operation_RevokeAccount:
		return e.revokeAccount(kind.RevokeAccount)
	case *tessalyv1.Operation_IssueToken:
		return e.issueToken(kind.IssueToken)
	case *tessalyv1.Operation_RotateToken:
		return e.rotateToken(kind.RotateToken)
	case *tessalyv1.Operation_UpdateToken:
		return e.updateToken(kind.UpdateToken)
	case *tessalyv1.Operation_DeleteToken:
		return e.deleteToken(kind.DeleteToken)
	case *tessalyv1.Operation_RevokeToken:
		if name := e.ruleStep.GetRevokedName(); name != "" {
			return e.revokeRuleName(name, kind.RevokeToken)
		}
		return e.revokeToken(kind.RevokeToken)
	case *tessalyv1.Operation_RevokeAccountTokens:
		return e.revokeAccountTokens(kind.RevokeAccountTokens)
	case *tessalyv1.Operation_RevokePrefix:
		return e.revokePrefix(kind.RevokePrefix)
	case *tessalyv1.Operation_ImportStep:
		return e.evaluateImportStep(kind.ImportStep)
	default:
		return effect{}, errEmptyOperation
	}
}

// authorize checks that the principal may use the permission on the account name.
func (e *evaluator) authorize(permission Permission, name string) error {
	if err := e.access.Require(permission, name); err != nil {
		return err
	}
	return e.checkNotBlocked(name)
}

// loadAccount returns the request's view of a name. Whoever changes the account updates the result.
func (e *evaluator) loadAccount(name string) *cachedAccount {
	account := e.accounts[name]
	if account == nil {
		if e.accounts == nil {
			e.accounts = make(map[string]*cachedAccount)
		}
		account = &cachedAccount{row: e.getAccountRow(name)}
		e.accounts[name] = account
	}
	return account
}

func checkRevision(expected, actual uint64) error {
	if expected != 0 && expected != actual {
		return apierror.New(reasonRevisionMismatch, "expected_revision=%d, but the record has revision=%d", expected, actual)
	}
	return nil
}

// getNewTokenID returns the ID of the token that a prepared operation issues, if any.
func getNewTokenID(operation *tessalyv1.Operation) (idText string, isServerGenerated bool) {
	if request := operation.GetIssueToken(); request != nil {
		return request.GetTokenId(), request.GetTtl() != nil
	}
	return operation.GetRotateToken().GetNewTokenId(), operation.GetRotateToken().GetTtl() != nil
}

func allocateResults(count int) []*tessalyv1.WriteResult {
	block, results := make([]tessalyv1.WriteResult, count), make([]*tessalyv1.WriteResult, count)
	for index := range results {
		results[index] = &block[index]
	}
	return results
}

// omitZero returns the value of an optional field. JSON has every field without presence, even an empty one.
func omitZero[Value comparable](value Value) *Value {
	var zero Value
	if value == zero {
		return nil
	}
	return new(value)
}

func convertTime(unixNanos int64) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, unixNanos))
}
