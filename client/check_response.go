package client

import (
	"fmt"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// decodeResponse replaces the content of response, and reuses its lists. The decoded strings refer to data, which must never change.
func decodeResponse(data []byte, response *tessalyv1.CheckStreamResponse) error {
	*response = tessalyv1.CheckStreamResponse{CheckIds: response.CheckIds[:0], Results: response.Results[:0]}
	if err := response.UnmarshalVTUnsafe(data); err != nil {
		return fmt.Errorf("decode check response: %w", err)
	}
	if len(response.CheckIds) != len(response.Results) {
		return fmt.Errorf("decode check response: result_count=%d, expected %d", len(response.Results), len(response.CheckIds))
	}
	return nil
}

// isDefinite is false for unavailable and for any result that this version does not know.
func isDefinite(answer *tessalyv1.CheckResponse) bool {
	return answer.Result == tessalyv1.CheckResult_CHECK_RESULT_VALID || answer.Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID
}

// convertAnswer returns the result of a check with that requirement. If the gateway has not confirmed the requirement,
// the client applies the same rule to the token's attributes, so that a server that ignores it admits nobody.
func convertAnswer(answer *tessalyv1.CheckResponse, requirement registry.Requirement) CheckResult {
	if !answer.RequirementMet {
		requirement.Apply(answer)
	}
	if answer.Result != tessalyv1.CheckResult_CHECK_RESULT_VALID {
		return CheckResult{Reason: answer.InvalidReason}
	}
	return CheckResult{
		Valid: true, Account: answer.Account, AccountUID: answer.AccountUid, Scopes: answer.Scopes, Audiences: answer.Audiences,
		TokenID: answer.TokenId, ExpireTime: time.Unix(answer.ExpireTimeUnixSeconds, 0).UTC(),
	}
}
