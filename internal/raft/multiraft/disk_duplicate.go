package multiraft

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// requireNoDuplicate refuses the higher incarnation of a process that was superseded, while another process of its store answers
// at the store's address. Each would otherwise stop the other whenever a supervisor has restarted it.
func (h *Host) requireNoDuplicate(ctx context.Context, header *nodepb.RaftHeader) error {
	storeID := header.FromStoreId
	if !header.WasSuperseded || header.Incarnation <= h.incarnations.getHighest(storeID) {
		return nil
	}
	client, err := h.dialPeer(storeID, transport.LaneControl)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	probeContext, cancel := context.WithTimeout(ctx, h.options.PeerTimeout)
	defer cancel()
	request := &nodepb.InspectReplicasRequest{Header: h.newHeader(storeID)}
	request.Header.WasSuperseded = false // The called process must not call back.
	// A connection in backoff would fail the call at once, although a process may have started at the address since.
	h.reconnectPeer(storeID)
	response, err := client.InspectReplicas(probeContext, request, grpc.WaitForReady(true))
	if err == nil && response.KnownIncarnations[storeID] < header.Incarnation {
		return status.Errorf(codes.AlreadyExists, "another process of store_id=%016x answers at its address: stop one of the two processes", storeID)
	}
	return ctx.Err()
}
