package loadgen

import (
	"fmt"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

// Answer is the outcome of one check.
type Answer struct {
	// Result is unavailable for every failure, which Err then describes.
	Result tessalyv1.CheckResult
	// Reason is unspecified if the protocol does not report it.
	Reason    tessalyv1.InvalidReason
	Account   string
	Scopes    []string
	Audiences []string
	// IsRequirementMet confirms that the server has evaluated the check's required scope.
	IsRequirementMet bool
	Err              error

	// readLag is a sample for Interval.ReadLag, or zero.
	readLag time.Duration
}

// observation is the model's steps for a token's position and account at one moment.
type observation struct {
	positionStep uint64
	accountStep  uint64
}

func (m *Model) observe(key tokenKey) observation {
	return observation{
		positionStep: m.positions.get(key.position).step(),
		accountStep:  m.accounts.get(m.getAccount(key.position)).step(),
	}
}

// allowedStates is the set of states that a linearizable answer to one check may reflect.
type allowedStates struct {
	mayBeUnknown, mayBeActive, mayBeRevoked, mayBeExpired bool
	// The account's version is in [oldestVersion, newestVersion].
	oldestVersion, newestVersion uint64
}

// computeAllowedStates takes observations from before the check was sent and after it was answered.
func computeAllowedStates(key tokenKey, before, after observation) allowedStates {
	allowed := allowedStates{
		oldestVersion: before.accountStep / stepsPerVersion,
		newestVersion: (after.accountStep + 1) / stepsPerVersion,
	}
	switch key.class {
	case classPositioned:
		// The generation is issued during the steps of its predecessor. Generation 0 is preloaded.
		first := key.serial * stepsPerGeneration
		wasIssueAcknowledged := before.positionStep+stepsPerGeneration >= first+phaseIssueAcknowledged
		wasIssueSent := after.positionStep+stepsPerGeneration >= first+phaseIssueSent
		wasRevokeAcknowledged := before.positionStep >= first+stepsPerGeneration
		allowed.mayBeUnknown = !wasIssueAcknowledged
		allowed.mayBeActive = wasIssueSent && !wasRevokeAcknowledged
		allowed.mayBeRevoked = after.positionStep >= first+phaseRevokeSent
	case classAdditional:
		allowed.mayBeActive = true
	case classRevoked:
		allowed.mayBeRevoked = true
	case classExpired:
		allowed.mayBeExpired = true
	case classUnknown:
		allowed.mayBeUnknown = true
	}
	return allowed
}

// hasVersion reports whether an allowed version of the account has the given disabled flag.
func (s allowedStates) hasVersion(account int, disabled bool) bool {
	for version := s.oldestVersion; version <= s.newestVersion; version++ {
		if isDisabledVersion(account, version) == disabled {
			return true
		}
	}
	return false
}

func (s allowedStates) allowsValid(account int) bool {
	return s.mayBeActive && s.hasVersion(account, false)
}

func (s allowedStates) allowsInvalid(account int, reason tessalyv1.InvalidReason) bool {
	switch reason {
	case tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED:
		return s.mayBeUnknown || s.mayBeRevoked || s.mayBeExpired || s.hasVersion(account, true)
	case tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN:
		return s.mayBeUnknown
	case tessalyv1.InvalidReason_INVALID_REASON_REVOKED:
		return s.mayBeRevoked
	case tessalyv1.InvalidReason_INVALID_REASON_EXPIRED:
		return s.mayBeExpired
	case tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DISABLED:
		return s.mayBeActive && s.hasVersion(account, true)
	default:
		return false
	}
}

func (m *Model) allowsScopes(allowed allowedStates, key tokenKey, account int, scopes []string) bool {
	var buffer [dataset.MaxScopeCount]string
	if tokenScopes := m.records.appendTokenScopes(buffer[:0], account, key); len(tokenScopes) > 0 {
		return slices.Equal(scopes, tokenScopes)
	}
	for version := allowed.oldestVersion; version <= allowed.newestVersion; version++ {
		if !isDisabledVersion(account, version) && m.records.areAccountScopes(scopes, account, version) {
			return true
		}
	}
	return false
}

// verifyAnswer returns an error if no allowed state explains a valid or invalid answer. The error names the
// token by its ID only.
func (m *Model) verifyAnswer(check *Check, answer *Answer) error {
	key := check.key
	account := m.getAccount(key.position)
	allowed := computeAllowedStates(key, check.before, m.observe(key))
	var violation string
	var audiences [dataset.MaxAudienceCount]string
	switch {
	case answer.Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID:
		mayNameScope := answer.Reason == tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE || answer.Reason == tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED
		if allowed.allowsInvalid(account, answer.Reason) || check.lacksScope && mayNameScope && allowed.allowsValid(account) {
			return nil
		}
		violation = "false invalid: reason=" + answer.Reason.String()
	case !allowed.allowsValid(account):
		violation = "false valid"
	case check.lacksScope || check.Scope != "" && !answer.IsRequirementMet:
		violation = fmt.Sprintf("required scope ignored: scope=%q is_granted=%t", check.Scope, !check.lacksScope)
	case !m.records.isAccountName(answer.Account, account):
		violation = fmt.Sprintf("wrong account: answer=%q", answer.Account)
	case !m.allowsScopes(allowed, key, account, answer.Scopes):
		violation = fmt.Sprintf("wrong scopes: answer=%q", answer.Scopes)
	case !slices.Equal(answer.Audiences, m.records.appendAudiences(audiences[:0], key)):
		violation = fmt.Sprintf("wrong audiences: answer=%q", answer.Audiences)
	default:
		return nil
	}
	return fmt.Errorf("%s: token_id=%s account=%s class=%s serial=%d allowed=%+v",
		violation, m.buildTokenID(key), m.dataset.AccountName(account), key.class, key.serial, allowed)
}
