package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// replicaTimeout is how long one replica may take before the next one is asked.
	replicaTimeout = 2 * time.Second
	// readSize is what a read reserves at first for each shard's response. A larger response costs a
	// second round trip to the replica.
	readSize = 64 << 10
	// maxTotalReadSize bounds the sum over all shards, which must fit into one connection's share of the smallest budget.
	maxTotalReadSize = 8 << 20
	// responseCopyCount covers a response in its decoded and its encoded form.
	responseCopyCount = 2
)

// sequenceQuery is a freshness.Query that reads no key. It yields its floor, or is closed if refused.
type sequenceQuery chan uint64

func (sequenceQuery) Read() freshness.Dependencies    { return freshness.Dependencies{} }
func (sequenceQuery) IsAffectedBy(*index.Change) bool { return false }
func (q sequenceQuery) Answer(floor uint64)           { q <- floor }
func (q sequenceQuery) Refuse()                       { close(q) }

func (q sequenceQuery) wait(ctx context.Context) (uint64, error) {
	select {
	case floor, ok := <-q:
		if ok {
			return floor, nil
		}
	case <-ctx.Done():
	}
	return 0, errNotFresh
}

// admittedRead is a read in progress. It may read several shards concurrently.
type admittedRead struct {
	*admit.Reservation
	gateway   *Gateway
	principal *nodepb.Principal
	// shardReadSize replaces readSize unless it is zero.
	shardReadSize uint64
	// hasFixedSize makes a larger response errResponseTooLarge, instead of reserving more.
	hasFixedSize bool
}

var errResponseTooLarge = errors.New("the response exceeds its reservation")

// holdResponse keeps memory for response, and only for it, until the caller has read it. It ends the read.
func holdResponse[Response interface{ SizeVT() int }](ctx context.Context, read *admittedRead, response Response) (Response, error) {
	held := read.MoveMemory()
	if err := held.Add(int64(admit.RequestOverhead+responseCopyCount*response.SizeVT()) - held.GetByteCount()); err != nil {
		held.Release()
		var none Response
		return none, err
	}
	connlimit.GetCharge(ctx).ReleaseOnClose(held.Release)
	return response, nil
}

// decompressDocument replaces a stored document with its content, whose size is unknown until then.
func (r *admittedRead) decompressDocument(document *[]byte) (err error) {
	if len(*document) == 0 {
		return nil
	}
	if err := r.Add(responseCopyCount * registry.MaxDocumentSize); err != nil {
		return err
	}
	*document, err = registry.DecompressDocument(*document)
	return err
}

// readShard reads any replica. Unless the request is stale, the read is linearizable: the replica has
// applied everything released before the call, and what it returned is released before the return.
func (r *admittedRead) readShard(ctx context.Context, target *shard, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	g := r.gateway
	request.Shard, request.Principal = target.number, r.principal
	if !request.GetStale() || target.hasFutureCommitTime(g.options.MajorityTime.Read().Latest) {
		barrier := make(sequenceQuery, 1)
		target.submitBarrier(g.readClocks(), barrier)
		var err error
		if request.MinimumSequence, err = barrier.wait(ctx); err != nil {
			return nil, err
		}
	}
	now := target.boundTime(g.options.MajorityTime.ReadForExpiry())
	request.Now = now.Earliest
	response, err := r.fetchWithinBudget(request, func() (*nodepb.ReadResponse, error) { return g.readAnyReplica(ctx, target, request) })
	if err != nil {
		return nil, err
	}
	for _, record := range response.GetTokens() {
		if record.GetState() == tessalyv1.RecordState_RECORD_STATE_ACTIVE && record.GetExpireTime().AsTime().UnixNano() <= now.Latest {
			return nil, errNotFresh
		}
	}
	// Even a stale read reveals no unreleased entry.
	release := make(sequenceQuery, 1)
	target.awaitRelease(g.readClocks(), response.GetSequence(), release)
	if _, err := release.wait(ctx); err != nil {
		return nil, err
	}
	if !request.GetStale() {
		if err := g.applyTombstones(ctx, response.GetTokens()); err != nil {
			return nil, err
		}
	}
	return response, g.metrics.denials.recordError(r.principal.GetName(), apierror.FromProto(response.GetError()))
}

// fetchWithinBudget calls fetch, which sends request, until the reservation holds the response. A replica
// answers with only the size of a larger one.
func (r *admittedRead) fetchWithinBudget(request *nodepb.ReadRequest, fetch func() (*nodepb.ReadResponse, error)) (*nodepb.ReadResponse, error) {
	initialSize := cmp.Or(r.shardReadSize, readSize)
	for request.MaxResponseSize = initialSize; ; {
		response, err := fetch()
		if err != nil || response.GetRequiredSize() == 0 {
			return response, err
		} else if r.hasFixedSize {
			return nil, errResponseTooLarge
		}
		// The margin lets the records grow between two attempts.
		size := response.GetRequiredSize() + initialSize
		if err := r.Add(responseCopyCount * int64(size-request.GetMaxResponseSize())); err != nil {
			return nil, err
		}
		request.MaxResponseSize = size
	}
}

func (r *router) readAnyReplica(ctx context.Context, target *shard, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	var lastErr error
	for _, replica := range r.listReplicas(target) {
		response, err := readReplica(ctx, replica, request)
		if err == nil {
			return response, nil
		}
		lastErr = err
	}
	return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"no replica of shard %d answered: %v", target.number, cmp.Or(lastErr, errNotFresh))
}

func readReplica(ctx context.Context, replica *session, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	client, err := replica.dial(transport.LaneRequest)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	return client.Read(ctx, request)
}

// beginRead authenticates and admits a read of shardCount shards. The caller releases it.
func (g *Gateway) beginRead(ctx context.Context, shardCount int) (*admittedRead, error) {
	principal, err := g.Authenticate(ctx)
	if err != nil {
		return nil, err
	}
	access := registry.NewAccess(principal)
	if err := access.RequireAny(registry.PermissionRead); err != nil {
		return nil, g.metrics.denials.recordError(principal.GetName(), err)
	}
	return g.admitRead(ctx, principal, shardCount)
}

func (g *Gateway) admitRead(ctx context.Context, principal *nodepb.Principal, shardCount int) (*admittedRead, error) {
	shardReadSize := min(readSize, maxTotalReadSize/shardCount)
	reserved, err := g.admission.Admit(ctx, g.admission.Reads, principal, shardCount*shardReadSize)
	if err != nil {
		return nil, err
	}
	return &admittedRead{gateway: g, Reservation: reserved, principal: principal, shardReadSize: uint64(shardReadSize)}, nil
}

// readSlot authenticates the caller, runs a query on the shard of one slot, and returns what convert makes of the result.
func readSlot[Response interface{ SizeVT() int }](
	ctx context.Context, g *Gateway, slot token.Slot, request *nodepb.ReadRequest, convert func(*admittedRead, *nodepb.ReadResponse) (Response, error),
) (none Response, err error) {
	read, err := g.beginRead(ctx, 1)
	if err != nil {
		return none, err
	}
	defer read.Release()
	target, err := g.findShard(slot)
	if err != nil {
		return none, err
	}
	result, err := read.readShard(ctx, target, request)
	if err != nil {
		return none, err
	}
	response, err := convert(read, result)
	if err != nil {
		return none, err
	}
	return holdResponse(ctx, read, response)
}

func (s registryService) GetAccount(ctx context.Context, request *tessalyv1.GetAccountRequest) (*tessalyv1.Account, error) {
	if err := registry.ValidateName(request.GetName()); err != nil {
		return nil, err
	}
	query := &nodepb.ReadRequest{Stale: request.GetAllowStale(), Query: &nodepb.ReadRequest_GetAccount{GetAccount: request.GetName()}}
	return readSlot(ctx, s.gateway, token.SlotOf(request.GetName()), query, func(read *admittedRead, result *nodepb.ReadResponse) (*tessalyv1.Account, error) {
		account := result.GetAccounts()[0]
		return account, read.decompressDocument(&account.Document)
	})
}

func (s registryService) GetToken(ctx context.Context, request *tessalyv1.GetTokenRequest) (*tessalyv1.Token, error) {
	id, err := s.gateway.resolveReadID(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.GetTimesOnly() {
		principal, err := s.gateway.Authenticate(ctx)
		if err != nil {
			return nil, err
		}
		return writeState{s.gateway}.ReadTokenTimes(ctx, principal, id)
	}
	query := &nodepb.ReadRequest{Stale: request.GetAllowStale(), Query: &nodepb.ReadRequest_GetToken{GetToken: id.String()}}
	return readSlot(ctx, s.gateway, id.Slot(), query, func(read *admittedRead, result *nodepb.ReadResponse) (*tessalyv1.Token, error) {
		record := result.GetTokens()[0]
		return record, read.decompressDocument(&record.Document)
	})
}
