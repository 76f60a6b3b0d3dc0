package logentry

import (
	"slices"
	"strings"
)

// CopyPrincipalPrefix starts the principal of the entries that merge a vault copy's revocations.
const CopyPrincipalPrefix = "vault:"

// IsWrite is false for the operations that a shard adds by itself, and for revocations that a vault copy has sent.
func IsWrite(principal string, operation OperationType) bool {
	return isCaller(principal) || principal == "" && operation != OperationType_OPERATION_TYPE_SWEEP
}

// HasWrite is IsWrite for an entry. A caller's entry counts even without an operation.
func (e *Entry) HasWrite() bool {
	return isCaller(e.GetPrincipal()) ||
		slices.ContainsFunc(e.GetOperations(), func(operation *OperationRecord) bool { return IsWrite(e.GetPrincipal(), operation.GetType()) })
}

func isCaller(principal string) bool {
	return principal != "" && !strings.HasPrefix(principal, CopyPrincipalPrefix)
}
