package multiraft

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// service implements nodepb.RaftServiceServer.
type service struct {
	nodepb.UnimplementedRaftServiceServer
	host *Host
}

func (h *Host) checkRunning() error {
	if h.hasStarted() && h.ctx.Err() == nil {
		return nil
	}
	return status.Errorf(codes.Unavailable, "store_id=%016x is not running", h.options.StoreID)
}

// checkHeader also rejects a call for another store ID, such as the one that this node had before
// its data directory was replaced. It records the incarnations of a valid header.
func (h *Host) checkHeader(ctx context.Context, header *nodepb.RaftHeader) error {
	if version := header.GetProtocolVersion(); version != protocolVersion {
		return status.Errorf(codes.FailedPrecondition, "protocol_version=%d, expected %d", version, protocolVersion)
	}
	if header.ToStoreId != h.options.StoreID {
		return status.Errorf(codes.FailedPrecondition, "to_store_id=%016x, expected %016x", header.ToStoreId, h.options.StoreID)
	}
	if header.FromStoreId == 0 || header.FromStoreId == h.options.StoreID {
		return status.Errorf(codes.InvalidArgument, "from_store_id=%016x, expected another store", header.FromStoreId)
	}
	if header.ProcessId == 0 {
		return status.Errorf(codes.InvalidArgument, "from_store_id=%016x has process_id=0, expected a nonzero one", header.FromStoreId)
	}
	if err := h.options.AuthorizeStore(ctx, header.FromStoreId); err != nil {
		return status.Errorf(codes.PermissionDenied, "from_store_id=%016x: %v", header.FromStoreId, err)
	}
	if err := h.checkRunning(); err != nil {
		return err
	}
	if err := h.requireNoDuplicate(ctx, header); err != nil {
		return err
	}
	h.recordProcess(h.getPeer(header.FromStoreId), header)
	return h.recordHeader(header)
}

// recordProcess ends the orderly stop of a peer's other process. Any call does that, because a restarted peer may resume with another
// voter's report. So does each health report, because the network can deliver the earlier process's last call after those calls.
func (h *Host) recordProcess(p *peer, header *nodepb.RaftHeader) {
	if p.processID.Swap(header.ProcessId) != header.ProcessId {
		p.stopTime.Store(nil)
		h.reconnectPeer(header.FromStoreId)
	}
}

// recordStop notes the orderly stop of the peer's process with processID, unless recordProcess has seen another one since.
func (p *peer) recordStop(processID uint64) {
	stopTime := new(time.Now())
	if p.stopTime.Store(stopTime); p.processID.Load() != processID {
		p.stopTime.CompareAndSwap(stopTime, nil)
	}
}

// recordHeader notes the incarnations in a header.
func (h *Host) recordHeader(header *nodepb.RaftHeader) error {
	h.incarnations.record(map[uint64]uint64{header.FromStoreId: header.Incarnation})
	if err := h.observeIncarnations(header.FromStoreId, header.KnownIncarnations); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// checkIncarnation refuses a process of a store that has since run from another copy of its disk.
func (h *Host) checkIncarnation(header *nodepb.RaftHeader) error {
	if h.incarnations.isSuperseded(header.FromStoreId, header.Incarnation) {
		return status.Errorf(codes.Aborted, "from_store_id=%016x has incarnation=%016x, expected at least %016x",
			header.FromStoreId, header.Incarnation, h.incarnations.getHighest(header.FromStoreId))
	}
	return nil
}

func (s *service) SendMessages(stream grpc.BidiStreamingServer[nodepb.RaftBatch, nodepb.RaftStreamEnd]) error {
	batch, err := stream.Recv()
	if err != nil {
		return err
	}
	header := batch.GetHeader()
	if err := s.host.checkHeader(stream.Context(), header); err != nil {
		return err
	}
	receiver := &batchReceiver{host: s.host, header: header, peer: s.host.getPeer(header.FromStoreId), stepped: map[*Replica]struct{}{}}
	receiver.peer.incomingStreamCount.Add(1)
	receiver.peer.wasConnected.Store(true)
	defer func() {
		if receiver.peer.incomingStreamCount.Add(-1) == 0 {
			receiver.peer.contactTime.Store(new(time.Time))
			wakeup.Signal(s.host.verifierSignal)
		}
	}()
	handleBatch := func(batch *nodepb.RaftBatch) error {
		if repeated := batch.Header; repeated != nil {
			header.Incarnation, header.KnownIncarnations = repeated.Incarnation, repeated.KnownIncarnations
			if err := s.host.recordHeader(header); err != nil {
				return err
			}
		}
		if err := cmp.Or(s.host.checkRunning(), s.host.checkIncarnation(header)); err != nil {
			return err
		}
		if err := receiver.receiveBatch(batch); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		return nil
	}
	if err = handleBatch(batch); err == nil {
		err = transport.ReceiveAll(stream.Context(), stream.Recv, handleBatch)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// batchReceiver handles one incoming stream. Nothing that it does waits for a disk.
type batchReceiver struct {
	host    *Host
	header  *nodepb.RaftHeader
	peer    *peer
	stepped map[*Replica]struct{}
}

func (b *batchReceiver) receiveBatch(batch *nodepb.RaftBatch) error {
	if batch.PrecedesOffer {
		defer b.host.flushSpareWrite()
	}
	defer b.flushReplicas()
	for _, request := range batch.ConfirmationRequests {
		response, err := b.host.answerConfirmation(request)
		if err != nil {
			return err
		}
		b.peer.controlLink.enqueue(outgoing{response: response, isDeferrable: request.IsDeferrable})
	}
	for _, response := range batch.ConfirmationResponses {
		b.host.confirmer.receiveResponse(b.header.FromStoreId, b.header.Incarnation, response)
	}
	if health := batch.Health; health != nil {
		report := decodeHealth(health)
		b.peer.health.Store(report)
		b.host.recordProcess(b.peer, b.header)
		b.host.recordContact(b.peer, &report.receiveTime)
	}
	for _, encoded := range batch.Messages {
		message, err := decodeMessage(b.header, encoded)
		if err != nil {
			return err
		}
		if r := b.host.Replica(encoded.Group); r != nil {
			r.receiveMessage(message, b.header.Incarnation)
			b.stepped[r] = struct{}{}
		} else if message.GetType() == raftpb.MsgHeartbeat {
			select {
			case b.host.contacts <- leaderContact{group: encoded.Group, term: encoded.Term, leaderID: b.header.FromStoreId}:
			default:
			}
		}
	}
	return nil
}

func (b *batchReceiver) flushReplicas() {
	for r := range b.stepped {
		r.mutex.Lock()
		r.stageOutput()
		r.mutex.Unlock()
	}
	clear(b.stepped)
	b.host.Flush()
}

func (s *service) SendSnapshot(stream grpc.ClientStreamingServer[nodepb.RaftSnapshotChunk, nodepb.RaftStreamEnd]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := s.host.checkHeader(stream.Context(), first.GetHeader()); err != nil {
		return err
	}
	if err := s.host.checkIncarnation(first.Header); err != nil {
		return err
	}
	r := s.host.Replica(first.Group)
	if r == nil {
		return status.Errorf(codes.Unavailable, "group=%d has no replica on this store", first.Group)
	}
	if err := r.snapshotReceiver.receiveSnapshot(first, stream.Recv); err != nil {
		return status.Errorf(codes.Unavailable, "receive snapshot: group=%d: %v", first.Group, err)
	}
	return stream.SendAndClose(&nodepb.RaftStreamEnd{})
}

func (s *service) InspectReplicas(ctx context.Context, request *nodepb.InspectReplicasRequest) (*nodepb.InspectReplicasResponse, error) {
	previous := s.host.incarnations.getHighest(request.GetHeader().GetFromStoreId())
	if err := s.host.checkHeader(ctx, request.GetHeader()); err != nil {
		return nil, err
	}
	caller := s.host.getPeer(request.Header.FromStoreId)
	s.host.recordContact(caller, new(time.Now()))
	for _, group := range request.UnprovenGroups {
		s.host.options.WithdrawComparison(group)
	}
	reports, err := s.host.inspectReplicas(request.Groups)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "inspect replicas: %v", err)
	}
	for index, group := range request.Groups {
		if r := s.host.Replica(group); r != nil {
			reports[index].SealNonce = r.claimSeal(request.Header)
		}
	}
	// The caller's previous incarnation shows it whether it has run from another copy of its disk.
	callerID, known := request.Header.FromStoreId, maps.Clone(s.host.GetKnownIncarnations().ByStoreID)
	_, limits := s.host.incarnations.getActiveLimits()
	response := &nodepb.InspectReplicasResponse{Reports: reports, NewestIncarnation: known[callerID], KnownIncarnations: known, WitnessLimit: limits[callerID]}
	known[callerID] = previous
	return response, nil
}
