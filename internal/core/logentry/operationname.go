package logentry

import "strings"

// FormatOperation returns the name by which users select an operation, such as "revoke_token".
func FormatOperation(operation OperationType) string {
	if operation == OperationType_OPERATION_TYPE_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(operation.String(), "OPERATION_TYPE_"))
}
