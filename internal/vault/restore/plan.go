package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// otherPrincipals sums the undone writes of the principals beyond registry.MaxReportEntries.
const otherPrincipals = "(others)"

// MaxPlanSize is the message size that a caller accepts for a plan. It fits a list of 4 million names of any length.
const MaxPlanSize = 1 << 30

// PlanRestore counts what a restore would change on this node's shards. It reads no document. The error wraps
// history.ErrNotCovered if the history of a shard does not cover the target time. visitDiff may be nil.
func (m *Manager) PlanRestore(ctx context.Context, request *vaultv1.PlanRestoreRequest, visitDiff DiffFunc) (*vaultv1.RestorePlan, error) {
	shardCount, err := m.getShardCount()
	jobs := make([]*logentry.RestoreJobRow, shardCount)
	if err == nil && request.GetJobId() != "" {
		jobs, err = m.readFencedJobs(ctx, request.GetJobId(), request.GetSpecification())
	}
	if err != nil {
		return nil, err
	}
	shards := m.options.Archive.ListShards()
	plans := make([]*vaultv1.RestorePlan, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for index, shard := range shards {
		group.Go(func() (err error) {
			plans[index], err = m.planShard(ctx, shard, jobs[shard.GetNumber()], request, visitDiff)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return MergePlans(request, plans), nil
}

// planShard compares the target time with the fence of job, or with the present if job is nil.
func (m *Manager) planShard(ctx context.Context, shard *history.Shard, job *logentry.RestoreJobRow, request *vaultv1.PlanRestoreRequest, visitDiff DiffFunc,
) (*vaultv1.RestorePlan, error) {
	c, err := newComparison(ctx, shard, request.GetSpecification(), request.GetAllowUncheckedImage())
	if err != nil {
		return nil, err
	}
	// After a gap, the newest known state is older than the head. The head is read first, because both advance.
	headSequence := shard.GetHead().GetSequence()
	plan, position := newPlan(), &logentry.Position{Sequence: c.getLastSequence()}
	if position.CommitTime, err = shard.GetCommitTime(position.GetSequence()); err != nil {
		return nil, err
	}
	if live, err := m.options.FindLeader.ReadPosition(ctx, shard.GetNumber()); err != nil {
		plan.StaleSince = timestamppb.New(time.Unix(0, position.GetCommitTime()))
	} else if live.GetCommitTime() > position.GetCommitTime() {
		position = live
	}
	compared := position
	if job != nil {
		compared, plan.JobId = getFencePosition(job), job.GetJobId()
	}
	if err := c.selectState(ctx, m.options.FindLeader, compared); err != nil {
		return nil, err
	}
	endsAtGap := job == nil && compared.GetSequence() < headSequence
	plan.HistoryIncomplete = c.usesLiveRows || endsAtGap || !c.hasEntriesThrough(compared.GetSequence())
	plan.MayLackRevocations = c.mayLackRevocations()
	recovery, err := shard.ReadRecovery(ctx, c.getLastSequence())
	if err != nil {
		return nil, fmt.Errorf("read recovery: shard=%d: %w", shard.GetNumber(), err)
	}
	plan.NeedsEveryCopy = recovery.GetStartSequence() > c.targetSequence
	specification := request.GetSpecification()
	c.selection, c.skipsUnknownOrigins = m.newLineage(specification, c.principals), true
	p := &planner{
		suspects:    m.newLineage(specification, listNamedPrincipals(specification)),
		blocked:     &lineage{findIssuance: m.options.FindIssuance, named: specification.GetBlockedPrincipals()},
		laterTokens: m.newSeparateLineages(specification),
		comparison:  c, request: request, plan: plan, visitDiff: visitDiff,
		ancestorIssuances: map[token.ID]*history.Version{}, reinstatedWrites: map[writeID]bool{},
	}
	if p.wildcards, err = shard.LoadWildcards(ctx); err != nil {
		return nil, err
	}
	if p.possibleWriters, err = p.listPossibleWriters(ctx); err != nil {
		return nil, err
	}
	if err := p.planChanges(ctx); err != nil {
		return nil, fmt.Errorf("plan shard=%d: %w", shard.GetNumber(), err)
	}
	if plan.GetStaleSince() == nil {
		// The live sweep may be ahead of the archived watermark, so the revocations of expired tokens are not counted.
		for _, err := range c.scanLostRevocations(ctx, m.options.FindLeader, registry.RevocationKinds, max(c.watermark, token.ExpiryAt(time.Unix(0, position.GetCommitTime())))) {
			if err != nil {
				return nil, fmt.Errorf("plan shard=%d: %w", shard.GetNumber(), err)
			}
			plan.Changes.RevocationsReapplied++
		}
	}
	keptCount, err := c.countRevocations(ctx)
	plan.KeptRevocationCount += keptCount
	return plan, err
}

func newPlan() *vaultv1.RestorePlan {
	return &vaultv1.RestorePlan{
		Changes: new(tessalyv1.RestoreReport), UndoneWrites: map[string]uint64{}, ReinstatedWrites: map[string]uint64{}, RemovedTokens: map[string]uint64{},
		DescendantPrincipals: map[string]string{},
	}
}

// planner adds the steps of one shard to a plan.
type planner struct {
	*comparison
	request   *vaultv1.PlanRestoreRequest
	plan      *vaultv1.RestorePlan
	visitDiff DiffFunc
	wildcards map[token.Digest]*logentry.RevocationRow
	// suspects traces the writes that the plan undoes to the named principals, and blocked traces those that it brings back, which
	// precede the target time, to the blocked ones.
	suspects, blocked *lineage
	// laterTokens has a lineage from the target time for each blocked principal alone. The blocked ones include its tokens.
	laterTokens map[string]*lineage
	// possibleWriters are the blocked principals that can have made a write which the shard's history lacks.
	possibleWriters []string
	// ancestorIssuances is the cache of findAncestorIssuance.
	ancestorIssuances map[token.ID]*history.Version
	// reinstatedWrites is the set of those that the plan counts for the current account.
	reinstatedWrites map[writeID]bool
}

// listRanges returns the whole range, or one for each of the request's accounts that can be in it and on the shard.
func (p *planner) listRanges() (ranges []registry.NameRange) {
	if len(p.request.GetAccounts()) == 0 {
		return []registry.NameRange{p.names}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(p.request.GetAccounts()))) {
		if p.names.Contains(name) && token.SlotOf(name).Shard(p.shard.GetState().GetShardCount()) == p.shard.GetNumber() {
			ranges = append(ranges, selectName(name))
		}
	}
	return ranges
}

func (p *planner) planChanges(ctx context.Context) error {
	for _, names := range p.listRanges() {
		for account, err := range p.scanAccountRange(ctx, names) {
			if err == nil {
				err = p.planAccount(ctx, account)
			}
			if err != nil {
				return err
			}
		}
	}
	for principal := range p.plan.GetUndoneWrites() {
		if found, err := p.suspects.findOrigin(ctx, principal); err != nil {
			return err
		} else if found.principal != "" && found.principal != principal {
			p.plan.DescendantPrincipals[principal] = found.principal
		}
	}
	return nil
}

// restrictBlockedAccount changes the target of a blocked token's account to what the live cluster will make of it.
func (p *planner) restrictBlockedAccount(account *accountChanges) error {
	for _, uid := range account.blockedUIDs {
		if uid != account.target.GetUid() {
			continue
		}
		live, err := account.decodeLiveRow()
		if err != nil {
			return err
		}
		access := registry.GetAccountAccess(account.target, uid).RestrictTo(registry.GetAccountAccess(live, uid))
		account.target.Scopes, account.target.Disabled = access.Scopes, access.Disabled
	}
	return nil
}

func (p *planner) planAccount(ctx context.Context, account *accountChanges) error {
	if err := p.restrictBlockedAccount(account); err != nil {
		return err
	}
	clear(p.ancestorIssuances)
	clear(p.reinstatedWrites)
	var regained regainedAccess
	hasSteps, grantsAccess, hasBlocks := false, false, len(p.request.GetSpecification().GetBlockedPrincipals()) > 0
	err := p.emitSteps(ctx, account, func(s step) error {
		if restoration := s.message.GetRestoreToken(); restoration != nil && !s.isLiveToken && slices.Contains(account.blockedUIDs, restoration.GetAccountUid()) {
			return nil
		}
		if p.isRevokedByWildcard(account.name, s) {
			if err := p.countWildcardRevocation(ctx, token.ID(s.message.GetRestoreToken().GetTokenId())); err != nil {
				return err
			}
		}
		hasSteps, grantsAccess = true, grantsAccess || s.grantsAccess()
		s.addTo(p.plan.GetChanges())
		if hasBlocks {
			regained.addStep(s)
		}
		if err := p.describeStep(ctx, account, s); err != nil {
			return err
		}
		return p.planReinstatedWrites(ctx, s)
	})
	if err != nil || !hasSteps {
		return err
	}
	p.plan.RequiresAcceptance = p.plan.GetRequiresAcceptance() || hasBlocks && p.plan.GetHistoryIncomplete()
	if err := p.planBlockedWrites(ctx, account, &regained); err != nil {
		return err
	}
	for _, writer := range account.writers {
		// The sweep has no principal.
		if writer.Principal != "" {
			addWriteCount(p.plan.GetUndoneWrites(), p.suspects.named, writer.Principal, uint64(writer.WriteCount))
		}
	}
	if grantsAccess && !account.target.GetDisabled() {
		addRegrantedAccounts(p.plan, p.request, 1, account.name)
		if registry.HasReservedScope(account.target.GetScopes()) {
			addAdminAccounts(p.plan, 1, account.name)
		}
	}
	return nil
}

// isRevokedByWildcard reports whether the step recreates a token that is revoked by its SHA-256.
func (p *planner) isRevokedByWildcard(name string, s step) bool {
	restoration := s.message.GetRestoreToken()
	if restoration == nil || s.isLiveToken {
		return false
	}
	wildcard := p.wildcards[token.ID(restoration.GetTokenId()).Digest()]
	return wildcard != nil && registry.IsUnderRevokerPrefixes(name, wildcard.GetRevokerPrefixes())
}

// countWildcardRevocation counts the token's revocation, unless one of its ID is there for countRevocations.
func (p *planner) countWildcardRevocation(ctx context.Context, id token.ID) error {
	for _, err := range p.shard.ScanKeyHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, id)) {
		return err
	}
	p.plan.KeptRevocationCount++
	return nil
}

// grantsAccess reports whether the step can make a token valid, or give it a scope.
func (s *step) grantsAccess() bool {
	if restoration := s.message.GetRestoreToken(); restoration != nil {
		return !s.isLiveToken && restoration.GetAccountUid() == s.message.GetTargetUid()
	}
	target := s.message.GetRestoreAccount().GetRow()
	return !registry.GetAccountAccess(target, target.GetUid()).IsWithin(registry.GetAccountAccess(s.liveAccount, target.GetUid()))
}

// addTo counts the step as the live cluster will.
func (s *step) addTo(report *tessalyv1.RestoreReport) {
	report.RestoredBytes += uint64(s.getSize())
	switch {
	case s.message.GetRemoveToken() != nil:
		report.TokensRemoved++
	case s.message.GetRestoreToken() != nil && s.isLiveToken:
		report.TokensReverted++
	case s.message.GetRestoreToken() != nil:
		report.TokensRecreated++
	case s.liveAccount.GetUid() == s.message.GetTargetUid():
		report.AccountsReverted++
	default:
		if s.liveAccount != nil {
			report.AccountsRemoved++
		}
		if s.message.GetTargetUid() != 0 {
			report.AccountsRecreated++
		}
	}
}

// countRevocations counts the range's revocations in the archived entries after the target time.
func (c *comparison) countRevocations(ctx context.Context) (count uint64, err error) {
	last := c.getLastSequence()
	if count, err = c.shard.CountRevocations(ctx, convertNameRange(c.names), c.targetSequence, last); err != nil || c.shard.GetNumber() != 0 {
		return count, err
	}
	// Every shard has the revocations by prefix.
	for change, err := range c.shard.ScanKindChanges(ctx, logentry.KindPrefixRevocation, c.targetSequence, last) {
		if err != nil {
			return 0, fmt.Errorf("count revocations by prefix: %w", err)
		}
		if change.After != nil && registry.PrefixRange(string(change.Key[1:])).Overlaps(c.names) {
			count++
		}
	}
	return count, nil
}

// MergePlans returns the sum of the plans of disjoint sets of shards.
func MergePlans(request *vaultv1.PlanRestoreRequest, parts []*vaultv1.RestorePlan) *vaultv1.RestorePlan {
	total, named := newPlan(), listNamedPrincipals(request.GetSpecification())
	total.JobId = request.GetJobId()
	for _, part := range parts {
		if part.GetJobId() != request.GetJobId() {
			total.JobId = ""
		}
		registry.AddRestoreReport(total.GetChanges(), part.GetChanges())
		total.KeptRevocationCount += part.GetKeptRevocationCount()
		addRegrantedAccounts(total, request, part.GetRegrantedAccountCount(), part.GetRegrantedAccounts()...)
		addAdminAccounts(total, part.GetRegrantedAdminAccountCount(), part.GetRegrantedAdminAccounts()...)
		for principal, count := range part.GetUndoneWrites() {
			addWriteCount(total.GetUndoneWrites(), named, principal, count)
		}
		for principal, count := range part.GetReinstatedWrites() {
			addWriteCount(total.GetReinstatedWrites(), named, principal, count)
		}
		for principal, count := range part.GetRemovedTokens() {
			addWriteCount(total.GetRemovedTokens(), named, principal, count)
		}
		for principal, ancestor := range part.GetDescendantPrincipals() {
			if total.GetUndoneWrites()[principal] > 0 {
				total.DescendantPrincipals[principal] = ancestor
			}
		}
		lowerFirstReinstatedTime(total, part.GetFirstReinstatedTime())
		total.MayLackRevocations = total.GetMayLackRevocations() || part.GetMayLackRevocations()
		total.RequiresAcceptance = total.GetRequiresAcceptance() || part.GetRequiresAcceptance()
		total.NeedsEveryCopy = total.GetNeedsEveryCopy() || part.GetNeedsEveryCopy()
		total.HistoryIncomplete = total.GetHistoryIncomplete() || part.GetHistoryIncomplete()
		if since := part.GetStaleSince(); since != nil && (total.GetStaleSince() == nil || since.AsTime().Before(total.GetStaleSince().AsTime())) {
			total.StaleSince = since
		}
	}
	slices.Sort(total.GetRegrantedAdminAccounts())
	slices.Sort(total.GetRegrantedAccounts())
	return total
}

func addRegrantedAccounts(plan *vaultv1.RestorePlan, request *vaultv1.PlanRestoreRequest, count uint64, names ...string) {
	if !request.GetListAllRegrantedAccounts() {
		names = names[:min(len(names), registry.MaxReportEntries-len(plan.GetRegrantedAccounts()))]
	}
	plan.RegrantedAccountCount += count
	plan.RegrantedAccounts = append(plan.RegrantedAccounts, names...)
}

func addAdminAccounts(plan *vaultv1.RestorePlan, count uint64, names ...string) {
	plan.RegrantedAdminAccountCount += count
	listed := plan.GetRegrantedAdminAccounts()
	plan.RegrantedAdminAccounts = slices.Concat(listed, names[:min(len(names), registry.MaxReportEntries-len(listed))])
}

func listNamedPrincipals(specification *tessalyv1.RestoreSpecification) []string {
	return slices.Concat(registry.ListChangedByPrincipals(specification), specification.GetBlockedPrincipals())
}

// addWriteCount never sums a named principal under otherPrincipals, whose writes count as legitimate.
func addWriteCount(counts map[string]uint64, named []string, principal string, count uint64) {
	if _, isListed := counts[principal]; !isListed && len(counts) >= registry.MaxReportEntries && !slices.Contains(named, principal) {
		principal = otherPrincipals
	}
	counts[principal] += count
}
