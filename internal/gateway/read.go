package gateway

import (
	"cmp"
	"context"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/token"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// replicaTimeout is how long one replica may take before the next one is asked.
	replicaTimeout = 2 * time.Second
	// readSize is what a read is charged against the budget, since its size is not known in advance.
	readSize = 64 << 10
)

// sequenceQuery is a freshness.Query that reads no key. It yields its floor, or is closed if refused.
type sequenceQuery chan uint64

func (sequenceQuery) Read() freshness.Dependencies { return freshness.Dependencies{} }
func (q sequenceQuery) Answer(floor uint64)        { q <- floor }
func (q sequenceQuery) Refuse()                    { close(q) }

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

// readShard reads any replica. Unless the request is stale, the read is linearizable: the replica has
// applied everything released before the call, and what it returned is released before the return.
func (g *Gateway) readShard(ctx context.Context, target *shard, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	request.Shard = target.number
	if !request.GetStale() {
		barrier := make(sequenceQuery, 1)
		target.submit(g.readClocks(), 0, barrier)
		var err error
		if request.MinimumSequence, err = barrier.wait(ctx); err != nil {
			return nil, err
		}
	}
	request.Now = g.readExpiryTime().UnixNano()
	response, err := g.readAnyReplica(ctx, target, request)
	if err != nil {
		return nil, err
	}
	// Even a stale read reveals no unreleased entry.
	release := make(sequenceQuery, 1)
	target.awaitRelease(g.readClocks(), response.GetSequence(), release)
	if _, err := release.wait(ctx); err != nil {
		return nil, err
	}
	return response, apierror.FromProto(response.GetError())
}

func (g *Gateway) readAnyReplica(ctx context.Context, target *shard, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	var lastErr error
	for _, replica := range g.listReplicas(target) {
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

// beginRead authenticates and admits a read of size bytes.
func (g *Gateway) beginRead(ctx context.Context, size int) (principal *nodepb.Principal, release func(), err error) {
	if principal, err = g.Authenticate(ctx); err != nil {
		return nil, nil, err
	}
	access := registry.NewAccess(principal)
	if err := access.RequireAny(registry.PermissionRead); err != nil {
		return nil, nil, err
	}
	release, err = g.admit(ctx, g.admission.reads, size)
	return principal, release, err
}

// readSlot authenticates the caller and runs a query on the shard of one slot.
func (g *Gateway) readSlot(ctx context.Context, slot token.Slot, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	principal, release, err := g.beginRead(ctx, readSize)
	if err != nil {
		return nil, err
	}
	defer release()
	target, err := g.findShard(slot)
	if err != nil {
		return nil, err
	}
	request.Principal = principal
	return g.readShard(ctx, target, request)
}

func (s registryService) GetAccount(ctx context.Context, request *tessalyv1.GetAccountRequest) (*tessalyv1.Account, error) {
	if err := registry.ValidateName(request.GetName()); err != nil {
		return nil, err
	}
	response, err := s.gateway.readSlot(ctx, token.SlotOf(request.GetName()), &nodepb.ReadRequest{
		Stale: request.GetAllowStale(),
		Query: &nodepb.ReadRequest_GetAccount{GetAccount: request.GetName()},
	})
	if err != nil {
		return nil, err
	}
	account := response.GetAccounts()[0]
	account.Document, err = registry.DecompressDocument(account.GetDocument())
	return account, err
}

func (s registryService) GetToken(ctx context.Context, request *tessalyv1.GetTokenRequest) (*tessalyv1.Token, error) {
	id, err := registry.ParseTokenID("token_id", request.GetTokenId())
	if err != nil {
		return nil, err
	}
	response, err := s.gateway.readSlot(ctx, id.Slot(), &nodepb.ReadRequest{
		Stale: request.GetAllowStale(),
		Query: &nodepb.ReadRequest_GetToken{GetToken: request.GetTokenId()},
	})
	if err != nil {
		return nil, err
	}
	record := response.GetTokens()[0]
	record.Document, err = registry.DecompressDocument(record.GetDocument())
	return record, err
}
