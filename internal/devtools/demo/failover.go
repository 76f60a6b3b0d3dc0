package demo

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tessaly/registry/client"
)

const (
	account     = "payments/prod/ledger"
	followerLag = 2 * time.Second
	// cutDelay is the time between the acknowledgement of the revocation and the zone cut.
	cutDelay = 500 * time.Millisecond
	// refusalTimeout is how long the isolated node may try to answer.
	refusalTimeout = time.Second
	pollInterval   = 20 * time.Millisecond

	resultValid          = "valid"
	resultRevoked        = "revoked"
	resultAccountDeleted = "account deleted"
)

// failoverSteps show that a failover never brings back a revoked token.
var failoverSteps = []step{
	{"Issue two tokens, and check them in every zone", (*scenario).issueTokens},
	{"Revoke the first token while the followers lag", (*scenario).revokeWithLaggingFollowers},
	{"Cut off the leader's zone 500 ms later", (*scenario).cutLeaderZone},
	{"The majority keeps serving, and the token stays revoked", (*scenario).checkMajority},
	{"The minority refuses instead of answering from old state", (*scenario).checkMinority},
	{"Heal the network", (*scenario).healNetwork},
}

// failoverState holds the tokens of failoverSteps. The second is revoked during the cut.
type failoverState struct {
	first, second client.WriteResult
}

// checkUntilAnswered repeats a check while the gateway refuses it, as one that is catching up does.
func (s *scenario) checkUntilAnswered(ctx context.Context, gateway, secret string) (client.CheckResult, error) {
	for {
		result, err := s.gateways[gateway].Check(ctx, secret)
		if client.ReasonOf(err) != client.ReasonUnavailable || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(pollInterval)
	}
}

// verifyChecks checks a token on each gateway, and fails unless every result is expected.
func (s *scenario) verifyChecks(ctx context.Context, label, secret, expected string, gateways ...string) error {
	for _, name := range gateways {
		result, err := s.checkUntilAnswered(ctx, name, secret)
		if err != nil {
			return fmt.Errorf("check the %s token: gateway=%s: %w", label, name, err)
		}
		if actual := describeResult(result); actual != expected {
			return fmt.Errorf("check the %s token: gateway=%s, result=%s, expected %s", label, name, actual, expected)
		}
	}
	s.printObservation("%s token on %v: %s", label, gateways, expected)
	return nil
}

// describeResult returns "valid", or the reason in lower-case words.
func describeResult(result client.CheckResult) string {
	if result.Valid {
		return resultValid
	}
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(result.Reason.String(), "INVALID_REASON_"), "_", " "))
}

func (s *scenario) issueTokens(ctx context.Context) (err error) {
	if _, err := s.gateways["a1"].Write(ctx, client.CreateAccount{Name: account, Scopes: []string{"ledger:read"}}); err != nil {
		return err
	}
	for _, issued := range []*client.WriteResult{&s.failover.first, &s.failover.second} {
		if *issued, err = s.gateways["a1"].Write(ctx, client.IssueToken{Account: account}); err != nil {
			return err
		}
		s.printObservation("issued %s for %s", issued.TokenID, account)
	}
	if err := s.verifyChecks(ctx, "first", s.failover.first.Token, resultValid, "a1", "b1", "c1"); err != nil {
		return err
	}
	return s.verifyChecks(ctx, "second", s.failover.second.Token, resultValid, "a1", "b1", "c1")
}

func (s *scenario) revokeWithLaggingFollowers(ctx context.Context) error {
	if err := s.cluster.SetBalancingSuspended(ctx, true); err != nil {
		return err
	}
	if err := s.cluster.TransferLeader(ctx, s.cluster.GetShard(account), "a1"); err != nil {
		return err
	}
	if err := s.setFollowerLag(ctx, followerLag); err != nil {
		return err
	}
	s.printObservation("a1 leads the account's shard; b1 and c1 apply its log %s late", followerLag)
	return s.revokeToken(ctx, "first", s.failover.first.TokenID, "a1")
}

func (s *scenario) setFollowerLag(ctx context.Context, lag time.Duration) error {
	if err := s.cluster.SetApplyDelay(ctx, "b1", lag); err != nil {
		return err
	}
	return s.cluster.SetApplyDelay(ctx, "c1", lag)
}

func (s *scenario) revokeToken(ctx context.Context, label, tokenID, gateway string) error {
	start := time.Now()
	if _, err := s.gateways[gateway].Write(ctx, client.RevokeToken{TokenID: tokenID}); err != nil {
		return err
	}
	s.printObservation("%s acknowledged the revocation of the %s token after %s", gateway, label, time.Since(start).Round(time.Millisecond))
	return nil
}

func (s *scenario) cutLeaderZone(ctx context.Context) error {
	time.Sleep(cutDelay)
	if err := s.cluster.Isolate("zone-a"); err != nil {
		return err
	}
	for start := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		if leader := s.cluster.GetLeaders(ctx)[s.cluster.GetShard(account)]; leader != "" && leader != "a1" {
			s.printObservation("the lagging follower %s became leader after %s", leader, time.Since(start).Round(time.Millisecond))
			return nil
		}
	}
	return fmt.Errorf("no follower became leader: %w", ctx.Err())
}

func (s *scenario) checkMajority(ctx context.Context) error {
	if err := s.verifyChecks(ctx, "first", s.failover.first.Token, resultRevoked, "b1", "c1"); err != nil {
		return err
	}
	if err := s.verifyChecks(ctx, "second", s.failover.second.Token, resultValid, "b1", "c1"); err != nil {
		return err
	}
	if err := s.setFollowerLag(ctx, 0); err != nil {
		return err
	}
	return s.revokeToken(ctx, "second", s.failover.second.TokenID, "b1")
}

func (s *scenario) checkMinority(ctx context.Context) error {
	checkContext, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	if result, err := s.gateways["a1"].Check(checkContext, s.failover.second.Token); client.ReasonOf(err) != client.ReasonUnavailable {
		return fmt.Errorf("check on the isolated a1: valid=%t, reason=%s, expected unavailable", result.Valid, client.ReasonOf(err))
	}
	s.printObservation("second token on a1, which has not seen its revocation: unavailable")

	writeContext, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	if _, err := s.gateways["a1"].Write(writeContext, client.IssueToken{Account: account}); client.ReasonOf(err) != client.ReasonUnavailable {
		return fmt.Errorf("write on the isolated a1: outcome=%s, expected no acknowledgement", client.OutcomeOf(err))
	}
	s.printObservation("write on a1: not acknowledged")
	return nil
}

func (s *scenario) healNetwork(ctx context.Context) error {
	if err := s.cluster.Heal(); err != nil {
		return err
	}
	if err := s.verifyChecks(ctx, "first", s.failover.first.Token, resultRevoked, "a1", "b1", "c1"); err != nil {
		return err
	}
	if err := s.verifyChecks(ctx, "second", s.failover.second.Token, resultRevoked, "a1", "b1", "c1"); err != nil {
		return err
	}
	return s.cluster.SetBalancingSuspended(ctx, false)
}
