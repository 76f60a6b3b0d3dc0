package gateway

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/gateway/write"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// This file connects packages write and routing to the gateway's shards and sessions.

func (g *Gateway) newWriter() *write.Writer {
	return write.NewWriter(write.Options{
		Topology: g.options.Topology, Clock: g.options.Clock, MajorityTime: g.options.MajorityTime, Multiplexer: g.options.Multiplexer,
		Metrics: g.options.Metrics, Admission: g.admission.Controller, Leaders: &g.leaders, State: writeState{g},
		RecordDenials: g.metrics.denials.recordDenials,
	})
}

// DrainWriteStreams ends each write stream once its running writes have their replies. It may be called once.
func (g *Gateway) DrainWriteStreams() { g.writer.DrainStreams() }

// CheckCallDelay is that method of write.Writer.
func (g *Gateway) CheckCallDelay(ctx context.Context) error { return g.writer.CheckCallDelay(ctx) }

func (r *router) findLeader(shard uint32) (found *routing.Route, leaderFound <-chan struct{}, isCutOff bool) {
	return r.getShards()[shard].findLeader(r.readClocks())
}

func (s *session) newEndpoint() *routing.Endpoint {
	options := &s.gateway.options
	return routing.NewEndpoint(routing.EndpointOptions{
		StoreID: s.storeID, ComputeDelay: s.computeRequestDelay, LocalStore: options.LocalStore, Multiplexer: options.Multiplexer,
		Dial: func() (grpc.ClientConnInterface, error) {
			return options.Dialer.DialStore(s.storeID, transport.LaneRequest)
		},
	})
}

// writeState implements write.State.
type writeState struct{ *Gateway }

func (g writeState) MeasureIndexUsage(shard uint32) *nodepb.IndexUsage {
	return g.getShards()[shard].measureIndexUsage()
}

func (g writeState) ProveAliases(ctx context.Context, digests []token.Digest) ([]index.Alias, error) {
	return g.proveAliases(ctx, digests)
}

func (g writeState) FindDigests(ctx context.Context, digests []token.Digest) (ids []token.ID, err error) {
	var passes []*digestPass
	for _, target := range g.getShards() {
		passes = append(passes, g.queueDigestSearch(target, digests))
	}
	for _, pass := range passes {
		matches, passErr := pass.waitForMatches(ctx)
		ids, err = append(ids, matches...), cmp.Or(err, passErr)
	}
	return ids, err
}

// MayBeImported reads the index without a proof of freshness, because a native token never becomes an imported one.
func (g writeState) MayBeImported(id token.ID) bool {
	target, err := g.findShard(id.Slot())
	if err != nil {
		return true
	}
	target.mutex.RLock()
	defer target.mutex.RUnlock()
	var record index.Record
	if target.index != nil {
		target.index.Lookup(&id, &record, new(index.Storage))
	}
	return record.Facts.MayBeImported()
}

// ReadTokenTimes uses the budget of revocations, so that other reads cannot make a rotation fail.
func (g writeState) ReadTokenTimes(ctx context.Context, principal *nodepb.Principal, id token.ID) (*tessalyv1.Token, error) {
	reader, err := registry.BuildRotationReader(principal)
	if err != nil {
		return nil, err
	}
	target, err := g.findShard(id.Slot())
	if err != nil {
		return nil, err
	}
	read := &admittedRead{gateway: g.Gateway, Reservation: g.admission.NewReservation(ctx, g.admission.Revocations, principal), principal: reader}
	defer read.Release()
	if err := read.Add(admit.RequestOverhead + readSize); err != nil {
		return nil, err
	}
	response, err := read.readShard(ctx, target, &nodepb.ReadRequest{OmitsDocument: true, Query: &nodepb.ReadRequest_GetToken{GetToken: id.String()}})
	if err != nil {
		return nil, err
	}
	record, now := response.GetTokens()[0], time.Unix(0, g.options.MajorityTime.ReadForWrites().Earliest)
	return &tessalyv1.Token{
		TokenId: record.GetTokenId(), CreateTime: record.GetCreateTime(), ExpireTime: record.GetExpireTime(), Imported: record.GetImported(),
		RotationTtl: durationpb.New(registry.ComputeReplacementLifetime(id, record, now, g.options.Topology.GetMaxTokenLifetime())),
	}, nil
}
