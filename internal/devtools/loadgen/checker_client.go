package loadgen

import (
	"errors"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// ClientChecker sends checks through the Go client, which batches them on streams.
type ClientChecker struct{ *client.Client }

// StartCheck implements Checker.
func (c ClientChecker) StartCheck(check *Check) {
	if check.Scope == "" {
		c.CheckAsync(check.Token, (*clientHandler)(check))
	} else if requirement, err := client.NewRequirement([]string{check.Scope}, ""); err != nil {
		check.Complete(Answer{Err: err})
	} else {
		c.CheckRequiredAsync(check.Token, requirement, (*clientHandler)(check))
	}
}

// clientHandler makes a Check a client.CheckHandler without an allocation.
type clientHandler Check

func (h *clientHandler) HandleCheck(result client.CheckResult, err error) {
	// The client reports a token as valid only if it meets the requirement.
	answer := Answer{IsRequirementMet: true, Reason: result.Reason, Account: result.Account, Scopes: result.Scopes, Audiences: result.Audiences, Err: err}
	switch {
	case err != nil:
	case result.Valid:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_VALID
	default:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_INVALID
	}
	(*Check)(h).Complete(answer)
}

// ClientGroup divides the senders of one caller among several Go clients, because one client's lock limits its rate.
type ClientGroup []ClientChecker

// StartCheck implements Checker.
func (g ClientGroup) StartCheck(check *Check) { g[check.sender.indexInCaller%len(g)].StartCheck(check) }

// Close closes every client.
func (g ClientGroup) Close() (err error) {
	for _, member := range g {
		err = errors.Join(err, member.Close())
	}
	return err
}
