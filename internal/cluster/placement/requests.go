package placement

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

// An operator's change takes effect once, as a write does: the topology has the result of each recent request, and the leader refuses
// an attempt that is older than those. See journal/bug-delayed-operator-calls.md.

const (
	// maxRecentChanges bounds the topology's size.
	maxRecentChanges = 256
	requestKeySize   = 16
)

// identifyRequest dates an operator's call. It must precede the call's first wait.
func (m *Manager) identifyRequest(ctx context.Context, request proto.Message) (*nodepb.ChangeRequest, error) {
	attemptTime, err := requestid.ReadAttemptTime(ctx)
	if err != nil {
		return nil, err
	}
	arrivalTime := m.options.Monitor.GetMajority().ReadForWrites().Earliest
	if err := registry.CheckAttemptTime(attemptTime, arrivalTime); err != nil {
		return nil, err
	}
	// An ID that is reused for another change identifies another request.
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	key := sha256.Sum256(append([]byte(requestid.ReadOrGenerate(ctx)+" "+string(proto.MessageName(request))+" "), encoded...))
	return &nodepb.ChangeRequest{Key: key[:requestKeySize], ArrivalTime: arrivalTime}, err
}

// evaluateChange is applyChange that evaluates an operator's request only once. With a rejection it returns the topology that
// records it, unless the leader must decide again. now is in Unix nanoseconds.
func evaluateChange(view *clusterView, change *nodepb.TopologyChange, now int64) (next *nodepb.Topology, err error) {
	request := change.GetRequest()
	if request == nil {
		return applyChange(view, change)
	}
	for _, recent := range view.topology.GetRecentChanges() {
		if bytes.Equal(recent.GetKey(), request.GetKey()) {
			return view.topology, convertRejection(recent)
		}
	}
	if err := registry.CheckWriteDelay(request.GetArrivalTime(), now); err != nil {
		return nil, apierror.New(reasonUnavailable, "change topology: the call reached its node too long ago: %v", err)
	}
	if removal := change.GetRemoveNode(); removal != nil && findNode(view.topology, removal.GetName()) == nil {
		err = newUnknownNodeError(removal.GetName())
	} else {
		next, err = applyChange(view, change)
	}
	if reason := apierror.ReasonOf(err); err != nil && (reason == reasonUnavailable || reason == tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED) {
		return nil, err
	}
	result := &nodepb.ChangeResult{Key: request.GetKey(), Time: now}
	if rejection := apierror.ToProto(err); rejection != nil {
		next, result.ErrorReason, result.ErrorMessage = proto.CloneOf(view.topology), int32(rejection.GetReason()), rejection.GetMessage()
	}
	recents := slices.DeleteFunc(next.GetRecentChanges(), func(recent *nodepb.ChangeResult) bool {
		return now-recent.GetTime() > int64(registry.RequestRetention)
	})
	next.RecentChanges = slices.Concat(recents[max(len(recents)+1-maxRecentChanges, 0):], []*nodepb.ChangeResult{result})
	return next, err
}

func convertRejection(result *nodepb.ChangeResult) error {
	if result.GetErrorReason() == 0 {
		return nil
	}
	return apierror.New(tessalyv1.ErrorReason(result.GetErrorReason()), "%s", result.GetErrorMessage())
}
