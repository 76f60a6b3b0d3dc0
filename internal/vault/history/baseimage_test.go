package history_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history"
)

func TestUncheckedImageOfAnotherCopyReplacesNoCheckedOne(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(30)
	require.NoError(t, f.shard.BackfillEnd(t.Context(), 0, nil, yieldOnce(f.log.Entries[20:])))
	wrongRow := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, "wrong"), Value: []byte{1}}
	require.NoError(t, f.shard.AddImage(t.Context(), history.ImageContent{Position: f.log.Positions[20], Rows: yieldOnce(append(f.log.ComputeRows(20), wrongRow))}))
	f.requireState(30)
	require.NoError(t, f.shard.CheckBase(30))
	require.ErrorIs(t, f.shard.CheckBase(29), history.ErrBaseUnchecked)

	base := f.shard.ListUncheckedBases()[0]
	require.EqualValues(t, 30, base.CheckedSequence)
	expected, err := f.shard.ComputeStateDigest(t.Context(), 30)
	require.NoError(t, err)
	require.ErrorIs(t, f.shard.CompareBase(t.Context(), base, 30, expected[:]), history.ErrImageDiffers)
}

func TestDisputedHistoryExpiresAfterAnImageOfAConfirmedState(t *testing.T) {
	f := newFixture(t, 1)
	f.generate(10)
	require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce(f.log.ComputeRows(10))}))
	f.write(10)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	base := f.shard.ListUncheckedBases()[0]
	require.Zero(t, base.CheckedSequence)

	f.shard.SetBaseVerdict(base.Image, history.BaseVerdict{ConfirmedSequence: 15, ComparedSequence: 20, DifferingNodes: []string{"b1"}})
	require.ErrorIs(t, f.shard.CheckBase(14), history.ErrBaseDisputed)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.clock.Advance(15 * day)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.Empty(t, f.shard.ListUncheckedBases())
	f.requireState(20)
}

func TestRevisionsOfALaterEpochCountOnlyIfItContinuesTheImage(t *testing.T) {
	for _, scenario := range []struct{ hasLaterWrite, isLossless bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			f := newFixture(t, 1)
			putRow := func(key []byte, row interface{ MarshalVT() ([]byte, error) }) []byte {
				value, err := row.MarshalVT()
				require.NoError(t, err)
				return f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{{Key: key, Value: value}}})
			}
			putRow(logentry.NameKey(logentry.KindAccount, "missing"), &logentry.AccountRow{Revision: 1})
			require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce([]*logentry.Row{})}))
			var expected error
			recovery := &logentry.RecoveryRow{Epoch: 1, StartSequence: 2, MissingSince: f.log.GetHead().GetCommitTime() - 1}
			if scenario.isLossless {
				expected, recovery.MissingSince = history.ErrImageDiffers, f.log.GetHead().GetCommitTime()
			}
			if scenario.hasLaterWrite {
				expected = history.ErrImageDiffers
				require.NoError(t, f.shard.Append(t.Context(), [][]byte{putRow(logentry.NameKey(logentry.KindAccount, "later"), &logentry.AccountRow{Revision: 2})}))
			}
			putRow(logentry.SingletonKey(logentry.KindRecovery), recovery)
			require.NoError(t, f.shard.OpenEpoch(t.Context(), "operator"))
			f.skip(0)
			require.ErrorIs(t, f.shard.CompareBaseRevisions(t.Context(), f.shard.ListUncheckedBases()[0], f.log.GetHead().GetSequence()), expected)
		})
	}
}

// An earlier release has taken stores that returned to a backup for a gap.
func TestRevisionsOfARolledBackStateDiscardNoImage(t *testing.T) {
	f := newFixture(t, 1)
	putAccount := func(revision uint64) {
		value, err := (&logentry.AccountRow{Revision: revision}).MarshalVT()
		require.NoError(t, err)
		f.log.Add(&logentry.Entry{Mutations: []*logentry.Mutation{{Key: logentry.NameKey(logentry.KindAccount, "updated"), Value: value}}})
	}
	putAccount(1)
	putAccount(2)
	require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce(f.log.ComputeRows(2))}))
	putAccount(1)
	f.skip(0)
	require.NoError(t, f.shard.CompareBaseRevisions(t.Context(), f.shard.ListUncheckedBases()[0], f.log.GetHead().GetSequence()))
}

func TestFirstLaterWriteContradictsAnImage(t *testing.T) {
	const (
		create = logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT
		update = logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT
		remove = logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT
	)
	key := logentry.NameKey(logentry.KindAccount, "subject")
	for _, scenario := range []struct {
		isInImage bool
		entries   [][]logentry.OperationType
		expected  error
	}{
		{false, [][]logentry.OperationType{{update}}, history.ErrImageDiffers},
		{false, [][]logentry.OperationType{{remove}, {create}}, history.ErrImageDiffers},
		{true, [][]logentry.OperationType{{create}, {update}}, history.ErrImageDiffers},
		{false, [][]logentry.OperationType{{create}, {update}, {remove}}, nil},
		{false, [][]logentry.OperationType{{create, update}}, nil},
		{false, [][]logentry.OperationType{{create, remove}}, nil},
		{false, [][]logentry.OperationType{{logentry.OperationType_OPERATION_TYPE_RESTORE}, {update}}, nil},
		{true, [][]logentry.OperationType{{remove, create}}, nil},
		{true, [][]logentry.OperationType{{remove}, {create}}, nil},
	} {
		f := newFixture(t, 1)
		f.log.Add(new(logentry.Entry))
		var rows []*logentry.Row
		if scenario.isInImage {
			rows = append(rows, &logentry.Row{Key: key, Value: []byte{1}})
		}
		require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce(rows)}))
		for _, operations := range scenario.entries {
			entry := new(logentry.Entry)
			for _, operation := range operations {
				mutation := &logentry.Mutation{Key: key, Value: []byte{2}}
				if operation == remove {
					mutation = &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: key}
				}
				entry.Mutations, entry.Operations = append(entry.Mutations, mutation), append(entry.Operations, &logentry.OperationRecord{Type: operation, MutationCount: 1})
			}
			require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
		}
		require.ErrorIs(t, f.shard.CompareBaseWithWrites(t.Context(), f.shard.ListUncheckedBases()[0]), scenario.expected, "scenario=%v", scenario)
	}
}

func TestRollbackThatARecoveryDoesNotReportDiscardsNoImage(t *testing.T) {
	for _, evidence := range []string{"archived deletion", "lost later write", "reused sequence"} {
		t.Run(evidence, func(t *testing.T) { require.NoError(t, compareImageThatLacksAnAccount(t, evidence)) })
	}
}

// Each archive also results from the other cause: a wrong image and a later deletion, or a right image and a rollback.
func TestWrongImageIsToldFromAnUnreportedRollback(t *testing.T) {
	rightImageErr, wrongImageErr := compareImageThatLacksAnAccount(t, "none"), compareImageThatLacksAnAccount(t, "lost later write")
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, rightImageErr) })
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, wrongImageErr, history.ErrImageDiffers) })
}

// The image lacks the account "missing", and an entry after it creates "later". A recovery row that reports no loss precedes each
// epoch's image, and an archived entry deletes "later" after it.
func TestDeletionAfterALosslessRecoveryHidesNoWrongImage(t *testing.T) {
	encodeRow := func(key []byte, row interface{ MarshalVT() ([]byte, error) }) *logentry.Mutation {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		return &logentry.Mutation{Key: key, Value: value}
	}
	missing := encodeRow(logentry.NameKey(logentry.KindAccount, "missing"), &logentry.AccountRow{Uid: 1, Revision: 1})
	later := encodeRow(logentry.NameKey(logentry.KindAccount, "later"), &logentry.AccountRow{Uid: 2, Revision: 3})
	deleteMissing := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: missing.GetKey()}
	deleteLater := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: later.GetKey()}
	for name, scenario := range map[string]struct {
		// gaps has the unarchived changes before each epoch's image.
		gaps     [][]*logentry.Mutation
		expected error
	}{
		"one recovery":                   {[][]*logentry.Mutation{{missing}}, history.ErrImageDiffers},
		"two recoveries":                 {[][]*logentry.Mutation{{missing}, nil}, history.ErrImageDiffers},
		"rollback in the second gap":     {[][]*logentry.Mutation{nil, {missing}}, nil},
		"recreated at the same sequence": {[][]*logentry.Mutation{{missing, encodeRow(later.GetKey(), &logentry.AccountRow{Uid: 3, Revision: 3})}}, nil},
		"recreated at a later sequence":  {[][]*logentry.Mutation{{missing, encodeRow(later.GetKey(), &logentry.AccountRow{Uid: 3, Revision: 4})}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			addEntry := func(mutations ...*logentry.Mutation) [][]byte {
				return [][]byte{f.log.Add(&logentry.Entry{Mutations: mutations})}
			}
			addEntry(missing)
			if scenario.expected == nil {
				addEntry(deleteMissing)
			} else {
				addEntry()
			}
			require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce([]*logentry.Row{})}))
			require.NoError(t, f.shard.Append(t.Context(), addEntry(later)))
			for index, mutations := range scenario.gaps {
				head := f.log.GetHead()
				recovery := &logentry.RecoveryRow{Epoch: uint64(index + 1), StartSequence: head.GetSequence() + 1, MissingSince: head.GetCommitTime()}
				addEntry(append(mutations, encodeRow(logentry.SingletonKey(logentry.KindRecovery), recovery))...)
				require.NoError(t, f.shard.OpenEpoch(t.Context(), "operator"))
				f.skip(0)
				require.NoError(t, f.shard.Append(t.Context(), addEntry(deleteLater)))
			}
			require.ErrorIs(t, f.shard.CompareBaseRevisions(t.Context(), f.shard.ListUncheckedBases()[0], f.log.GetHead().GetSequence()), scenario.expected)
		})
	}
}

// compareImageThatLacksAnAccount compares an image with a later epoch that has the account, and whose recovery row reports no loss.
// evidence names the sign of a rollback that the archive has.
func compareImageThatLacksAnAccount(t *testing.T, evidence string) error {
	f := newFixture(t, 1)
	encodeAccount := func(name string, row *logentry.AccountRow) *logentry.Mutation {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		return &logentry.Mutation{Key: logentry.NameKey(logentry.KindAccount, name), Value: value}
	}
	addEntry := func(mutations ...*logentry.Mutation) []byte { return f.log.Add(&logentry.Entry{Mutations: mutations}) }
	returned, later := encodeAccount("deleted", &logentry.AccountRow{Revision: 1}), encodeAccount("later", &logentry.AccountRow{Revision: 4})
	addEntry(returned)
	addEntry(&logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: returned.GetKey()})
	if evidence == "archived deletion" {
		require.NoError(t, f.shard.Append(t.Context(), f.log.Entries))
	}
	addEntry()
	imageTime := f.log.GetHead().GetCommitTime()
	require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce(f.log.ComputeRows(3))}))
	switch evidence {
	case "lost later write":
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{addEntry(later)}))
	case "reused sequence":
		returned = encodeAccount("deleted", &logentry.AccountRow{Revision: 2, UpdateTime: imageTime + 1})
	}
	recovery, err := (&logentry.RecoveryRow{Epoch: 1, StartSequence: 4, MissingSince: imageTime + 1}).MarshalVT()
	require.NoError(t, err)
	addEntry(returned, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: later.GetKey()},
		&logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRecovery), Value: recovery})
	require.NoError(t, f.shard.OpenEpoch(t.Context(), "operator"))
	f.skip(0)
	return f.shard.CompareBaseRevisions(t.Context(), f.shard.ListUncheckedBases()[0], f.log.GetHead().GetSequence())
}
