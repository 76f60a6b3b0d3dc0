package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/checkpoint"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// maxBehindReplyCount gives replicas that are behind a checkpoint about 3 s to elect a leader and catch up, as after a restart
// of every node. From sameZoneAttemptCount on, those of the other zones are asked too.
const maxBehindReplyCount = sameZoneAttemptCount + 10

// SaveCheckpoints writes the indexes that Run has left, until ctx ends, and frees them. It follows Run.
func (g *Gateway) SaveCheckpoints(ctx context.Context) {
	var states []checkpoint.State
	for _, stopped := range g.getShards() {
		if state := stopped.finalState; state.Index != nil {
			defer state.Index.Free()
			states = append(states, state)
		}
	}
	if ctx.Err() != nil || len(states) == 0 {
		return
	}
	startTime := time.Now()
	if err := g.options.Checkpoints.Save(ctx, states); err != nil {
		g.options.Logger.Warn("some shards have no checkpoint, and the next start loads them from the stores", "error", err)
		return
	}
	g.options.Logger.Info("saved checkpoints", "shard_count", len(states), "duration", time.Since(startTime))
}

// stop unloads the shard, but keeps its index for SaveCheckpoints. Pending changes are not in the index, and are dropped.
func (s *shard) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The state of an empty history has no hash.
	if s.holder != nil && s.holder.Base().Hash != 0 {
		s.finalState = checkpoint.State{Shard: s.number, Position: s.holder.Base(), Index: s.index}
	}
	s.unloadLocked()
}

// resumeFromCheckpoint installs the shard's checkpoint if it has one that the stores can continue. It removes the file either way,
// unless ctx ends first.
func (l *snapshotLoader) resumeFromCheckpoint(ctx context.Context, target *shard) (isLoaded bool) {
	file, err := l.options.Checkpoints.Open(target.number)
	if file != nil {
		var commitTime int64
		if commitTime, err = l.confirmPosition(ctx, target, file.Position); err == nil {
			err = l.loadCheckpoint(ctx, target, file, commitTime)
		}
		if isLoaded = err == nil; ctx.Err() != nil {
			_ = file.Close() // It was only read.
			return isLoaded
		}
		err = errors.Join(err, file.Remove())
	}
	if err != nil {
		l.options.Logger.Info("discarded checkpoint", "shard", target.number, "error", err)
	}
	return isLoaded
}

// confirmPosition waits until a replica says whether its log continues position, and returns an upper bound of that entry's commit
// time. Without this, a checkpoint of another history would not be served either, but would stop the shard by rule 15.
func (l *snapshotLoader) confirmPosition(ctx context.Context, target *shard, position freshness.Position) (commitTime int64, err error) {
	for attempt, behindCount := 0, 0; waitBeforeAttempt(ctx, attempt); attempt++ {
		sources := l.listSources(target, attempt)
		if l.isStopped(target) || len(sources) == 0 {
			continue
		}
		response, err := l.findPosition(ctx, sources[attempt%len(sources)], target.number, position)
		if response.GetFound() {
			return response.GetPosition().GetCommitTime(), nil
		} else if err != nil {
			continue
		}
		if behindCount++; response.GetPosition().GetSequence() >= position.Sequence || behindCount >= maxBehindReplyCount {
			return 0, fmt.Errorf("the log that ends at sequence=%d does not continue sequence=%d", response.GetPosition().GetSequence(), position.Sequence)
		}
	}
	return 0, ctx.Err()
}

func (l *snapshotLoader) findPosition(ctx context.Context, source *session, shardNumber uint32, position freshness.Position) (*nodepb.FindPositionResponse, error) {
	client, err := source.dial(transport.LaneBulk)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	response, err := client.FindPosition(ctx, &nodepb.FindPositionRequest{Shard: shardNumber, Sequence: position.Sequence, Hash: position.Hash})
	if status.Code(err) == codes.DeadlineExceeded {
		l.recordStall(source)
	}
	return response, err
}

func (l *snapshotLoader) loadCheckpoint(ctx context.Context, target *shard, file *checkpoint.File, commitTime int64) error {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.slots.Release(1)
	defer target.loadingBytes.Store(0)
	if err := l.chargeLoad(target, file.Size); err != nil {
		return err
	}
	startTime := time.Now()
	loaded, err := file.ReadIndex()
	if err != nil {
		return err
	}
	loaded.StartHorizon(l.readEarliestTime(), file.Position.Sequence)
	tokenCount := loaded.ComputeStatistics().TokenCount
	// Rule 6: it gets a new holder ID, and is pending until released, since it may have been a snapshot that never was.
	if err := target.install(loaded, freshness.HolderID(rand.Uint64()), file.Position, commitTime); err != nil {
		loaded.Free()
		return err
	}
	l.options.Logger.Info("loaded checkpoint", "shard", target.number, "sequence", file.Position.Sequence, "token_count", tokenCount,
		"duration", time.Since(startTime))
	return nil
}
