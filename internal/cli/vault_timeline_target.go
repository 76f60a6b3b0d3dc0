package cli

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/operator/eventfeed"
	"github.com/tessaly/registry/internal/vault/anomaly"
)

// Beyond either limit, the search for undone writes plans a restore's whole range instead of the accounts that it has written.
const (
	maxRestoredAccounts = 10_000
	maxRestoredRecords  = 100_000
)

var (
	errUnlistedRestore  = errors.New("the restore has a gap, or too many records to list")
	errOperatorRequired = errors.New("a restore has run since then, and only a vault operator can find out what it has undone")
)

// findTargetBeforeUndoneWrites returns the latest time, up to the suggestion's, whose restore brings back no write that another has
// undone. A plan is costly, so it covers only what the later restores to an earlier time have written.
func (app *application) findTargetBeforeUndoneWrites(ctx context.Context, vault *vaultClient, suggestion client.Restore) (time.Time, error) {
	for {
		restores, err := app.findRestoresSince(ctx, vault, suggestion)
		target := suggestion.TargetTime
		for index := 0; err == nil && index < len(restores.GetSeries()); index++ {
			request := app.buildUndoneWritesPlan(ctx, vault, suggestion, restores.GetSeries()[index].GetPrincipal())
			if request == nil {
				continue
			}
			result := callRestoreCopies(ctx, vault, vaultv1.RestoreServiceClient.PlanRestore, request)[0]
			if reinstated := newReinstatedWritesOutput(result.value); reinstated != nil && time.Time(reinstated.UndoTime).Before(target) {
				target = time.Time(reinstated.UndoTime)
			}
			if err = result.err; status.Code(err) == codes.PermissionDenied {
				err = errOperatorRequired
			}
		}
		if err != nil || target.Equal(suggestion.TargetTime) {
			return target, err
		}
		suggestion.TargetTime = target
	}
}

// findRestoresSince returns a series for each restore job that has written since the suggestion's time.
func (app *application) findRestoresSince(ctx context.Context, vault *vaultClient, suggestion client.Restore) (*vaultv1.Timeline, error) {
	// No difference between the clocks may hide the newest restore.
	request := &vaultv1.GetTimelineRequest{
		StartSecond: suggestion.TargetTime.Unix(), EndSecond: time.Now().AddDate(1, 0, 0).Unix(),
		Prefix: suggestion.Range.Prefix, Operation: logentry.FormatOperation(logentry.OperationType_OPERATION_TYPE_RESTORE),
	}
	return callFirstCopy(ctx, vault, app.timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.Timeline, error) {
		return vaultv1.NewAuditServiceClient(connection).GetTimeline(ctx, request)
	})
}

// buildUndoneWritesPlan returns the suggestion's plan for what principal has restored, or nil if that cannot have undone a write at
// or before the suggestion's time. Whatever the vault cannot tell about the job leaves the plan wider.
func (app *application) buildUndoneWritesPlan(ctx context.Context, vault *vaultClient, suggestion client.Restore, principal string) *vaultv1.PlanRestoreRequest {
	jobID, isJob := registry.CutRestorePrincipal(principal)
	if !isJob && principal != anomaly.OtherPrincipals {
		return nil
	}
	// The operator's own plan reports unverified history.
	request := &vaultv1.PlanRestoreRequest{Specification: suggestion.BuildSpecification(), AllowUncheckedImage: true}
	if !isJob {
		return request
	}
	response, _ := callFirstCopy(ctx, vault, app.timeout, bindRestoreMethod(vaultv1.RestoreServiceClient.GetApproval, &vaultv1.RestoreJobRequest{JobId: jobID}))
	if job := response.GetApproval().GetSpecification(); job != nil {
		names, err := registry.ResolveKeyRange(job.GetRange())
		suggested := registry.PrefixRange(suggestion.Range.Prefix)
		if !job.GetTargetTime().AsTime().Before(suggestion.TargetTime) || err == nil && !names.Overlaps(suggested) {
			return nil
		} else if err == nil && names.Intersect(suggested) == names {
			request.Specification.Range = job.GetRange()
		}
	}
	request.Accounts = app.listRestoredAccounts(ctx, vault, principal, suggestion.TargetTime)
	return request
}

// listRestoredAccounts returns nil if they are too many, or if the vault cannot list all of them.
func (app *application) listRestoredAccounts(ctx context.Context, vault *vaultClient, principal string, start time.Time) []string {
	horizon, err := vault.getEventHorizon(ctx, app.timeout, false)
	if err != nil {
		return nil
	}
	query := eventfeed.Query{
		Filter: &vaultv1.EventFilter{Principal: principal}, ShardCount: horizon.GetShardCount(),
		Start: eventfeed.Cursor{CommitTime: start.UnixNano()}, EndTime: horizon.GetTime().AsTime().UnixNano(), StallTimeout: descendantStallTimeout,
	}
	names, recordCount := map[string]bool{}, 0
	err = eventfeed.Read(ctx, vault.listEventSources(app.timeout), query, func(items []eventfeed.Item) error {
		for _, item := range items {
			if recordCount++; item.Gap != nil || recordCount > maxRestoredRecords || len(names) > maxRestoredAccounts {
				return errUnlistedRestore
			}
			names[item.Event.GetAccount()] = true
		}
		return nil
	})
	if err != nil {
		return nil
	}
	return slices.Collect(maps.Keys(names))
}
