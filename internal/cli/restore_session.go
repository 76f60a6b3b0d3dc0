package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/restore"
)

// approvalReadTimeout bounds the optional part of a status, so that a silent copy does not hold it up.
const approvalReadTimeout = time.Second

// restoreAuthority selects the profiles that a restore command needs.
type restoreAuthority int

const (
	liveAuthority restoreAuthority = iota
	vaultAuthority
	bothAuthorities
	// eitherAuthority uses each profile that is given.
	eitherAuthority
	// liveAuthorityWithHistory also uses the vault's profile if that is given.
	liveAuthorityWithHistory
)

// restoreSession holds a restore command's clients. The one of an authority that is not in use is nil.
type restoreSession struct {
	app   *application
	live  *client.Client
	vault *vaultClient
	// allowsMissingCopies approves a job without the revocations of the copies that do not send them.
	allowsMissingCopies bool
	// allowsUncheckedImage plans and approves a restore from unverified history.
	allowsUncheckedImage bool
	// acceptsReinstatedWrites approves a job whose plan requires that.
	acceptsReinstatedWrites bool
}

// runRestoreSession opens the clients of authority for the duration of run.
func (app *application) runRestoreSession(authority restoreAuthority, run func(*restoreSession) error) (err error) {
	usesLive, usesVault := authority != vaultAuthority, authority != liveAuthority
	if authority == eitherAuthority || authority == liveAuthorityWithHistory {
		usesVault = cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != ""
	}
	if authority == eitherAuthority {
		usesLive = app.getProfilePath() != ""
		if !usesLive && !usesVault {
			return newUsageError("no profile: pass --config FILE or --vault-config FILE, or set %s or %s", profileVariable, vaultProfileVariable)
		}
	}
	s := &restoreSession{app: app}
	if usesLive {
		if s.live, err = app.openClient(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.live.Close()) }()
	}
	if usesVault {
		if s.vault, err = app.openVaultClient(""); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.vault.Close()) }()
	}
	return run(s)
}

// restoreMethod is a method of vaultv1.RestoreServiceClient.
type restoreMethod[Request, Response any] func(vaultv1.RestoreServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// callRestoreCopies calls each copy of vault in parallel.
func callRestoreCopies[Request, Response any](ctx context.Context, vault *vaultClient, method restoreMethod[Request, Response], request Request) []copyResult[Response] {
	return callVaultCopies(ctx, vault, bindRestoreMethod(method, request))
}

func bindRestoreMethod[Request, Response any](method restoreMethod[Request, Response], request Request) func(context.Context, grpc.ClientConnInterface) (Response, error) {
	return func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error) {
		response, err := method(vaultv1.NewRestoreServiceClient(connection), ctx, request, grpc.MaxCallRecvMsgSize(restore.MaxPlanSize))
		if status.Code(err) == codes.OutOfRange {
			err = withExitCode(exitFailure, errors.New(status.Convert(err).Message()))
		}
		return response, err
	}
}

// selectError prefers a copy's refusal to another's silence.
func selectError(first, second error) error {
	if first == nil || second != nil && getExitCode(first) == exitUnavailable {
		return second
	}
	return first
}

// callAnyCopy returns the first success among all copies.
func (s *restoreSession) callAnyCopy(ctx context.Context, method restoreMethod[*vaultv1.RestoreJobRequest, *client.RestoreStatus], jobID string) (job *client.RestoreStatus, err error) {
	return callFirstCopy(ctx, s.vault, s.app.timeout, bindRestoreMethod(method, &vaultv1.RestoreJobRequest{JobId: jobID}))
}

func (s *restoreSession) getRestore(ctx context.Context, jobID string) (*client.RestoreStatus, error) {
	if s.live != nil {
		return s.live.GetRestore(ctx, jobID)
	}
	return s.callAnyCopy(ctx, vaultv1.RestoreServiceClient.GetRestore, jobID)
}

func (s *restoreSession) findOpenRestores(ctx context.Context) ([]*client.RestoreStatus, error) {
	if s.live != nil {
		return s.live.ListRestores(ctx)
	}
	list, err := callFirstCopy(ctx, s.vault, s.app.timeout, bindRestoreMethod(vaultv1.RestoreServiceClient.ListRestores, new(tessalyv1.ListRestoresRequest)))
	if status.Code(err) == codes.Unimplemented {
		err = errors.New("the vault runs an earlier release, so listing the open jobs needs the live operator's profile")
	}
	return list.GetRestores(), err
}

func (s *restoreSession) cancelRestore(ctx context.Context, jobID string) (*client.RestoreStatus, error) {
	if s.live != nil {
		return s.live.CancelRestore(ctx, jobID)
	}
	return s.callAnyCopy(ctx, vaultv1.RestoreServiceClient.CancelRestore, jobID)
}

func (s *restoreSession) planRestore(ctx context.Context, specification *tessalyv1.RestoreSpecification) (*vaultv1.RestorePlan, error) {
	plan, _, err := s.reviewRestore(ctx, &vaultv1.PlanRestoreRequest{Specification: specification})
	return plan, err
}

// reviewRestore returns a plan, and what an operator is shown of it.
func (s *restoreSession) reviewRestore(ctx context.Context, request *vaultv1.PlanRestoreRequest) (*vaultv1.RestorePlan, *restorePlanOutput, error) {
	return s.reviewRestoreWith(ctx, vaultv1.RestoreServiceClient.PlanRestore, request)
}

func (s *restoreSession) reviewRestoreWith(ctx context.Context, method planMethod, request *vaultv1.PlanRestoreRequest,
) (plan *vaultv1.RestorePlan, output *restorePlanOutput, err error) {
	request.AllowUncheckedImage = s.allowsUncheckedImage
	plan, source, err := s.findBestPlan(ctx, method, request)
	if err != nil {
		return nil, nil, err
	}
	output = newRestorePlanOutput(request, plan)
	if output.UnknownPrincipals, err = s.checkPrincipals(ctx, source, request.GetSpecification(), plan); err != nil {
		return nil, nil, err
	}
	output.EarlierWrites = findEarlierWrites(ctx, source, s.vault, request.GetSpecification())
	accounts := newPrincipalAccounts(source, s.app.timeout)
	accounts.load(ctx, slices.Collect(maps.Keys(plan.GetUndoneWrites())))
	output.PrincipalAccounts = accounts.accounts
	return plan, output, nil
}

// checkPrincipals refuses a principal of specification that source does not know. If plan lacks entries after the target time,
// which may name such principals, it returns them instead. A job with a block then needs an acceptance.
func (s *restoreSession) checkPrincipals(ctx context.Context, source *vaultClient, specification *tessalyv1.RestoreSpecification, plan *vaultv1.RestorePlan,
) (unknown []string, err error) {
	for _, principal := range slices.Concat(registry.ListChangedByPrincipals(specification), specification.GetBlockedPrincipals()) {
		if plan.GetUndoneWrites()[principal] > 0 || slices.Contains(unknown, principal) {
			continue
		}
		if _, err := source.checkPrincipal(ctx, s.app.timeout, principal); err != nil {
			if !plan.GetHistoryIncomplete() && plan.GetStaleSince() == nil {
				return nil, err
			}
			unknown = append(unknown, principal)
		}
	}
	return unknown, nil
}

// openRestore names the job in an error that leaves the outcome unknown.
func (s *restoreSession) openRestore(ctx context.Context, jobID string, restore client.Restore) (*client.RestoreStatus, error) {
	jobID = cmp.Or(jobID, client.GenerateRestoreJobID())
	job, err := s.live.OpenRestore(ctx, jobID, restore)
	if err != nil && getExitCode(err) == exitUnavailable {
		return nil, fmt.Errorf("%w; the job may be open, so run 'tessaly restore cancel %s'", err, jobID)
	}
	return job, err
}

func newMissingCopyError(cause error) error {
	return withExitCode(exitFailure, fmt.Errorf("a vault copy may have revocations that a recovery lost, and cannot send them; "+
		"repeat the command when it can, or pass --allow-missing-copies to let those tokens become valid: %w", cause))
}

// approveRestore succeeds if at least one copy has approved the job, which is enough to apply all of it. If it
// fails with an exit code other than exitUnavailable, no copy has.
func (s *restoreSession) approveRestore(ctx context.Context, jobID string, specification *tessalyv1.RestoreSpecification, plan *vaultv1.RestorePlan) error {
	if plan.GetMayLackRevocations() {
		// Only one copy applies each shard, and another may have archived more before a recovery. So each is awaited for as
		// long as it makes progress.
		for _, result := range callRestoreCopies(ctx, s.vault, vaultv1.RestoreServiceClient.ApproveRestore,
			&vaultv1.ApproveRestoreRequest{
				JobId: jobID, Specification: specification, ValidateOnly: true, ReapplyRevocations: true, AcceptReinstatedWrites: true,
				AllowMissingCopies: s.allowsMissingCopies, AllowUncheckedImage: s.allowsUncheckedImage,
			}) {
			if result.err != nil && plan.GetNeedsEveryCopy() && !s.allowsMissingCopies {
				return newMissingCopyError(result.err)
			} else if result.err != nil {
				s.app.printProgress("Warning: a copy has not compared its revocations with the cluster's: %v", result.err)
			}
		}
	}
	results := s.sendApproval(ctx, &vaultv1.ApproveRestoreRequest{
		JobId: jobID, Specification: specification, PlannedChanges: plan.GetChanges(), AcceptReinstatedWrites: s.acceptsReinstatedWrites,
		AllowMissingCopies: s.allowsMissingCopies, AllowUncheckedImage: s.allowsUncheckedImage,
	})
	var errs []error
	for _, result := range results {
		if result.err != nil {
			errs = append(errs, result.err)
		}
	}
	if len(errs) < len(results) {
		for _, err := range errs {
			s.app.printProgress("Warning: a copy has not approved the job, and cannot take it over: %v", err)
		}
		return nil
	}
	if slices.ContainsFunc(errs, func(err error) bool { return getExitCode(err) == exitUnavailable }) {
		return withExitCode(exitUnavailable, fmt.Errorf("%w\nrun 'tessaly restore approve %s' again, or cancel the job", errors.Join(errs...), jobID))
	}
	return errs[0]
}

// readApproval returns what the reachable copies know about a job, which is nothing without a vault profile. A shard
// is unservable only if every copy has answered, and each that has the approval says so.
func (s *restoreSession) readApproval(ctx context.Context, jobID string) *vaultv1.GetApprovalResponse {
	total := new(vaultv1.GetApprovalResponse)
	if s.vault == nil {
		return total
	}
	ctx, cancel := context.WithTimeout(ctx, approvalReadTimeout)
	defer cancel()
	results := callRestoreCopies(ctx, s.vault, vaultv1.RestoreServiceClient.GetApproval, &vaultv1.RestoreJobRequest{JobId: jobID})
	total.UnservableShards = listUnservableShards(results)
	for _, result := range results {
		total.Approval = cmp.Or(total.GetApproval(), result.value.GetApproval())
		for _, problem := range result.value.GetProblems() {
			total.Problems = append(total.Problems, fmt.Sprintf("vault copy %s: %s", result.copyName, problem))
		}
		if result.err != nil {
			total.Problems = append(total.Problems, result.err.Error())
		}
	}
	return total
}

func listUnservableShards(results []copyResult[*vaultv1.GetApprovalResponse]) (shards []uint32) {
	for _, result := range results {
		shards = append(shards, result.value.GetUnservableShards()...)
	}
	return slices.DeleteFunc(shards, func(shard uint32) bool {
		return slices.ContainsFunc(results, func(result copyResult[*vaultv1.GetApprovalResponse]) bool {
			return result.err != nil || result.value.GetApproval() != nil && !slices.Contains(result.value.GetUnservableShards(), shard)
		})
	})
}
