package logentry

import (
	"slices"
	"strings"
)

// These start the principal of the entries that merge the revocations of a vault copy, or of a store's abandoned replica.
const (
	CopyPrincipalPrefix  = "vault:"
	StorePrincipalPrefix = "store:"
)

// IsWrite is false for the operations that a shard commits even during a cold-start wait: its sweep, the merges of lost
// revocations, and the acceptance of a loss.
func IsWrite(principal string, operation OperationType) bool {
	return operation != OperationType_OPERATION_TYPE_SWEEP && operation != OperationType_OPERATION_TYPE_ACCEPT_LOSS &&
		!strings.HasPrefix(principal, CopyPrincipalPrefix) && !strings.HasPrefix(principal, StorePrincipalPrefix)
}

// HasWrite reports whether IsWrite holds for one of the entry's operations.
func (e *Entry) HasWrite() bool {
	return slices.ContainsFunc(e.GetOperations(), func(operation *OperationRecord) bool { return IsWrite(e.GetPrincipal(), operation.GetType()) })
}
