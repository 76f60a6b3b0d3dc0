package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/statedb"
)

func TestSurvivingLogIncludesOnlyItsOwnHistory(t *testing.T) {
	buildPosition := func(sequence uint64, hash string) *logentry.Position {
		return &logentry.Position{Sequence: sequence, Hash: []byte(hash)}
	}
	log := &survivingLog{
		committed: buildPosition(5, "five"), last: buildPosition(7, "seven"),
		entries: []*logentry.Entry{{Sequence: 6, PreviousHash: []byte("five")}, {Sequence: 7, PreviousHash: []byte("six")}},
	}
	for _, position := range []*logentry.Position{nil, buildPosition(4, "four"), buildPosition(6, "six"), buildPosition(7, "seven")} {
		require.True(t, log.includes(position), "position=%v", position)
	}
	for _, position := range []*logentry.Position{buildPosition(6, "another leader's six"), buildPosition(8, "eight")} {
		require.False(t, log.includes(position), "position=%v", position)
	}
}

func TestArchivedRowsGetAQuarantineAndARoster(t *testing.T) {
	previous, err := (&logentry.RecoveryRow{StartSequence: 1, MissingSince: 10}).MarshalVT()
	require.NoError(t, err)
	account, marker := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, "a")}, &logentry.Row{Key: logentry.SingletonKey(logentry.KindTokenMarker)}
	for name, test := range map[string]struct {
		rows                 []*logentry.Row
		expectedKinds        []byte
		expectedMissingSince int64
	}{
		"empty":      {nil, []byte{0x08, 0x24}, 20},
		"inserted":   {[]*logentry.Row{account, marker, {Key: logentry.SingletonKey(logentry.KindPrefixLengths)}}, []byte{0x06, 0x08, 0x20, 0x24, 0x25}, 20},
		"unaccepted": {[]*logentry.Row{account, {Key: logentry.SingletonKey(logentry.KindRecovery), Value: previous}}, []byte{0x06, 0x08, 0x24}, 10},
	} {
		builder := &epochBuilder{
			EpochStart: EpochStart{Epoch: 7, FenceDelay: 4 * time.Second, Archived: &ArchivedState{Rows: func(yield func([]*logentry.Row, error) bool) { yield(test.rows, nil) }}},
			store:      &Store{options: Options{Lease: freshness.LeaderConfig{LeaseDuration: time.Second}}},
			recovery:   &logentry.RecoveryRow{StartSequence: 2, MissingSince: 20},
		}
		var kinds []byte
		var recovery logentry.RecoveryRow
		var roster logentry.RosterRow
		require.NoError(t, builder.mergeArchivedRows(func(key, value []byte) error {
			if kinds = append(kinds, key[0]); bytes.Equal(key, logentry.SingletonKey(logentry.KindRoster)) {
				return roster.UnmarshalVT(value)
			}
			return recovery.UnmarshalVT(value)
		}), name)
		require.Equal(t, []any{test.expectedKinds, test.expectedMissingSince, int64(5 * time.Second), 1},
			[]any{kinds, recovery.GetMissingSince(), roster.GetLeaseBound(), len(roster.GetHolderIds())}, name)
	}
}

// requireSavedAccounts saves the retired replica of shard 0 twice, and requires one copy with the named accounts.
func requireSavedAccounts(t *testing.T, store *Store, names ...string) {
	require.NoError(t, errors.Join(store.SaveAbandonedReplica(0), store.SaveAbandonedReplica(0)))
	disk := store.options.FS.Unwrap().(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	parent := disk.PathJoin(store.options.DataDirectory, abandonedDirectoryName)
	copies, err := disk.List(parent)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	saved, err := statedb.Open(statedb.Options{Directory: disk.PathJoin(parent, copies[0]), FS: disk, CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: store.options.Logger})
	require.NoError(t, err)
	defer func() { require.NoError(t, saved.Close()) }()
	view, err := saved.NewView(0)
	require.NoError(t, err)
	defer view.Close()
	for _, name := range names {
		_, found, err := view.Get(logentry.NameKey(logentry.KindAccount, name))
		require.NoError(t, err)
		require.True(t, found, "account=%s", name)
	}
}

// A survivor that has lost power holds its last entries only in its log, and cannot know whether they committed.
func TestEpochStartsFromTheWholeSurvivingLog(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	cluster := startCluster(t, nil)
	survivor := cluster.waitForLeader(0)
	survivor.write(buildCreateAccount("committed", nil))
	survivor.setIsolated(true)
	requireCode(t, codes.Unavailable, <-survivor.startWrite(buildCreateAccount("uncommitted", nil)))
	cluster.cutPower()

	survivor.start()
	require.NoError(t, survivor.store.options.Topology.Update(&nodepb.Topology{
		Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
	}))
	start := EpochStart{Epoch: epoch, Voters: []uint64{survivor.id}, StoreName: survivor.name, Archived: &ArchivedState{
		Position: &logentry.Position{Sequence: 1000, CommitTime: survivor.clock.UnixNano(), Hash: []byte("newer")},
		Rows:     func(yield func([]*logentry.Row, error) bool) { yield(nil, io.ErrUnexpectedEOF) },
	}}
	_, err := survivor.store.StartEpoch(start)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	requireSavedAccounts(t, survivor.store, "committed", "uncommitted")
	start.Archived = nil
	recovery, err := survivor.store.StartEpoch(start)
	require.NoError(t, err)
	_, err = survivor.store.StartEpoch(start)
	require.ErrorContains(t, err, "no replica of an earlier epoch")

	cluster.waitForLeader(0)
	for _, name := range []string{"committed", "uncommitted"} {
		accounts := survivor.read(buildGetAccount(name, recovery.GetStartSequence())).GetAccounts()
		require.Len(t, accounts, 1, name)
		if name == "uncommitted" {
			require.Less(t, recovery.GetMissingSince(), accounts[0].GetCreateTime().AsTime().UnixNano())
		}
	}

	// A replica that has not heard of the recovery must not lose its history to the new epoch's snapshot.
	outdated := cluster.listOtherNodes(survivor)[0]
	outdated.setIsolated(true)
	outdated.start()
	require.ErrorContains(t, stageSnapshot(t, survivor, outdated), "belongs to an earlier epoch")
	require.NoError(t, outdated.store.Host().RemoveReplica(GetGroup(0)))
	require.NoError(t, outdated.store.Host().CreateReplica(GetGroup(0)))
	require.NoError(t, stageSnapshot(t, survivor, outdated))
}

// The log that precedes a snapshot must not be applied again on top of it.
func TestEpochStartsFromASnapshotThatIsInstalledDuringTheRetirement(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	cluster := startCluster(t, truncateEagerly)
	leader := cluster.waitForLeader(0)
	survivor := cluster.listOtherNodes(leader)[0]
	survivor.read(buildGetAccount("before/0", leader.createAccounts("before", 1)))
	lagging := survivor.store.getReplica(0)
	survivor.store.SetApplyDelay(time.Hour)
	sequence := leader.write(buildCreateAccount("account", []byte("old"))).GetRevision()
	waitUntil(t, "the survivor has the first version", func() bool { return lagging.committed.Load().GetPosition().GetSequence() >= sequence })
	survivor.setIsolated(true)
	leader.write(buildUpdateDocument("account", 0, []byte("new")))
	sequence = leader.createAccounts("after", 10)
	for _, node := range cluster.listOtherNodes(survivor) {
		cluster.writeUntilTruncated(node, sequence)
	}
	survivor.setIsolated(false)
	waitUntil(t, "the snapshot's installation waits for the applier", func() bool {
		lagging.applier.mutex.Lock()
		defer lagging.applier.mutex.Unlock()
		return slices.ContainsFunc(lagging.applier.tasks, func(task applyTask) bool { return task.run != nil })
	})
	for _, node := range cluster.listOtherNodes(survivor) {
		node.stop()
	}

	require.NoError(t, survivor.store.options.Topology.Update(&nodepb.Topology{
		Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
	}))
	result := make(chan error, 1)
	go func() {
		_, err := survivor.store.StartEpoch(EpochStart{Epoch: epoch, Voters: []uint64{survivor.id}, StoreName: survivor.name})
		result <- err
	}()
	waitUntil(t, "the replica is retired", lagging.raft.IsRetired)
	survivor.store.SetApplyDelay(0)
	require.NoError(t, <-result)
	cluster.waitForLeader(0)
	accounts := survivor.read(buildGetAccount("account", sequence)).GetAccounts()
	require.Len(t, accounts, 1)
	require.Contains(t, string(accounts[0].GetDocument()), "new")
}

// stageSnapshot passes a snapshot of shard 0 from source to target, and discards it.
func stageSnapshot(t *testing.T, source, target *testNode) error {
	snapshot, err := source.store.getReplica(0).OpenSnapshot()
	require.NoError(t, err)
	sink, err := target.store.getReplica(0).CreateSnapshotSink(multiraft.AppliedState{Index: source.getStatus().AppliedIndex})
	require.NoError(t, err)
	defer sink.Abort()
	return errors.Join(snapshot.Stream(func(chunk []byte) error { return sink.Write(bytes.Clone(chunk)) }), snapshot.Close())
}

// The vault's head stands for writes that followed a backup, from which the survivor has started and passed that sequence.
func TestEpochPrefersTheVaultToARolledBackLogWithoutLaterWrites(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	for name, test := range map[string]struct{ isRolledBack, hasLaterWrite, hasLaterToken, hasLaterRevocation, isTruncated, expectsVault bool }{
		"rolled back":                {isRolledBack: true, expectsVault: true},
		"rolled back, later written": {isRolledBack: true, hasLaterWrite: true},
		"same history":               {},
		"rolled back, truncated":     {isRolledBack: true, isTruncated: true, expectsVault: true},
		"same history, truncated":    {isTruncated: true},

		"rolled back, later written, truncated": {isRolledBack: true, hasLaterWrite: true, isTruncated: true},
		"rolled back, later issued, truncated":  {isRolledBack: true, hasLaterToken: true, isTruncated: true},
		"rolled back, later revoked, truncated": {isRolledBack: true, hasLaterRevocation: true, isTruncated: true, expectsVault: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, nil)
			survivor := cluster.waitForLeader(0)
			survivor.write(buildCreateAccount("owner", nil))
			tokenID := survivor.write(buildIssueToken("owner")).GetTokenId()
			head := proto.CloneOf(survivor.writeAndProbe("shared"))
			sharedSequence := head.GetSequence()
			if test.isTruncated {
				// The first entry of the next term is a discontinuity.
				cluster.transferLeadership(survivor, cluster.listOtherNodes(survivor)[0])
				survivor = cluster.waitForLeader(0)
			}
			if test.isRolledBack {
				head = &logentry.Position{Sequence: head.GetSequence() + 1, CommitTime: head.GetCommitTime() + 1, Hash: []byte("lost")}
			}
			for index := range 5 {
				survivor.commitOperations("")
				switch {
				case index == 0:
					// A waiting shard commits these too.
					survivor.commitOperations("store:c1", logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN)
					survivor.commitOperations("operator:root", logentry.OperationType_OPERATION_TYPE_ACCEPT_LOSS)
				case index != 2:
				case test.hasLaterWrite:
					survivor.write(buildCreateAccount("later", nil))
				case test.hasLaterToken:
					survivor.write(buildIssueToken("owner"))
				case test.hasLaterRevocation:
					survivor.write(buildRevokeToken(tokenID))
				}
			}
			if found := survivor.store.getReplica(0); test.isTruncated {
				require.NoError(t, survivor.store.waitForCommittedEntries(newContext(t), 0))
				found.snapshotIndex.Store(found.applier.applied.get().GetIndex())
				if test.isRolledBack {
					row, err := found.readAllDiscontinuities()
					require.NoError(t, err)
					adjacent := row.ListAdjacent(sharedSequence)
					first := adjacent[len(adjacent)-1]
					head.Sequence, head.CommitTime = first.GetSequence(), first.GetCommitTime()-1
				}
			}
			require.NoError(t, survivor.store.options.Topology.Update(&nodepb.Topology{
				Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
			}))
			recovery, err := survivor.store.StartEpoch(EpochStart{Epoch: epoch, Voters: []uint64{survivor.id}, StoreName: survivor.name, Archived: &ArchivedState{
				Copy: "a", Position: head, Rows: func(func([]*logentry.Row, error) bool) {},
			}})
			require.NoError(t, err)
			require.Equal(t, test.expectsVault, recovery.GetSource() == "vault:a", "source=%s", recovery.GetSource())
			if test.hasLaterRevocation {
				require.Equal(t, 1, countMergedTokenRevocations(t, survivor.store, recovery))
			}
		})
	}
}

// countMergedTokenRevocations merges the store's only abandoned replica into the epoch of recovery.
func countMergedTokenRevocations(t *testing.T, store *Store, recovery *logentry.RecoveryRow) (count int) {
	replicas, err := store.ListUnmergedReplicas()
	require.NoError(t, err)
	require.Len(t, replicas, 1)
	hasCommittedEnd := false
	require.NoError(t, store.MergeAbandonedReplica(replicas[0], func(request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
		for _, end := range request.GetCommittedEnds() {
			hasCommittedEnd = end.GetSequence() > 0 && end.GetCommitTime() > 0
		}
		for _, row := range request.GetRevocations() {
			if logentry.KindOf(row.GetKey()) == logentry.KindTokenRevocation {
				count++
			}
		}
		return recovery, nil
	}))
	require.True(t, hasCommittedEnd)
	return count
}

// commitOperations commits an entry without mutations.
func (n *testNode) commitOperations(principal string, types ...logentry.OperationType) {
	var outcome registry.Outcome
	for _, operationType := range types {
		outcome.Operations = append(outcome.Operations, &logentry.OperationRecord{Type: operationType})
	}
	_, err := n.store.Submit(newContext(n.cluster.t), 0, Task{Principal: principal, Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		return outcome, nil
	}})
	require.NoError(n.cluster.t, err)
}

// The change of leader stands for a start from backups, after which the shard has committed only idle entries.
func TestLossOfAWaitingShardStartsBeforeItsIdleEntries(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	for _, isTruncated := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_truncated=%t", isTruncated), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, nil)
			former := cluster.waitForLeader(0)
			lastWriteTime := former.write(buildCreateAccount("account", nil)).GetCommitTime().AsTime().UnixNano()
			cluster.transferLeadership(former, cluster.listOtherNodes(former)[0])
			survivor := cluster.waitForLeader(0)
			survivor.commitOperations("")
			// A write is answered before the replica's committed position includes it.
			require.NoError(t, survivor.store.waitForCommittedEntries(newContext(t), 0))
			found := survivor.store.getReplica(0)
			idleTime := found.committed.Load().GetPosition().GetCommitTime()
			if isTruncated {
				found.snapshotIndex.Store(found.applier.applied.get().GetIndex())
			}
			require.NoError(t, survivor.store.options.Topology.Update(&nodepb.Topology{
				Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
			}))
			recovery, err := survivor.store.StartEpoch(EpochStart{Epoch: epoch, Voters: []uint64{survivor.id}, StoreName: survivor.name, MayBeRolledBack: true})
			require.NoError(t, err)
			require.GreaterOrEqual(t, recovery.GetMissingSince(), lastWriteTime)
			require.Less(t, recovery.GetMissingSince(), idleTime)
		})
	}
}

// The store has returned to a backup from before the approval, and the vault already has entries of the pending epoch.
func TestEpochThatTheVaultHasArchivedGetsNoSecondFirstState(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	seed := startCluster(t, nil).waitForLeader(0)
	require.NoError(t, seed.store.options.Topology.Update(&nodepb.Topology{
		Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
	}))
	_, err := seed.store.StartEpoch(EpochStart{Epoch: epoch, Voters: []uint64{seed.id}, StoreName: seed.name, Archived: &ArchivedState{
		Copy: "a", Epoch: epoch, Rows: func(func([]*logentry.Row, error) bool) {},
		Position: &logentry.Position{Sequence: 1000, CommitTime: seed.clock.UnixNano(), Hash: []byte("archived")},
	}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
}
