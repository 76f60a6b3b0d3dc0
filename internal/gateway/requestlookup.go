package gateway

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// requestLookupTimeout bounds how long a slow store delays the writes to the shards of other stores.
	requestLookupTimeout = time.Second
	// lookupInterval is the shortest time between two calls with look-ups to one store.
	lookupInterval = 2 * time.Millisecond
)

// checkRequestID rejects a request whose ID another request has used on any shard. A shard knows only the requests that
// it has evaluated. See journal/bug-request-id-reused-across-shards.md.
func (c *writeCall) checkRequestID() error {
	if !c.needsLookup {
		return nil
	} else if !c.mayWait {
		return errMustWait
	}
	c.needsLookup = false
	if c.operations[0].GetRevokePrefix() != nil && !requestid.IsGenerated(c.requestID) {
		return c.lookUpAtEveryLeader()
	}
	if c.findOtherFingerprint(c.fingerprint) {
		return registry.NewRequestIDReusedError(c.requestID)
	}
	return nil
}

func (c *writeCall) buildLookup(fingerprint uint64) *nodepb.RequestLookup {
	return &nodepb.RequestLookup{PrincipalName: c.principal.GetName(), RequestId: c.requestID, Fingerprint: fingerprint}
}

// findOtherFingerprint reports whether a shard has the request ID with another fingerprint.
// It disregards a store that fails, so that a write depends only on its own shards.
func (c *writeCall) findOtherFingerprint(fingerprint uint64) bool {
	var stores []*session
	shardsByStore := make(map[*session][]uint32)
	for _, target := range c.gateway.getShards() {
		for _, replica := range c.gateway.listNewestReplicas(target) {
			if shardsByStore[replica] == nil {
				stores = append(stores, replica)
			}
			shardsByStore[replica] = append(shardsByStore[replica], target.number)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestLookupTimeout)
	defer cancel()
	lookup, queued := c.buildLookup(fingerprint), make([]queuedLookup, len(stores))
	for index, store := range stores {
		queued[index] = store.queueLookup(lookup, shardsByStore[store])
	}
	return slices.ContainsFunc(queued, func(pending queuedLookup) bool { return pending.waitForResult(ctx) })
}

// listNewestReplicas returns the shard's leader or, without a responsive one, every responsive replica.
func (r *router) listNewestReplicas(target *shard) []*session {
	if leader := target.leader.Load(); leader != nil && leader.session.mayAnswerLookups() {
		return []*session{leader.session}
	}
	return r.listReplicas(target)
}

// lookUpAtEveryLeader also keeps a prefix revocation from starting while it cannot finish. Its repeat would spare the tokens
// that the shards of the first attempt have issued meanwhile.
func (c *writeCall) lookUpAtEveryLeader() error {
	group, ctx := errgroup.WithContext(c.ctx)
	for _, target := range c.gateway.getShards() {
		group.Go(func() error {
			request := &nodepb.FindRequestIDRequest{Shards: []uint32{target.number}, Lookups: []*nodepb.RequestLookup{c.buildLookup(c.fingerprint)}}
			var response *nodepb.FindRequestIDResponse
			err := c.gateway.callLeader(ctx, target, func(ctx context.Context, client nodepb.ShardServiceClient) (err error) {
				switch response, err = client.FindRequestID(ctx, request); {
				case status.Code(err) == codes.Unimplemented:
					// The store is not upgraded yet.
					return nil
				case err == nil && !response.GetLeadsAllShards():
					return status.Error(codes.Unavailable, "the store no longer leads the shard")
				default:
					return err
				}
			})
			if slices.Contains(response.GetReused(), true) {
				return registry.NewRequestIDReusedError(c.requestID)
			}
			return err
		})
	}
	return group.Wait()
}
