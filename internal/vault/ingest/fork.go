package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Stores whose history forks from the archive may lack archived revocations, and only a recovery merges those. So a copy
// starts a new hash chain only for a recovery that it has not archived. See journal/fork-needs-a-recovery.md.

const recoveryRemedy = "run 'tessaly recovery force', as 'Contradicted history' in the runbook describes"

// OpenEpoch is history.Shard.OpenEpoch, except that it refuses a fork for which the stores have started no recovery.
func (g *Ingester) OpenEpoch(ctx context.Context, shard *history.Shard, operator string) error {
	followers := g.listFollowers()
	if index := slices.IndexFunc(followers, func(f *follower) bool { return f.shard == shard }); index >= 0 {
		if err := followers[index].readArchivedEpoch(ctx); err != nil {
			return err
		}
		// The second poll from now on sees a recovery that has just started.
		waiting, cancel := context.WithTimeout(ctx, 2*(requestTimeout+pollPeriod*g.options.FlushInterval))
		defer cancel()
		for followers[index].needsRecovery() {
			if !wakeup.Sleep(waiting, g.options.FlushInterval) {
				return fmt.Errorf("%w: shard=%d: the stores lack archived writes, which may include revocations, and none reports a recovery; %s",
					history.ErrInvalidPolicy, shard.GetNumber(), recoveryRemedy)
			}
		}
	}
	return shard.OpenEpoch(ctx, operator)
}

func (f *follower) describeForkRemedy() string {
	if f.hasUnarchivedRecovery() {
		return fmt.Sprintf("if the stores' recovery is intended, run 'tessaly vault epoch open --shard %d'", f.shard.GetNumber())
	}
	return recoveryRemedy
}

// needsRecovery reports whether the archived epoch has a fork, and no store reports a later epoch.
func (f *follower) needsRecovery() bool {
	archived, _ := f.epochs.getEpochs()
	return (f.findForkTime(f.shard.GetState(), archived) != 0 || f.checkReplicas() != nil) && !f.hasUnarchivedRecovery()
}

// hasUnarchivedRecovery reports whether one of liveEpochs, or of the epochs in the stores' topologies, follows the archived one.
func (f *follower) hasUnarchivedRecovery(liveEpochs ...uint64) bool {
	archived, _ := f.epochs.getEpochs()
	return slices.ContainsFunc(append(f.options.Stores.listEpochs(f.shard.GetNumber()), liveEpochs...), archived.Precedes)
}

// findForkTime returns the commit time of an entry of the archived epoch that the stores are known to lack, or zero.
func (f *follower) findForkTime(state *vaultpb.ShardState, archived *history.ArchivedEpoch) int64 {
	if gap, isForked := history.FindForkedGap(state); isForked &&
		gap.After.GetCommitTime() > time.UnixMicro(int64(archived.GetLatestStart())).UnixNano() {
		return gap.After.GetCommitTime()
	}
	if head := f.shard.GetHead(); state.GetHeadForked() || f.forkedSequence.Load() == head.GetSequence() {
		return head.GetCommitTime()
	}
	return 0
}

// listEpochs returns the shard's epoch in the topology of each store that answered the last poll.
func (s *Stores) listEpochs(shard uint32) (epochs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, store := range s.stores {
		if described := store.description.GetShardEpochs(); int(shard) < len(described) {
			epochs = append(epochs, described[shard])
		}
	}
	return epochs
}
