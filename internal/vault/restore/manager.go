package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/retention"
)

// maxParallelShards bounds the shards of one plan, and those of all jobs, that a node compares at once. A
// transfer holds up to four batches of documents.
const maxParallelShards = 64

// Options configures a Manager.
type Options struct {
	Archive      *history.Archive
	FindLeader   FindLeaderFunc
	FindIssuance FindIssuanceFunc
	// Directory holds the approvals.
	Directory string
	// CopyIndex is this copy's number among CopyCount copies. Every copy must have a different one.
	CopyIndex, CopyCount int
	// CopyNames has CopyCount elements.
	CopyNames []string
	Clock     retention.Clock
	Logger    *slog.Logger
}

// Manager plans, approves and applies restores for the shards of one vault node. It is safe for concurrent use.
type Manager struct {
	options       Options
	transferSlots *semaphore.Weighted
	// mergeSlots is apart from transferSlots, so that no restore delays a revocation.
	mergeSlots *semaphore.Weighted
	// wake tells Run that jobs has a new element.
	wake chan struct{}
	// unreadableApprovals is constant, and has the error of each approval that NewManager could not read, by job ID.
	unreadableApprovals map[string]error

	// mutex guards pendingApprovals, jobs and their fields, and serializes writes to Directory.
	mutex sync.Mutex
	jobs  map[string]*approvedJob
	// pendingApprovals is the set of the requests that ApproveRestore is handling.
	pendingApprovals map[*vaultv1.ApproveRestoreRequest]struct{}
}

// approvedJob is an approval and the condition of its runners.
type approvedJob struct {
	// approval is replaced, never modified.
	approval  *vaultv1.RestoreApproval
	isStarted bool
	// problems has the last error of each shard whose last attempt failed.
	problems map[uint32]error
}

// NewManager loads the approvals. It applies none before Run.
func NewManager(options Options) (*Manager, error) {
	approvals, unreadable, err := loadApprovals(options.Directory)
	if err != nil {
		return nil, err
	}
	m := &Manager{
		options: options, transferSlots: semaphore.NewWeighted(maxParallelShards), mergeSlots: semaphore.NewWeighted(maxParallelShards),
		wake: make(chan struct{}, 1), jobs: map[string]*approvedJob{},
		unreadableApprovals: unreadable, pendingApprovals: map[*vaultv1.ApproveRestoreRequest]struct{}{},
	}
	for jobID, err := range unreadable {
		options.Logger.Error("an approval is unreadable; if its job is still open, approve it again", "job_id", jobID, "error", err)
	}
	for _, approval := range approvals {
		m.addJob(approval)
	}
	return m, nil
}

func (m *Manager) addJob(approval *vaultv1.RestoreApproval) {
	m.jobs[approval.GetJobId()] = &approvedJob{approval: approval, problems: map[uint32]error{}}
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// Run applies the approved jobs, those of an earlier process included, and follows the cluster's recoveries, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.followRecoveries(ctx) })
	// A node that has lost its archive learns its shards from a store.
	for len(m.options.Archive.ListShards()) == 0 {
		if sleep(ctx, jobPollInterval) != nil {
			return
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.wake:
		}
		m.mutex.Lock()
		for _, job := range m.jobs {
			if approval := job.approval; !job.isStarted && !approval.GetClosed() {
				job.isStarted = true
				tasks.Go(func() { m.runJob(ctx, job, approval) })
			}
		}
		m.mutex.Unlock()
	}
}

func (m *Manager) runJob(ctx context.Context, job *approvedJob, approval *vaultv1.RestoreApproval) {
	logger := m.options.Logger.With("job_id", approval.GetJobId())
	var runners sync.WaitGroup
	for _, shard := range m.options.Archive.ListShards() {
		r := &runner{manager: m, approval: approval, shard: shard, logger: logger.With("shard", shard.GetNumber())}
		runners.Go(func() { r.run(ctx, func(err error) { m.recordProblem(job, r, err) }) })
	}
	runners.Wait()
	if m.endBlocks(ctx, approval); ctx.Err() != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	job.approval = proto.CloneOf(approval)
	job.approval.Closed = true
	if err := saveApproval(m.options.Directory, job.approval); err != nil {
		// The next process finds the job closed on every shard, and tries again.
		logger.Warn("approval was not marked as closed", "error", err)
	}
	logger.Info("restore is closed on this node's shards")
}

// recordProblem replaces a shard's problem with err, which may be nil, and logs a new one.
func (m *Manager) recordProblem(job *approvedJob, r *runner, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	number := r.shard.GetNumber()
	if err == nil {
		delete(job.problems, number)
	} else if previous := job.problems[number]; previous == nil || previous.Error() != err.Error() {
		job.problems[number] = err
		r.logger.Warn("restore attempt failed", "error", err)
	}
}

// GetApproval returns this node's approval of a job, if any, and its current problems with the job.
func (m *Manager) GetApproval(jobID string) *vaultv1.GetApprovalResponse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	job, found := m.jobs[jobID]
	if err := m.unreadableApprovals[jobID]; !found && err != nil {
		return &vaultv1.GetApprovalResponse{Problems: []string{err.Error()}}
	} else if !found {
		return new(vaultv1.GetApprovalResponse)
	}
	response := &vaultv1.GetApprovalResponse{Approval: job.approval}
	for _, shard := range slices.Sorted(maps.Keys(job.problems)) {
		response.Problems = append(response.Problems, fmt.Sprintf("shard=%d: %v", shard, job.problems[shard]))
		if errors.Is(job.problems[shard], errUnservable) {
			response.UnservableShards = append(response.UnservableShards, shard)
		}
	}
	return response
}
