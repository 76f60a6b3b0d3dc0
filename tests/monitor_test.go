package tests

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

const (
	reasonRevoked = tessalyv1.InvalidReason_INVALID_REASON_REVOKED

	monitorCheckInterval = 5 * time.Millisecond
	monitorCheckTimeout  = 2 * time.Second
	// confirmationCount is the number of further answers that waitForAnswers requires.
	confirmationCount = 20
)

// The states of a monitored token. They only increase.
const (
	stateIssued int32 = iota
	stateRevoking
	stateRevoked
)

// monitoredToken is a token whose issuance was acknowledged.
type monitoredToken struct {
	client.WriteResult
	state atomic.Int32
}

// monitor checks tokens on every gateway until the test ends, through unary calls and through the Go
// client's stream. It fails the test on any answer that the acknowledged writes do not allow.
type monitor struct {
	cluster *testCluster
	// answerCounts counts the answers of each gateway, refusals excluded.
	answerCounts map[string]*atomic.Int64
}

// checkFunc returns an answer, or an error if the gateway gave none.
type checkFunc func(ctx context.Context, secret string) (isValid bool, reason tessalyv1.InvalidReason, err error)

// startMonitor issues two tokens on a new account and monitors them. The test revokes the returned one.
// The other stays valid, which shows that gateways do not simply reject everything.
func (c *testCluster) startMonitor(account string) (*monitor, *monitoredToken) {
	control := &monitoredToken{WriteResult: c.createAccountWithToken(account)}
	subject := &monitoredToken{WriteResult: c.commitWrite(client.IssueToken{Account: account})}
	m := &monitor{cluster: c, answerCounts: map[string]*atomic.Int64{}}
	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	for _, name := range c.listGateways() {
		answerCount := &atomic.Int64{}
		m.answerCounts[name] = answerCount
		for _, check := range c.openCheckFuncs(name) {
			goroutines.Go(func() {
				for index := 0; ctx.Err() == nil; index++ {
					isAnswered, err := verifyCheck(ctx, check, []*monitoredToken{subject, control}[index%2])
					if err != nil {
						c.t.Errorf("gateway=%s: %v", name, err)
						return
					}
					if isAnswered {
						answerCount.Add(1)
					}
					time.Sleep(monitorCheckInterval)
				}
			})
		}
	}
	c.t.Cleanup(func() {
		cancel()
		goroutines.Wait()
	})
	m.waitForAnswers(c.listGateways()...)
	return m, subject
}

func (c *testCluster) openCheckFuncs(name string) []checkFunc {
	connection, registryClient := c.dialGateway(name), c.openGatewayClient(name)
	return []checkFunc{
		func(ctx context.Context, secret string) (bool, tessalyv1.InvalidReason, error) {
			response, err := sendCheck(ctx, connection, secret)
			return response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetInvalidReason(), err
		},
		func(ctx context.Context, secret string) (bool, tessalyv1.InvalidReason, error) {
			result, err := registryClient.Check(ctx, secret)
			return result.Valid, result.Reason, err
		},
	}
}

// verifyCheck makes one check, and returns an error if it got a wrong answer.
func verifyCheck(ctx context.Context, check checkFunc, token *monitoredToken) (isAnswered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorCheckTimeout)
	defer cancel()
	stateBefore := token.state.Load()
	isValid, reason, checkErr := check(ctx, token.Token)
	switch {
	case checkErr != nil && client.ReasonOf(checkErr) != client.ReasonUnavailable && client.ReasonOf(checkErr) != client.ReasonOverloaded:
		return false, fmt.Errorf("a check failed with an error that is not retryable: %w", checkErr)
	case checkErr != nil:
		return false, nil
	case isValid && stateBefore == stateRevoked:
		return true, fmt.Errorf("token_id=%s is valid in a check that started after its revocation was acknowledged", token.TokenID)
	case !isValid && (reason != reasonRevoked || token.state.Load() == stateIssued):
		return true, fmt.Errorf("token_id=%s is invalid with reason=%s, which no write explains", token.TokenID, reason)
	case !isValid:
		// This reply revealed the revocation, which binds all later checks as an acknowledgement does.
		token.state.Store(stateRevoked)
	}
	return true, nil
}

// revokeToken revokes token through the named gateway.
func (m *monitor) revokeToken(token *monitoredToken, gateway string) {
	c := m.cluster
	c.t.Helper()
	registryClient := c.openGatewayClient(gateway)
	token.state.CompareAndSwap(stateIssued, stateRevoking)
	_, err := registryClient.Write(c.ctx, client.RevokeToken{TokenID: token.TokenID})
	require.NoError(c.t, err)
	token.state.Store(stateRevoked)
}

// waitForAnswers waits until each named gateway has given confirmationCount further answers.
func (m *monitor) waitForAnswers(names ...string) {
	m.cluster.t.Helper()
	for _, name := range names {
		expected := m.answerCounts[name].Load() + confirmationCount
		m.cluster.waitUntil(func() error {
			if m.cluster.t.Failed() {
				m.cluster.t.FailNow()
			}
			if actual := m.answerCounts[name].Load(); actual < expected {
				return fmt.Errorf("gateway=%s: answer_count=%d, expected %d", name, actual, expected)
			}
			return nil
		})
	}
}
