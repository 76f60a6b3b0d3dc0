package write

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// lookupResult is what some shards have stored under a request's ID. A shard decides by itself whether a request is a repeat,
// so only the steps that act or reject ahead of the shards need it. See journal/request-ids-per-shard.md.
type lookupResult struct {
	// isRepeat is set if a shard has the ID with the given fingerprint, and isReused if one has it with another.
	isRepeat, isReused bool
	// repeatShard is one that has set isRepeat.
	repeatShard *shard
	// unresolvedSecrets is that of a row which has set isReused.
	unresolvedSecrets []byte
}

// lookUpRequestID asks the leader of each shard. If some fail, it returns the answers of the others with an UNAVAILABLE error.
func (c *writeCall) lookUpRequestID(ctx context.Context, shards []*shard, fingerprint uint64) (result lookupResult, err error) {
	// A store reports only a row with another fingerprint, so the second look-up finds the rows of this request.
	lookups := []*nodepb.RequestLookup{
		{PrincipalName: c.principal.GetName(), RequestId: c.requestID, Fingerprint: fingerprint},
		{PrincipalName: c.principal.GetName(), RequestId: c.requestID, Fingerprint: ^fingerprint},
	}
	var mutex sync.Mutex
	parallel.ForEach(shards, func(target *shard) {
		response, callErr := c.writer.callFindRequestID(ctx, target, lookups)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case callErr != nil:
			err = cmp.Or(err, callErr)
		case response.GetReused()[0]:
			result.isReused, result.unresolvedSecrets = true, response.GetUnresolvedSecrets()[0]
		case response.GetReused()[1]:
			result.isRepeat, result.repeatShard = true, target
		}
	})
	return result, err
}

func (w *Writer) callFindRequestID(
	ctx context.Context, target *shard, lookups []*nodepb.RequestLookup,
) (response *nodepb.FindRequestIDResponse, err error) {
	request := &nodepb.FindRequestIDRequest{Shards: []uint32{target.number}, Lookups: lookups}
	err = w.options.Leaders.CallLeader(ctx, target.number, func(ctx context.Context, client nodepb.ShardServiceClient) (err error) {
		response, err = client.FindRequestID(ctx, request)
		if err == nil && (!response.GetLeadsAllShards() || len(response.GetReused()) != len(lookups)) {
			return status.Error(codes.Unavailable, "the store no longer leads the shard")
		}
		return err
	})
	return response, err
}

// requireUnusedRequestID rejects the request if one of shards has its ID for another request.
func (c *writeCall) requireUnusedRequestID(shards []*shard) error {
	if !c.hasChosenID {
		return nil
	} else if err := c.prepareToWait(); err != nil {
		return err
	}
	found, err := c.lookUpRequestID(c.ctx, shards, c.fingerprint)
	if found.isReused {
		return registry.NewRequestIDReusedError(c.requestID)
	}
	return err
}

// checkPrefixRequestID keeps a prefix revocation from starting if one shard would reject it and the others would apply it.
func (c *writeCall) checkPrefixRequestID() error {
	if c.operations[0].GetRevokePrefix() == nil {
		return nil
	}
	return c.requireUnusedRequestID(c.writer.getShards())
}

// rejectUnlessRepeat leaves a request that an earlier attempt has taken to a shard to the shards, because the limit that gives
// rejection may have been lowered since.
func (c *writeCall) rejectUnlessRepeat(rejection error, parts []*writePart) error {
	if !c.hasSuppliedID {
		return rejection
	} else if err := c.prepareToWait(); err != nil {
		return err
	}
	shards := make([]*shard, len(parts))
	for index, part := range parts {
		shards[index] = part.shard
	}
	found, err := c.lookUpRequestID(c.ctx, shards, c.fingerprint)
	if found.isRepeat {
		return nil
	}
	return cmp.Or(err, rejection)
}

// listShardsOfSlots returns each shard that has one of slots, once.
func (w *Writer) listShardsOfSlots(slots []token.Slot) []*shard {
	shards := w.getShards()
	return slices.DeleteFunc(slices.Clone(shards), func(target *shard) bool {
		return !slices.ContainsFunc(slots, func(slot token.Slot) bool { return slot.Shard(uint32(len(shards))) == target.number })
	})
}
