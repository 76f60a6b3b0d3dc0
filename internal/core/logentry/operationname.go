package logentry

import "strings"

// FormatOperation returns the name by which users select an operation, such as "revoke_token".
func FormatOperation(operation OperationType) string {
	if operation == OperationType_OPERATION_TYPE_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(operation.String(), "OPERATION_TYPE_"))
}

// IsIssuance reports whether an operation of this type creates a token.
func (x OperationType) IsIssuance() bool {
	return x == OperationType_OPERATION_TYPE_ISSUE_TOKEN || x == OperationType_OPERATION_TYPE_ROTATE_TOKEN
}
