package tests

import (
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify"
	"github.com/tessaly/registry/internal/devtools/verify/checker"
)

const (
	plantedBugDuration = 3 * time.Second
	// plantedStallTimeout ends the wait for a proxy that never recovers.
	plantedStallTimeout = 5 * time.Second
)

// plantedBug is a defect of one kind, and the checker that must report it.
type plantedBug struct {
	checker string
	proxy   faultyProxy
	options verify.Options
	// extraDuration lengthens a run.
	extraDuration time.Duration
}

func startVerifiedCluster(t *testing.T) *devcluster.Cluster {
	acquireClusterSlot(t)
	cluster, err := verify.StartCluster(t.Context(), devcluster.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { destroyCluster(t, cluster) })
	return cluster
}

func (b plantedBug) buildReport(t *testing.T, cluster *devcluster.Cluster) *verify.Report {
	options := b.options
	options.Target, options.Cluster, options.Duration, options.Progress = b.proxy.start(t, cluster), cluster, plantedBugDuration+b.extraDuration, io.Discard
	recorded, err := verify.Record(t.Context(), options)
	require.NoError(t, err)
	return verify.BuildReport(recorded)
}

// requireDetection records further and longer runs on a machine so slow that a short one does not trigger the bug. A stale read,
// for example, is wrong only from 2 s after the write.
func (b plantedBug) requireDetection(t *testing.T, cluster *devcluster.Cluster) {
	for deadline := time.Now().Add(testTimeout); !slices.Contains(b.buildReport(t, cluster).ListFailedCheckers(), b.checker); b.options.Seed++ {
		require.True(t, time.Now().Before(deadline), "checker=%s did not report the bug", b.checker)
		b.extraDuration += plantedBugDuration
	}
}

// plantCache answers from the first cacheable response to each key.
func plantCache(getKey func(*proxiedCall) string, isCacheable func(proto.Message) bool) faultyProxy {
	var responses sync.Map
	return faultyProxy{handleCall: func(call *proxiedCall) error {
		key := getKey(call)
		if cached, isCached := responses.Load(key); isCached {
			call.response = cached.(proto.Message)
			return nil
		}
		err := call.forward()
		if err == nil && key != "" && isCacheable(call.response) {
			responses.Store(key, call.response)
		}
		return err
	}}
}

// plantRequestChange edits each request of one type.
func plantRequestChange[Request proto.Message](change func(Request)) faultyProxy {
	return faultyProxy{handleCall: func(call *proxiedCall) error {
		if request, isMatch := call.request.(Request); isMatch {
			change(request)
		}
		return call.forward()
	}}
}

// plantResponseChange edits each successful response of one type.
func plantResponseChange[Response proto.Message](change func(Response)) faultyProxy {
	return faultyProxy{handleCall: func(call *proxiedCall) error {
		err := call.forward()
		if response, isMatch := call.response.(Response); isMatch && err == nil {
			change(response)
		}
		return err
	}}
}

func TestVerifyDetectsPlantedDataBugs(t *testing.T) {
	cluster := startVerifiedCluster(t)
	require.Empty(t, plantedBug{}.buildReport(t, cluster).ListFailedCheckers(), "a proxy without a bug must pass")
	for name, bug := range map[string]plantedBug{
		"acknowledges a creation that it drops": {checker: checker.Durability, proxy: faultyProxy{handleCall: func(call *proxiedCall) error {
			if request, isMatch := call.request.(*tessalyv1.CreateAccountRequest); isMatch && strings.Contains(request.Name, "/sentinel/") {
				call.response = &tessalyv1.WriteResult{CommitTime: timestamppb.Now(), AccountUid: 1, Revision: 1}
				return nil
			}
			return call.forward()
		}}},
		"applies a scope update to nothing": {checker: checker.Linearizability, proxy: plantRequestChange(func(request *tessalyv1.UpdateAccountRequest) {
			if request.Scopes != nil {
				request.Scopes, request.Disabled = nil, new(false)
			}
		})},
		"caches valid answers": {checker: checker.Revocation, proxy: plantCache(func(call *proxiedCall) string {
			request, _ := call.request.(*tessalyv1.CheckRequest)
			return request.GetToken()
		}, func(response proto.Message) bool {
			return response.(*tessalyv1.CheckResponse).Result == tessalyv1.CheckResult_CHECK_RESULT_VALID
		})},
		// Only the agent checks issued tokens with an admin token.
		"tells the agent that revoked tokens are valid": {checker: checker.Revocation, proxy: faultyProxy{rewriteTokenStream: func(message any) {
			response, _ := message.(*tessalyv1.CheckStreamResponse)
			for _, result := range response.GetResults() {
				if result.InvalidReason == tessalyv1.InvalidReason_INVALID_REASON_REVOKED {
					result.Result, result.InvalidReason = tessalyv1.CheckResult_CHECK_RESULT_VALID, 0
				}
			}
		}}},
		"revokes a longer prefix": {checker: checker.Revocation, proxy: plantRequestChange(func(request *tessalyv1.RevokePrefixRequest) {
			request.Prefix += "other"
		})},
		"ignores required scopes": {checker: checker.Linearizability, proxy: faultyProxy{rewriteHTTPRequest: func(request *http.Request) {
			query := request.URL.Query()
			query.Del("scope")
			request.URL.RawQuery = query.Encode()
		}}},
		"changes the last byte of a large document": {checker: checker.Durability, proxy: plantResponseChange(func(account *tessalyv1.Account) {
			if len(account.Document) > 4096 {
				account.Document[len(account.Document)-1]++
			}
		})},
		"lacks half of the tokens": {checker: checker.FalseInvalid, proxy: plantResponseChange(func(response *tessalyv1.CheckResponse) {
			if response.AccountUid%2 == 1 {
				response.Result, response.InvalidReason = tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN
			}
		})},
		"ignores expiry": {checker: checker.Expiry, proxy: plantResponseChange(func(response *tessalyv1.CheckResponse) {
			if response.InvalidReason == tessalyv1.InvalidReason_INVALID_REASON_EXPIRED {
				response.Result = tessalyv1.CheckResult_CHECK_RESULT_VALID
			}
		})},
		"does not authenticate admin tokens": {checker: checker.AdminRevocation, proxy: faultyProxy{droppedMetadataKey: authorizationKey}},
		"ignores attempt times":              {checker: checker.AttemptExpiry, proxy: faultyProxy{droppedMetadataKey: attemptTimeKey}},
		"truncates the token of a proxy's check": {checker: checker.FalseInvalid, proxy: faultyProxy{rewriteHTTPRequest: func(request *http.Request) {
			if authorization := request.Header.Get("Authorization"); authorization != "" {
				request.Header.Set("Authorization", authorization[:len(authorization)-1])
			}
		}}},
		"forgets request IDs": {checker: checker.Idempotence, proxy: plantRequestChange(func(request *tessalyv1.BatchWriteRequest) {
			request.RequestId = ""
		})},
		"serves stale reads from a replica that is far behind": {checker: checker.Staleness, proxy: plantRequestChange(func(request *tessalyv1.GetAccountRequest) {
			if request.AllowStale {
				request.Name += "-absent"
			}
		})},
	} {
		t.Run(name, func(t *testing.T) { bug.requireDetection(t, cluster) })
	}
}

func TestVerifyDetectsPlantedVaultBugs(t *testing.T) {
	cluster := startVerifiedCluster(t)
	var statusCount atomic.Uint32
	for name, bug := range map[string]plantedBug{
		"skips an entry without a gap": {checker: checker.VaultCompleteness, proxy: plantResponseChange(func(plan *vaultv1.RestorePlan) {
			if plan.GetChanges().GetAccountsRemoved() > 0 {
				plan.Changes.AccountsRemoved--
			}
		})},
		"rewrites its history": {checker: checker.VaultImmutability, proxy: plantResponseChange(func(response *vaultv1.GetStatusResponse) {
			for _, shard := range response.Shards {
				shard.Hash = append(shard.Hash, byte(statusCount.Add(1)))
			}
		})},
		"accepts live credentials": {checker: checker.VaultImmutability, proxy: faultyProxy{skipsVaultAuthentication: true}},
		"finishes a restore without applying it": {checker: checker.RestoreResult, proxy: faultyProxy{handleCall: func(call *proxiedCall) error {
			switch request := call.request.(type) {
			case *vaultv1.ApproveRestoreRequest:
				return nil
			case *tessalyv1.GetRestoreRequest:
				call.method, call.request = tessalyv1.RestoreService_CancelRestore_FullMethodName, &tessalyv1.CancelRestoreRequest{JobId: request.JobId}
				defer func() { call.response.(*tessalyv1.RestoreStatus).State = tessalyv1.RestoreState_RESTORE_STATE_FINISHED }()
			}
			return call.forward()
		}}},
	} {
		t.Run(name, func(t *testing.T) { bug.requireDetection(t, cluster) })
	}
}

func TestVerifyDetectsPlantedFailoverBugs(t *testing.T) {
	cluster := startVerifiedCluster(t)
	partition := verify.Options{Faults: []string{"partition"}}
	t.Run("answers without a quorum", func(t *testing.T) {
		plantedBug{checker: checker.MinorityRefusal, options: partition, proxy: faultyProxy{handleCall: func(call *proxiedCall) error {
			response, isCheck := call.response.(*tessalyv1.CheckResponse)
			if !isCheck {
				return call.forward()
			}
			var cancel context.CancelFunc
			call.ctx, cancel = context.WithTimeout(call.ctx, 100*time.Millisecond)
			defer cancel()
			if call.forward() != nil {
				response.Result, response.InvalidReason = tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN
			}
			return nil
		}}}.requireDetection(t, cluster)
	})
	t.Run("stops for good at the first partition", func(t *testing.T) {
		var hasStopped atomic.Bool
		partition.WaitTimeout = plantedStallTimeout
		failed := plantedBug{options: partition, proxy: faultyProxy{handleCall: func(call *proxiedCall) error {
			if hasStopped.CompareAndSwap(false, len(cluster.Manifest().Network.Cuts) > 0); hasStopped.Load() {
				return status.Error(codes.Unavailable, "stopped")
			}
			return call.forward()
		}}}.buildReport(t, cluster).ListFailedCheckers()
		require.Subset(t, failed, []string{checker.Availability, checker.Recovery, checker.Progress})
	})
	t.Run("logs a data race", func(t *testing.T) {
		log, err := os.OpenFile(cluster.Manifest().Nodes[0].LogFile, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		_, err = log.WriteString("WARNING: DATA RACE\n")
		require.NoError(t, err)
		require.NoError(t, log.Close())
		plantedBug{checker: checker.NodeHealth}.requireDetection(t, cluster)
	})
}
