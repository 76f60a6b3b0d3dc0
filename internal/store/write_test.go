package store

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestWriteReachesEveryReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	created := leader.write(buildCreateAccount("payments", []byte("policy")))

	for _, node := range cluster.nodes {
		account := node.read(buildGetAccount("payments", created.GetRevision())).GetAccounts()[0]
		require.Equal(t, created.GetAccountUid(), account.GetUid())
		require.Equal(t, registry.CompressDocument([]byte("policy")), account.GetDocument())
		_, err := node.metrics.Gather()
		require.NoError(t, err)
	}
	requireCode(t, codes.Unavailable, <-cluster.listOtherNodes(leader)[0].startWrite(buildCreateAccount("other", nil)))
	_, err := leader.shards.Read(newContext(t), &nodepb.ReadRequest{Shard: 7})
	requireCode(t, codes.Unavailable, err)
}

// With the leader's apply delayed, every evaluation depends on in-flight entries alone.
func TestEvaluationSeesUnappliedEntries(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	leader.store.SetApplyDelay(time.Hour)
	created := leader.write(buildCreateAccount("payments", nil))
	issued := leader.write(buildIssueToken("payments"))
	leader.write(buildRevokeToken(issued.GetTokenId()))

	var group errgroup.Group
	responses := make([]*nodepb.WriteResponse, 50)
	for index := range responses {
		ctx, request := newContext(t), buildRequest(t, buildUpdateDocument("payments", created.GetRevision(), []byte{byte(index)}))
		group.Go(func() (err error) {
			responses[index], err = leader.shards.Write(ctx, request)
			return err
		})
	}
	require.NoError(t, group.Wait())
	reasonCounts := map[tessalyv1.ErrorReason]int{}
	for _, response := range responses {
		reasonCounts[response.GetResults()[0].GetError().GetReason()]++
	}
	require.Equal(t, map[tessalyv1.ErrorReason]int{0: 1, tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH: 49}, reasonCounts)
	require.Less(t, leader.getStatus().AppliedSequence, created.GetRevision())

	_, err := leader.shards.Read(newContext(t), buildGetAccount("payments", created.GetRevision()))
	requireCode(t, codes.Unavailable, err)
	leader.store.SetApplyDelay(0)
	response := leader.read(&nodepb.ReadRequest{
		Principal: operator, MinimumSequence: leader.getStatus().CommittedSequence, Now: time.Now().UnixNano(),
		Query: &nodepb.ReadRequest_GetToken{GetToken: issued.GetTokenId()},
	})
	require.Equal(t, tessalyv1.RecordState_RECORD_STATE_REVOKED, response.GetTokens()[0].GetState())
}

func TestRequestIDAndCommitTimeSurviveFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	first := cluster.waitForLeader(0)
	first.clock.SetOffset(time.Minute)
	request := buildRequest(t, buildCreateAccount("payments", nil))
	request.RequestId = "request-1"
	original, err := first.shards.Write(newContext(t), request)
	require.NoError(t, err)
	first.stop()

	second := cluster.waitForLeader(0)
	repeated, err := second.shards.Write(newContext(t), request)
	require.NoError(t, err)
	require.Nil(t, repeated.GetResults()[0].GetError())
	require.Equal(t, original.GetResults()[0].GetAccountUid(), repeated.GetResults()[0].GetAccountUid())
	later := second.write(buildCreateAccount("later", nil))
	require.True(t, later.GetCommitTime().AsTime().After(original.GetResults()[0].GetCommitTime().AsTime()))
}

func TestIsolatedLeaderAnswersNeitherWritesNorRejections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	isolated := cluster.waitForLeader(0)
	isolated.write(buildCreateAccount("existing", nil))
	isolated.setIsolated(true)
	lost, rejected := isolated.startWrite(buildCreateAccount("lost", nil)), isolated.startWrite(buildCreateAccount("existing", nil))

	// The successor's entries take the sequences of the lost ones.
	successor := cluster.waitForLeader(0)
	created := successor.write(buildCreateAccount("kept", nil))
	isolated.setIsolated(false)
	requireCode(t, codes.Unavailable, <-lost)
	requireCode(t, codes.Unavailable, <-rejected)
	require.Len(t, isolated.read(buildGetAccount("kept", created.GetRevision())).GetAccounts(), 1)

	cluster.transferLeadership(successor, isolated)
	waitUntil(t, "the first leader leads again", func() bool { return isolated.getStatus().Leading })
	isolated.write(buildCreateAccount("lost", nil))
}

func TestNewLeaderAppliesInheritedLogFirst(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	first := cluster.waitForLeader(0)
	lagging := cluster.listOtherNodes(first)[0]
	lagging.store.SetApplyDelay(time.Hour)
	first.write(buildCreateAccount("payments", nil))

	cluster.transferLeadership(first, lagging)
	requireCode(t, codes.Unavailable, <-lagging.startWrite(buildCreateAccount("payments", nil)))
	lagging.store.SetApplyDelay(0)
	waitUntil(t, "the new leader has applied its log", func() bool { return lagging.getStatus().Leading })
	response, err := lagging.shards.Write(newContext(t), buildRequest(t, buildCreateAccount("payments", nil)))
	require.NoError(t, err)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS, response.GetResults()[0].GetError().GetReason())
}

func TestFailedTaskLeavesNoTrace(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	key, expected := logentry.NameKey(logentry.KindAccountDocument, "row"), errors.New("evaluation failed")
	submitPut := func(size int, result error) (found bool, err error) {
		_, err = leader.store.Submit(newContext(t), 0, Task{
			Priority: PriorityBackground,
			Evaluate: func(reader registry.Reader, _ registry.Environment) (outcome registry.Outcome, err error) {
				_, found, err = reader.Get(key)
				return registry.Outcome{Mutations: []*logentry.Mutation{{Key: key, Value: make([]byte, size)}}}, errors.Join(err, result)
			},
		})
		return found, err
	}
	_, err := submitPut(1, expected)
	require.ErrorIs(t, err, expected)
	_, err = submitPut(maxEntryBytes, nil)
	requireCode(t, codes.InvalidArgument, err)
	found, err := submitPut(1, nil)
	require.NoError(t, err)
	require.False(t, found)
}

// Raft refuses proposals while a transfer is pending, and accepts them again in the same term once the
// transfer to an unreachable store has timed out.
func TestRefusedProposalIsRolledBack(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	leader.store.SetApplyDelay(time.Hour)
	leader.write(buildCreateAccount("accepted", nil))
	target, term := cluster.listOtherNodes(leader)[0], leader.getRaft().Status().Term
	cluster.pinnedLeader.Store(nil)
	waitUntil(t, "a transfer is pending", func() bool {
		target.setIsolated(true)
		err := leader.getRaft().TransferLeadership(target.id)
		target.setIsolated(err == nil)
		return err == nil
	})
	cluster.pinnedLeader.Store(leader)
	requireCode(t, codes.Unavailable, <-leader.startWrite(buildCreateAccount("refused", nil)))

	cluster.isTransferring.Store(true)
	waitUntil(t, "the transfer has timed out", func() bool { return <-leader.startWrite(buildIssueToken("accepted")) == nil })
	cluster.isTransferring.Store(false)
	require.Equal(t, term, leader.getRaft().Status().Term)
	leader.write(buildCreateAccount("refused", nil))
	leader.write(buildIssueToken("accepted"))
}

func TestFullQueueRefusesWritesButAdmitsRevocations(t *testing.T) {
	// Not parallel: under the race detector, allocations of many MiB stall every cluster in the process.
	leader := startCluster(t, nil).waitForLeader(0)
	leader.write(buildCreateAccount("payments", nil))
	issued := leader.write(buildIssueToken("payments"))
	leader.store.SetApplyDelay(time.Hour)
	document := buildDocument(registry.MaxDocumentSize)
	for range maxInFlightBytes[PriorityWrite] / len(document) {
		leader.write(buildUpdateDocument("payments", 0, document))
	}

	const queuedCount = maxQueueBytes / registry.MaxDocumentSize
	results := make(chan error)
	for range queuedCount + 1 {
		result := leader.startWrite(buildUpdateDocument("payments", 0, document))
		go func() { results <- <-result }()
	}
	requireCode(t, codes.ResourceExhausted, <-results)
	leader.write(buildRevokeToken(issued.GetTokenId()))

	leader.store.SetApplyDelay(0)
	for range queuedCount {
		require.NoError(t, <-results)
	}
}

func TestRevocationPriorityRequiresThePermission(t *testing.T) {
	revocation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "payments"}}}
	request := buildRequest(t, revocation)
	for scope, expected := range map[string]Priority{"tessaly:revoke:payments": PriorityRevocation, "tessaly:write": PriorityWrite} {
		request.Principal = &nodepb.Principal{Name: "client:deployer", Scopes: []string{scope}}
		require.Equal(t, expected, (&Store{options: Options{Clock: new(clock.Clock)}}).buildWriteTasks(request)[0].Priority, "scope=%s", scope)
	}
}

// A rotation copies a stored document, so an entry can be much larger than its request.
func TestBatchWithAnOversizedEntryRejectsItsLaterOperations(t *testing.T) {
	// Not parallel: under the race detector, allocations of many MiB stall every cluster in the process.
	leader := startCluster(t, nil).waitForLeader(0)
	leader.write(buildCreateAccount("payments", nil))
	document := buildDocument(registry.MaxDocumentSize - 1024)
	var operations []*tessalyv1.Operation
	for range registry.MaxBatchSize / len(document) {
		issuance := buildIssueToken("payments")
		issuance.GetIssueToken().Document = document
		rotation := &tessalyv1.RotateTokenRequest{TokenId: leader.write(issuance).GetTokenId()}
		operations = append(operations,
			buildUpdateDocument("payments", 0, document), &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: rotation}})
	}
	require.NoError(t, registry.ValidateBatch(&tessalyv1.BatchWriteRequest{Operations: operations}))

	response, err := leader.shards.Write(newContext(t), buildRequest(t, operations...))
	require.NoError(t, err)
	require.Nil(t, response.GetResults()[0].GetError())
	rejection := response.GetResults()[len(operations)-1].GetError()
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, rejection.GetReason())
	require.Contains(t, rejection.GetMessage(), "send a smaller batch")
}

func TestQueueOrdersByPriorityThenArrival(t *testing.T) {
	var queue jobQueue
	var failure error
	store := &Store{options: Options{Clock: new(clock.Clock)}, metrics: newMetrics(nil)}
	var jobs []*job
	for _, priority := range []Priority{PriorityBackground, PriorityWrite, PriorityRevocation, PriorityWrite} {
		submitted := &submission{store: store, usage: new(principalUsage), jobs: make([]job, 1), done: func(_ registry.Outcome, err error) { failure = err }}
		submitted.jobs[0] = job{Task: Task{Priority: priority, ByteCount: 10}, submission: submitted}
		jobs = append(jobs, &submitted.jobs[0])
		require.NoError(t, queue.push(jobs[len(jobs)-1]))
	}
	require.Nil(t, queue.pop(0, 9))
	for _, index := range []int{2, 1, 3} {
		require.Same(t, jobs[index], queue.pop(maxInFlightBytes[PriorityBackground], math.MaxInt))
	}
	require.Nil(t, queue.pop(maxInFlightBytes[PriorityBackground], math.MaxInt))

	queue.close()
	requireCode(t, codes.Unavailable, failure)
	requireCode(t, codes.Unavailable, queue.push(jobs[1]))
}

func TestComputeCommitTime(t *testing.T) {
	const now, skew = int64(1e18), int64(clock.MaxSkew)
	for name, test := range map[string]struct{ previous, observed, expected int64 }{
		"wall clock":           {now - 5, now - 3, now},
		"clock stepped back":   {now + 5*skew, 0, now + 5*skew + 1},
		"observed within skew": {0, now + skew, now + skew + 1},
		"observed beyond skew": {0, now + skew + 1, now},
		"observed is maximal":  {0, math.MaxInt64, now},
	} {
		require.Equal(t, test.expected, computeCommitTime(now, test.previous, test.observed), name)
	}
}

func TestIdleShardCommitsAndStaleReadIsBounded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	follower := cluster.listOtherNodes(leader)[0]
	request := buildGetAccount("payments", leader.write(buildCreateAccount("payments", nil)).GetRevision()+3)
	request.Stale = true
	require.Len(t, follower.read(request).GetAccounts(), 1)

	follower.setIsolated(true)
	waitUntil(t, "the stale read is refused", func() bool {
		_, err := follower.shards.Read(newContext(t), request)
		return err != nil
	})
	require.Greater(t, time.Since(time.Unix(0, follower.getStatus().AppliedCommitTime)), maxStaleness)
}

func TestChargeRevocations(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	charge := func(principal *nodepb.Principal, count uint32) tessalyv1.ErrorReason {
		response, err := leader.shards.ChargeRevocations(newContext(t), &nodepb.ChargeRevocationsRequest{Principal: principal, Count: count})
		require.NoError(t, err)
		return response.GetError().GetReason()
	}
	limited, defaultLimit := &nodepb.Principal{Name: "client:a", RevocationsPerMinute: 3}, registry.DefaultLimits().DefaultRevocationsPerMinute
	require.Zero(t, charge(limited, 3))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, charge(limited, 3))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, charge(&nodepb.Principal{Name: "client:b"}, defaultLimit+1))
	require.Zero(t, charge(&nodepb.Principal{Name: "client:b"}, defaultLimit))
	require.Zero(t, charge(operator, math.MaxUint32))

	_, err := cluster.listOtherNodes(leader)[0].shards.ChargeRevocations(newContext(t), &nodepb.ChargeRevocationsRequest{Principal: limited})
	requireCode(t, codes.Unavailable, err)
}
