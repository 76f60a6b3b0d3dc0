package tests

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// countWaitingChecks returns how many checks waited for a grant at the named gateway while check ran.
func (c *testCluster) countWaitingChecks(name string, check func(context.Context) error) (float64, error) {
	const metric = "tessaly_gateway_waiting_checks_total"
	countBefore := c.readMetric(name, metric)
	err := check(c.ctx)
	return c.readMetric(name, metric) - countBefore, err
}

// waitForLeasePath repeats check until the named gateway answers it without waiting.
func (c *testCluster) waitForLeasePath(name string, check func(context.Context) error) {
	c.t.Helper()
	c.waitUntil(func() error {
		count, err := c.countWaitingChecks(name, check)
		if count > 0 {
			return fmt.Errorf("gateway=%s: waiting_check_count=%v, expected the lease path", name, count)
		}
		return err
	})
}

// requireBarrierPath requires that the named gateway answers no repetition of check from its leases.
func (c *testCluster) requireBarrierPath(name string, check func(context.Context) error) {
	c.t.Helper()
	c.waitForLeases()
	for range confirmationCount {
		c.waitUntil(func() error {
			count, err := c.countWaitingChecks(name, check)
			require.True(c.t, err != nil || count > 0, "gateway=%s answered on the lease path, expected the barrier path", name)
			return err
		})
	}
}

// Every caller in this test is on the gateway's own host.
func TestTrustSettingsSelectTheCheckPath(t *testing.T) {
	t.Parallel()
	defaults := config.DefaultNode().Gateway
	for name, scenario := range map[string]struct {
		trustSameHostCallers, trustOwnClock           bool
		isLeasedWithSendTime, isLeasedWithoutSendTime bool
	}{
		"defaults":                {defaults.TrustSameHostCallers, defaults.TrustOwnClock, false, false},
		"trust_same_host_callers": {true, false, true, false},
		"trust_own_clock":         {false, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{EnableLeases: true, ConfigOverrides: map[string]any{
				"gateway.trust_same_host_callers": scenario.trustSameHostCallers, "gateway.trust_own_clock": scenario.trustOwnClock,
			}})
			issued := c.createAccountWithToken(ledgerAccount)
			for hasSendTime, isLeased := range map[bool]bool{true: scenario.isLeasedWithSendTime, false: scenario.isLeasedWithoutSendTime} {
				for _, check := range c.openGRPCChecks("a1", issued.Token, hasSendTime) {
					if isLeased {
						c.waitForLeasePath("a1", check)
					} else {
						c.requireBarrierPath("a1", check)
					}
				}
			}
			c.commitWrite(client.RevokeToken{TokenID: issued.TokenID})
			c.requireInvalid(issued.Token, reasonRevoked)
		})
	}
}

// openGRPCChecks returns a unary and a streamed check of a valid token.
func (c *testCluster) openGRPCChecks(gateway, secret string, hasSendTime bool) []func(context.Context) error {
	service := tessalyv1.NewCheckServiceClient(c.dialGateway(gateway))
	streamClient := c.openClient(func(options *client.Options) {
		options.Endpoints, options.OmitSendTime = []client.Endpoint{{Address: c.getNode(gateway).GRPCAddress}}, !hasSendTime
	})
	return []func(context.Context) error{
		func(ctx context.Context) error {
			request := &tessalyv1.CheckRequest{Token: secret}
			if hasSendTime {
				request.SendTimeUnixNanos = time.Now().UnixNano()
			}
			response, err := service.Check(ctx, request)
			require.True(c.t, err != nil || response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID, "response=%v", response)
			return err
		},
		func(ctx context.Context) error {
			result, err := streamClient.Check(ctx, secret)
			require.True(c.t, err != nil || result.Valid, "result=%v", result)
			return err
		},
	}
}

// A send time protects against a paused machine only if it is plausible and comes from another kernel.
func TestImplausibleSendTimeTakesTheBarrierPath(t *testing.T) {
	c := startCluster(t, devcluster.Options{EnableLeases: true})
	issued := c.createAccountWithToken(ledgerAccount)
	service := tessalyv1.NewCheckServiceClient(c.dialGateway("a1"))
	buildCheck := func(readSendTime func() int64) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := service.Check(ctx, &tessalyv1.CheckRequest{Token: issued.Token, SendTimeUnixNanos: readSendTime()})
			return err
		}
	}
	c.waitForLeasePath("a1", buildCheck(func() int64 { return time.Now().UnixNano() }))
	c.requireBarrierPath("a1", buildCheck(func() int64 { return time.Now().Add(-time.Hour).UnixNano() }))
	c.requireBarrierPath("a1", buildCheck(func() int64 { return time.Now().UnixMilli() }))
}
