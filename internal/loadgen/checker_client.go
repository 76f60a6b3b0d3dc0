package loadgen

import (
	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// ClientChecker sends checks through the Go client, which batches them on streams.
type ClientChecker struct{ *client.Client }

// StartCheck implements Checker.
func (c ClientChecker) StartCheck(check *Check) { c.CheckAsync(check.Token, (*clientHandler)(check)) }

// clientHandler makes a Check a client.CheckHandler without an allocation.
type clientHandler Check

func (h *clientHandler) HandleCheck(result client.CheckResult, err error) {
	answer := Answer{Reason: result.Reason, Account: result.Account, Scopes: result.Scopes, Audiences: result.Audiences, Err: err}
	switch {
	case err != nil:
	case result.Valid:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_VALID
	default:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_INVALID
	}
	(*Check)(h).Complete(answer)
}
