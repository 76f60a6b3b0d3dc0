package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// fenceLifetime outlasts the deadline of every write that a fence refuses.
const fenceLifetime = registry.AuthorizationLifetime + time.Second

// authorizationFences has the names whose admin tokens must be checked again, because a write may just have withdrawn their
// access. The zero value is ready to use, and it is safe for concurrent use. See journal/bug-revoked-admin-token-commits-later.md.
type authorizationFences struct {
	mutex   sync.Mutex
	entries expiringMap[fencedName, authorizationFence]
	// ranges has the fences of restore jobs.
	ranges expiringMap[registry.NameRange, authorizationFence]
	// fencedCommits has the commits whose fences have been added, for as long as their requests are repeated.
	fencedCommits expiringMap[fencedCommit, struct{}]
	// clockSpan is the disagreement of the clocks at the last fence, which prolongs the deadlines.
	clockSpan time.Duration
}

type fencedName struct {
	name     string
	isPrefix bool
	// isForEarlierRequest is set if the requests that add the fence have withdrawn nothing themselves.
	isForEarlierRequest bool
}

type fencedCommit struct {
	name       fencedName
	commitHash uint64
}

// authorizationFence refuses a write that has reached the store by receiveTime, which is monotonic, or whose token was checked by
// checkTime. The first needs no agreement of the clocks, and the second covers a write that the network has delayed.
type authorizationFence struct {
	receiveTime time.Duration
	checkTime   int64
	commitHash  uint64
}

func (f *authorizationFences) addFences(now time.Duration, bounds clock.Interval, request *nodepb.CompleteRevocationRequest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fence := f.prepareFence(now, bounds)
	fence.commitHash = request.GetCommitHash()
	for _, account := range request.GetAccounts() {
		added, earlierCommitTime := fence, uint64(request.GetEarlierWithdrawalTimes()[account])
		added.commitHash = cmp.Or(earlierCommitTime, fence.commitHash)
		f.putFence(fencedName{name: account, isForEarlierRequest: earlierCommitTime != 0}, added)
	}
	if prefix := request.GetPrefix(); prefix != "" {
		f.putFence(fencedName{name: prefix, isPrefix: true}, fence)
	}
}

func (f *authorizationFences) addRangeFence(now time.Duration, bounds clock.Interval, names registry.NameRange) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fence := f.prepareFence(now, bounds)
	f.ranges.putEntry(names, fence)
}

// prepareFence returns a fence for the current time, and must precede its insertion.
func (f *authorizationFences) prepareFence(now time.Duration, bounds clock.Interval) authorizationFence {
	f.clockSpan = min(bounds.GetWidth(), registry.MaxWriteDelay)
	f.expireFences(now)
	f.fencedCommits.expire(now, fenceLifetime, math.MaxInt)
	return authorizationFence{receiveTime: now + registry.MaxAuthenticationAge, checkTime: bounds.Latest + int64(clock.MaxSkew)}
}

func (f *authorizationFences) expireFences(now time.Duration) {
	f.entries.expire(now, fenceLifetime+f.clockSpan, math.MaxInt)
	f.ranges.expire(now, fenceLifetime+f.clockSpan, math.MaxInt)
}

// putFence adds only the first fence of a commit, so that the repeats of any number of requests cannot starve a token that is valid again.
// That fence has outlasted every write which was authorized before the commit.
func (f *authorizationFences) putFence(name fencedName, fence authorizationFence) {
	commit := fencedCommit{name: name, commitHash: fence.commitHash}
	if _, isRepeat := f.fencedCommits.getEntry(commit); !isRepeat || fence.commitHash == 0 {
		f.entries.putEntry(name, fence)
	}
	f.fencedCommits.putEntry(commit, struct{}{})
}

// isFenced takes a write's principal, its authorization deadline, and the monotonic time at which it reached the store.
func (f *authorizationFences) isFenced(now time.Duration, principal *nodepb.Principal, deadline int64, receiveTime time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expireFences(now); f.entries.isEmpty() && f.ranges.isEmpty() {
		return false
	}
	isBeforeFence := func(fence authorizationFence) bool {
		return receiveTime <= fence.receiveTime || deadline-int64(registry.AuthorizationLifetime) <= fence.checkTime
	}
	isRefusedBy := func(name fencedName) bool {
		fence, found := f.entries.getEntry(name)
		return found && isBeforeFence(fence)
	}
	account := principal.GetAccount()
	for _, generation := range [...]map[registry.NameRange]authorizationFence{f.ranges.older, f.ranges.newer} {
		for names, fence := range generation {
			if account != "" && names.Contains(account) && isBeforeFence(fence) {
				return true
			}
		}
	}
	for index := range len(account) {
		if isRefusedBy(fencedName{name: account[:index+1], isPrefix: true}) {
			return true
		}
	}
	return isRefusedBy(fencedName{name: account}) || isRefusedBy(fencedName{name: account, isForEarlierRequest: true}) ||
		isRefusedBy(fencedName{name: principal.GetName()})
}

// isAuthorizationStale reports whether the gateway must check the credential of a write again.
func (s *Store) isAuthorizationStale(request *nodepb.WriteRequest, receiveTime time.Duration) bool {
	if slices.ContainsFunc(request.GetPrincipal().GetDenyEntries(), s.options.IsDenied) {
		return true
	}
	deadline := request.GetAuthorizationDeadline()
	return deadline != 0 && (s.options.MajorityTime.Read().Earliest > deadline || s.mayLackFence(request) ||
		s.authorizationFences.isFenced(s.options.Clock.Monotonic(), request.GetPrincipal(), deadline, receiveTime))
}

// mayLackFence reports whether another store may have led the shard, and received a fence, since the request's credential was checked.
func (s *Store) mayLackFence(request *nodepb.WriteRequest) bool {
	if request.GetAuthorizationTerm() == 0 {
		return false
	}
	running, err := s.findLeader(request.GetShard())
	return err != nil || running.term != request.GetAuthorizationTerm()
}

func (s *shardService) CompleteRevocation(ctx context.Context, request *nodepb.CompleteRevocationRequest) (*nodepb.CompleteRevocationResponse, error) {
	options := &s.store.options
	s.store.authorizationFences.addFences(options.Clock.Monotonic(), options.MajorityTime.Read(), request)
	_, err := s.store.Submit(ctx, request.GetShard(), Task{
		Priority: PriorityRevocation, ObservedCommitTime: request.GetReportedCommitTime(), ByteCount: request.SizeVT(),
		Evaluate: func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error) {
			return registry.EndIssuancePause(reader, environment, request.GetPrefix(), request.GetShardCommitTime(), request.GetReportedCommitTime())
		},
	})
	return &nodepb.CompleteRevocationResponse{}, err
}

// FenceAdminTokens covers the writes whose deadlines the span of the clocks has prolonged. The vault has waited for the others.
func (s *restoreApplyService) FenceAdminTokens(ctx context.Context, request *nodepb.GetRestoreJobsRequest) (*nodepb.RestoreJobsResponse, error) {
	return submitRestoreCall(ctx, s.store, buildControlTask(""), request, addJobFences(s.store, registry.GetRestoreJobs))
}

// addJobFences extends evaluate to fence the admin tokens in the range of its job while the clocks disagree.
func addJobFences[Request restoreRequest](s *Store, evaluate restoreEvaluator[Request]) restoreEvaluator[Request] {
	return func(reader registry.Reader, environment registry.Environment, request Request) (registry.RestoreOutcome, error) {
		outcome, err := evaluate(reader, environment, request)
		bounds := s.options.MajorityTime.Read()
		for _, job := range outcome.Response.GetJobs() {
			// A job that was cancelled before it was opened has no specification.
			if names, rejection := registry.ValidateRestoreSpecification(job.GetSpecification()); rejection == nil && bounds.GetWidth() > 0 {
				s.authorizationFences.addRangeFence(s.options.Clock.Monotonic(), bounds, names)
			}
		}
		return outcome, err
	}
}
