package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/operator/eventfeed"
)

// descendantStallTimeout is short, because the commands that use it report a gap by themselves.
const descendantStallTimeout = 2 * time.Second

func (c *vaultClient) newIssuanceTracer(timeout time.Duration, principals ...string) *eventfeed.IssuanceTracer {
	tracer := &eventfeed.IssuanceTracer{Principals: principals}
	for index, source := range c.listEventSources(timeout) {
		tracer.Copies = append(tracer.Copies, eventfeed.Copy{
			ListEvents: source,
			ListDerivedIssuances: func(ctx context.Context, request *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
				return callFirstCopy(ctx, c.selectCopy(index), timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.IssuancePage, error) {
					return vaultv1.NewEventServiceClient(connection).ListDerivedIssuances(ctx, request)
				})
			},
		})
	}
	return tracer
}

// traceAdminTokens returns the admin tokens that descend from principals in the query's interval. Each is a principal of its own.
func (c *vaultClient) traceAdminTokens(ctx context.Context, timeout time.Duration, query eventfeed.Query, principals ...string) (eventfeed.IssuedTokens, error) {
	tracer := c.newIssuanceTracer(timeout, slices.DeleteFunc(slices.Clone(principals), func(principal string) bool {
		return !registry.CanIssueAdminTokens(principal)
	})...)
	tracer.TracesOnlyAdminTokens = true
	return tracer.Trace(ctx, query)
}

// errIncompleteBlock means that a job would block only some of the admin tokens that descend from its blocked principals.
var errIncompleteBlock = errors.New("the vault cannot list all admin tokens that a blocked operator has issued since the target time")

// traceBlockedPrincipals returns the admin tokens that it has found also with an error, which wraps errIncompleteBlock.
func (s *restoreSession) traceBlockedPrincipals(ctx context.Context, restore *client.Restore) (found eventfeed.IssuedTokens, err error) {
	horizon, err := s.vault.getEventHorizon(ctx, s.app.timeout, true)
	if err == nil {
		found, err = s.vault.traceAdminTokens(ctx, s.app.timeout, eventfeed.Query{
			ShardCount: horizon.GetShardCount(), Start: eventfeed.Cursor{CommitTime: max(restore.TargetTime.UnixNano()+1, 0)},
			EndTime: horizon.GetTime().AsTime().UnixNano(), StallTimeout: s.app.timeout,
		}, restore.BlockedPrincipals...)
	}
	if err == nil && len(found.Gaps) > 0 {
		err = withExitCode(exitFailure, fmt.Errorf("shard=%d has a gap with reason=%s, see 'tessaly vault status'", found.Gaps[0].Shard, newEventGap(found.Gaps[0]).Reason))
	}
	if err != nil {
		return found, fmt.Errorf("%w: %w", errIncompleteBlock, err)
	}
	return found, nil
}

// blockDescendants adds to the blocked principals the admin tokens that descend from them since the target time, and are not
// revoked. The stores know a principal only by its name. With errIncompleteBlock, it has added those that the vault has.
func (s *restoreSession) blockDescendants(ctx context.Context, restore *client.Restore) error {
	if !slices.ContainsFunc(restore.BlockedPrincipals, registry.CanIssueAdminTokens) {
		return nil
	} else if s.vault == nil {
		s.app.printProgress("Warning: without a vault profile, the job does not block the admin tokens that a blocked operator has issued.")
		return nil
	}
	found, traceErr := s.traceBlockedPrincipals(ctx, restore)
	for _, event := range found.Issuances {
		principal := registry.TokenPrincipalPrefix + event.GetTokenId()
		record, err := s.live.GetToken(ctx, event.GetTokenId())
		switch {
		case client.ReasonOf(err) == client.ReasonNotFound || slices.Contains(restore.BlockedPrincipals, principal):
		case err != nil:
			return fmt.Errorf("read token_id=%s, which descends from a blocked principal: %w", event.GetTokenId(), err)
		case record.State == client.StateRevoked || record.State == client.StateExpired:
		case len(restore.BlockedPrincipals) == registry.MaxBlockedPrincipals:
			return withExitCode(exitFailure, fmt.Errorf("with the admin tokens that they have issued, the blocked principals exceed %d; "+
				"first revoke those with 'tessaly token revoke --issued-by'", registry.MaxBlockedPrincipals))
		default:
			restore.BlockedPrincipals = append(slices.Clip(restore.BlockedPrincipals), principal)
			restore.DescendantPrincipals = append(restore.DescendantPrincipals, principal)
		}
	}
	return traceErr
}

// completeBlocks is blockDescendants, except that the repeat of an opening takes the descendants from the job with jobID.
func (s *restoreSession) completeBlocks(ctx context.Context, jobID string, restore *client.Restore) error {
	if namedCount := len(restore.BlockedPrincipals); jobID != "" && slices.ContainsFunc(restore.BlockedPrincipals, registry.CanIssueAdminTokens) {
		job, _ := s.live.GetRestore(ctx, jobID) // The opening reports a failure.
		if blocked := job.GetSpecification().GetBlockedPrincipals(); slices.Equal(blocked[:min(len(blocked), namedCount)], restore.BlockedPrincipals) {
			restore.BlockedPrincipals, restore.DescendantPrincipals = blocked, job.GetSpecification().GetDescendantPrincipals()
			return nil
		}
	}
	return s.blockDescendants(ctx, restore)
}
