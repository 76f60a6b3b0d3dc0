package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/statedb"
)

// mergedNameFormat names an empty file in the directory of an abandoned replica whose revocations an epoch has.
const mergedNameFormat = "merged-into-epoch-%d"

// UnmergedReplica is an abandoned replica whose revocations the shard's current epoch may lack.
type UnmergedReplica struct {
	Shard     uint32
	Epoch     uint64
	Directory string
	sequence  uint64
}

// MergeFunc sends a request to the shard's leader.
type MergeFunc func(*nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error)

// ListUnmergedReplicas returns the abandoned replicas for which MergeAbandonedReplica has not succeeded in their shards'
// current epochs, highest sequence first. Every recovery can lose what an earlier epoch has merged.
func (s *Store) ListUnmergedReplicas() (replicas []UnmergedReplica, err error) {
	fileSystem := s.options.FS
	parent := fileSystem.PathJoin(s.options.DataDirectory, abandonedDirectoryName)
	names, err := fileSystem.List(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list abandoned replicas: %w", err)
	}
	slices.Sort(names)
	for _, name := range names {
		found := UnmergedReplica{Directory: fileSystem.PathJoin(parent, name)}
		if _, err := fmt.Sscanf(name, abandonedNameFormat, &found.Shard, &found.sequence); err != nil || name != fmt.Sprintf(abandonedNameFormat, found.Shard, found.sequence) {
			continue
		}
		found.Epoch = s.options.Topology.GetShardEpoch(found.Shard)
		if _, err := fileSystem.Stat(s.locateMergedFile(found)); err != nil && found.Epoch != 0 {
			replicas = append(replicas, found)
		}
	}
	slices.SortStableFunc(replicas, func(left, right UnmergedReplica) int { return cmp.Compare(right.sequence, left.sequence) })
	return replicas, nil
}

func (s *Store) locateMergedFile(replica UnmergedReplica) string {
	return s.options.FS.PathJoin(replica.Directory, fmt.Sprintf(mergedNameFormat, replica.Epoch))
}

// MergeAbandonedReplica passes the replica's revocations to merge, and then the end of its history. Calls for one replica
// must not overlap.
func (s *Store) MergeAbandonedReplica(replica UnmergedReplica, merge MergeFunc) error {
	mergeIntoEpoch := func(request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
		request.Shard, request.Epoch, request.StoreId = replica.Shard, replica.Epoch, s.id
		row, err := merge(request)
		if err == nil && row.GetEpoch() != replica.Epoch {
			err = fmt.Errorf("the leader has epoch=%d, expected %d", row.GetEpoch(), replica.Epoch)
		}
		return row, err
	}
	// The database is opened only once the leader answers.
	if _, err := mergeIntoEpoch(new(nodepb.MergeRevocationsRequest)); err != nil {
		return err
	}
	db, err := s.openAbandonedDatabase(replica.Directory)
	if err != nil {
		return err
	}
	view, err := db.NewView(replica.Shard)
	if err == nil {
		err = mergeView(view, mergeIntoEpoch)
		view.Close()
	}
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return writeFileDurably(s.options.FS, s.locateMergedFile(replica), nil)
}

func mergeView(view *statedb.View, merge MergeFunc) error {
	end, err := readHistoryEnd(view)
	if err != nil {
		return err
	}
	committed := &logentry.Position{Sequence: end.GetCommittedSequence(), CommitTime: end.GetCommittedTime()}
	recovery, err := merge(&nodepb.MergeRevocationsRequest{CommittedEnds: []*logentry.Position{committed}})
	if err != nil {
		return err
	}
	// What an included replica has beyond the shard's history never committed, and must not take effect now.
	if !registry.IncludesHistory(recovery, end) {
		for _, kind := range registry.LostRowKinds {
			if err := mergeRows(view, kind, end.GetPosition().GetCommitTime(), merge); err != nil {
				return err
			}
		}
		if err := registry.SendRevokedIssuances(abandonedHistory{view, end.GetPosition().GetSequence()}, recovery, func(rows []*logentry.Row) error {
			_, err := merge(&nodepb.MergeRevocationsRequest{Revocations: rows})
			return err
		}); err != nil {
			return err
		}
	}
	_, err = merge(&nodepb.MergeRevocationsRequest{Complete: true, ReplicaEnd: end})
	return err
}

// abandonedHistory implements registry.AbandonedHistory. A replica has one version of each row.
type abandonedHistory struct {
	view         *statedb.View
	lastSequence uint64
}

func (h abandonedHistory) ScanRevocations(kind logentry.Kind, endSequence uint64, visit registry.RowVisitor) error {
	// A replica that continues the recovery at endSequence has no token that it lost.
	if h.lastSequence >= endSequence {
		return nil
	}
	return h.scanRows(logentry.SingletonKey(kind), logentry.SingletonKey(kind+1), visit)
}

func (h abandonedHistory) ScanTokens(names registry.NameRange, visit registry.RowVisitor) error {
	start, end := names.KeyBounds(logentry.KindToken)
	return h.scanRows(start, end, visit)
}

func (h abandonedHistory) ScanDeletedTokens(isSelected func(account string) bool, visit func(token.ID) error) error {
	return h.scanRows(logentry.SingletonKey(logentry.KindTokenMarker), logentry.SingletonKey(logentry.KindTokenMarker+1), func(key, value []byte) error {
		var marker logentry.TokenMarkerRow
		parsed, err := logentry.ParseKey(key)
		if err := errors.Join(err, marker.UnmarshalVT(value)); err != nil || marker.GetAccount() == "" || !isSelected(marker.GetAccount()) {
			return err
		}
		if _, found, err := h.view.Get(logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), parsed.TokenID)); found || err != nil {
			return err
		}
		return visit(parsed.TokenID)
	})
}

func (h abandonedHistory) scanRows(start, end []byte, visit registry.RowVisitor) (visitErr error) {
	err := h.view.Scan(start, end, func(key, value []byte) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

func readHistoryEnd(view *statedb.View) (*logentry.HistoryEnd, error) {
	state, err := view.ReadAppliedState()
	if err != nil {
		return nil, err
	}
	// An earlier release saved no term.
	var raftState multiraft.AppliedState
	if len(state.GetRaftState()) > 0 {
		if err := raftState.UnmarshalBinary(state.GetRaftState()); err != nil {
			return nil, err
		}
	}
	recovery, err := registry.ReadRecovery(view)
	return &logentry.HistoryEnd{
		Epoch: recovery.GetEpoch(), Position: state.GetPosition(), LastTerm: raftState.Term, LastIndex: state.GetIndex(),
		CommittedSequence: state.GetCommittedPosition().GetSequence(), CommittedTime: state.GetCommittedPosition().GetCommitTime(),
	}, err
}

// mergeRows sends every row of one kind, in batches.
func mergeRows(view *statedb.View, kind logentry.Kind, latestCommitTime int64, merge MergeFunc) error {
	var rows []*logentry.Row
	var mergeErr error
	sendRows := func() {
		_, mergeErr = merge(&nodepb.MergeRevocationsRequest{Revocations: rows, LatestCommitTimes: slices.Repeat([]int64{latestCommitTime}, len(rows))})
		rows = nil
	}
	err := view.Scan(logentry.SingletonKey(kind), logentry.SingletonKey(kind+1), func(key, value []byte) bool {
		if rows = append(rows, &logentry.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)}); len(rows) == registry.MaxRestoreBatchSteps {
			sendRows()
		}
		return mergeErr == nil
	})
	if len(rows) > 0 {
		sendRows()
	}
	return errors.Join(err, mergeErr)
}
