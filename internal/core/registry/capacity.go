package registry

import (
	"google.golang.org/protobuf/encoding/protowire"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
)

// IndexCapacity is one shard's part of the gateways' memory. The zero value is unlimited. See journal/quotas.md.
type IndexCapacity struct {
	// LimitBytes follows from the median gateway.
	LimitBytes int64
	// UsedBytes is what a gateway has measured, plus EstimateIndexBytes of all later mutations.
	UsedBytes int64
}

// IsNearLimit reports whether three quarters are in use. The rest is kept for the principals that add little, and
// the tokens of deleted accounts are then swept at once.
func (c IndexCapacity) IsNearLimit() bool {
	return c.LimitBytes > 0 && c.UsedBytes >= c.LimitBytes-c.LimitBytes/4
}

// Quota is what the principal of a request may still add to a shard. The zero value is unlimited.
type Quota struct {
	Index IndexCapacity
	// RecentIndexBytes is the principal's recent part of the shard's growth.
	RecentIndexBytes int64
	// AdmittedIndexBytes is the size of the tokens that the request has validated for an import, and that are not written yet.
	AdmittedIndexBytes int64
	// ExceededWriteBytesPerMinute is the principal's byte limit if it is used up, and otherwise zero.
	ExceededWriteBytesPerMinute uint64
	History                     HistoryShortage
}

// HistoryShortage reports that a principal has taken as much of the vault's space, or of the backlog budget, as remains for
// the others. The zero value refuses nothing.
type HistoryShortage struct {
	IsFillingVault, IsFillingBacklog bool
	// ExcessBytes is what the principal has written beyond the rate that the vault sustains.
	ExcessBytes, RemainingBytes int64
}

// maxOrdinaryOperationBytes is the size, with a compressed document, above which an operation counts as large.
const maxOrdinaryOperationBytes = 32 << 10

// The costs of EstimateIndexBytes. Memory on the Go heap counts twice, for the garbage collector's headroom.
const (
	indexTokenBytes   = 64
	indexAliasBytes   = 48
	indexAccountBytes = 144
	indexNameFactor   = 3
	indexListBytes    = 64
	indexItemBytes    = 104
	indexTextFactor   = 2
)

// EstimateIndexBytes returns an upper bound on the memory that a mutation adds to a gateway's index, apart from the
// rounding of its tables to whole blocks. It assumes that the row shares nothing with any other.
func EstimateIndexBytes(mutation *logentry.Mutation) int64 {
	key := mutation.GetKey()
	if mutation.GetType() != logentry.MutationType_MUTATION_TYPE_PUT || mutation.GetValidityUnchanged() || logentry.KindOf(key) >= logentry.FirstNonValidityKind {
		return 0
	}
	switch logentry.KindOf(key) {
	case logentry.KindAlias:
		return indexAliasBytes
	case logentry.KindTokenRevocation:
		// A tombstone is in the table of aliases too.
		return indexTokenBytes + indexAliasBytes
	default:
	}
	byteCount := indexTokenBytes + indexAccountBytes + indexNameFactor*len(key)
	if itemCount := countListItems(mutation.GetValue()); itemCount > 0 {
		byteCount += indexListBytes + indexItemBytes*itemCount + indexTextFactor*len(mutation.GetValue())
	}
	return int64(byteCount)
}

// countListItems counts the strings of an encoded row, which are its scopes and audiences.
func countListItems(row []byte) (count int) {
	for {
		_, wireType, size := protowire.ConsumeField(row)
		if size < 0 {
			return count
		}
		if row = row[size:]; wireType == protowire.BytesType {
			count++
		}
	}
}

// IsPureRevocation reports whether the operation revokes and stores nothing else. No quota and no full disk refuses one.
func IsPureRevocation(operation *tessalyv1.Operation) bool {
	return IsRevocation(operation) && operation.GetRotateToken() == nil
}

// addsToIndex includes the removal of scopes, since the shorter list may be shared with no other record. The steps of
// an import call checkIndexCapacity themselves.
func addsToIndex(operation *tessalyv1.Operation) bool {
	return operation.GetIssueToken() != nil || operation.GetRotateToken() != nil || operation.GetCreateAccount() != nil ||
		len(operation.GetUpdateAccount().GetScopes().GetScopes()) > 0
}

// checkQuota refuses an operation that the request's principal may not add to the shard now.
func (e *evaluator) checkQuota(operation *tessalyv1.Operation) error {
	quota := e.Quota
	if quota.ExceededWriteBytesPerMinute != 0 && !IsPureRevocation(operation) {
		return apierror.New(reasonLimitExceeded, "principal=%q has used up its write_bytes_per_minute=%d",
			e.access.principalName, quota.ExceededWriteBytesPerMinute)
	}
	if err := e.checkHistorySpace(operation); err != nil || !addsToIndex(operation) {
		return err
	}
	return e.checkIndexCapacity()
}

// checkHistorySpace leaves an operator the means to end an incident. An absent or full vault, which only lets the backlog
// grow, refuses no ordinary operation.
func (e *evaluator) checkHistorySpace(operation *tessalyv1.Operation) error {
	shortage := e.Quota.History
	if shortage == (HistoryShortage{}) || IsPureRevocation(operation) || operation.GetImportStep() != nil {
		return nil
	}
	switch isLarge := operation.SizeVT() > maxOrdinaryOperationBytes; {
	case shortage.IsFillingVault && (isLarge || !e.access.isOperator):
		return apierror.New(reasonLimitExceeded, "principal=%q has written %d bytes more than the vault sustains, and the vault has space for %d; add space to the vault",
			e.access.principalName, shortage.ExcessBytes, shortage.RemainingBytes)
	case shortage.IsFillingBacklog && isLarge && !e.access.isOperator:
		return apierror.New(reasonLimitExceeded,
			"principal=%q has written %d bytes more than the vault sustains, and %d remain of its space or of vault.backlog_budget; "+
				"operations above %d bytes are refused until the vault catches up",
			e.access.principalName, shortage.ExcessBytes, shortage.RemainingBytes, maxOrdinaryOperationBytes)
	default:
		return nil
	}
}

// checkIndexCapacity refuses a further row in the gateways' indexes.
func (e *evaluator) checkIndexCapacity() error {
	quota := e.Quota
	if quota.Index.LimitBytes == 0 {
		return nil
	}
	for _, mutation := range e.mutations[e.estimatedCount:] {
		e.addedIndexBytes += EstimateIndexBytes(mutation)
	}
	e.estimatedCount = len(e.mutations)
	addedBytes := e.addedIndexBytes + quota.AdmittedIndexBytes
	quota.Index.UsedBytes += addedBytes
	recentBytes := quota.RecentIndexBytes + addedBytes
	// A principal may take as much as it leaves to the others, so the largest consumer is refused first.
	if quota.Index.IsNearLimit() && recentBytes >= quota.Index.LimitBytes-quota.Index.UsedBytes {
		return apierror.New(reasonLimitExceeded,
			"the shard uses %d of the %d bytes that the median gateway.index_memory_limit allows it, and principal=%q has recently added "+
				"up to %d; revoke or delete records, or give the gateways more memory",
			quota.Index.UsedBytes, quota.Index.LimitBytes, e.access.principalName, recentBytes)
	}
	return nil
}
