package vault

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/revocations"
)

// validateTimelineFilters rejects a filter that no write can match, because its empty answer would suggest that nothing was written.
func validateTimelineFilters(request *vaultv1.GetTimelineRequest) (err error) {
	if prefix := request.GetPrefix(); prefix != "" {
		err = cmp.Or(registry.ValidatePrefixFilter(prefix), history.ValidateActivityPrefix(prefix))
	}
	if principal := request.GetPrincipal(); principal != "" {
		err = cmp.Or(err, validatePrincipalFilter(principal))
	}
	if operation := request.GetOperation(); operation != "" {
		err = cmp.Or(err, validateOperationFilter(operation))
	}
	return err
}

func validatePrincipalFilter(principal string) error {
	if revocations.IsRecoverySource(principal) {
		return nil
	}
	return registry.ValidatePrincipalName(principal)
}

// validateOperationFilter omits the value from its error, because it may be a misplaced secret.
func validateOperationFilter(operation string) error {
	var names []string
	for number := range logentry.OperationType_name {
		if name := logentry.FormatOperation(logentry.OperationType(number)); name != "" {
			names = append(names, name)
		}
	}
	if slices.Contains(names, operation) {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("operation: expected one of %s", strings.Join(names, ", "))
}
