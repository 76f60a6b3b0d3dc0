package revocations

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const (
	ownerPrincipal   = "client:owner"
	suspectPrincipal = "client:suspect"
	listedName       = "pay/a"
)

// listFixture archives the writes of one account and its token. The owner has created both before the listed interval.
type listFixture struct {
	t         *testing.T
	log       *historytest.Log
	shard     *history.Shard
	tokenID   token.ID
	startTime int64
	// isInGap keeps new entries out of the archive until addImage.
	isInGap bool
	// isRestoring makes new entries those of a restore job.
	isRestoring bool
}

func newListFixture(t *testing.T, isInGap bool) *listFixture {
	options := historytest.NewOptions(t)
	f := &listFixture{t: t, log: historytest.NewLog(0), shard: historytest.OpenArchive(t, options, 1).ListShards()[0], tokenID: token.ID{0x7f, 0, 0, 0, 1}, isInGap: isInGap}
	f.putAccount(ownerPrincipal, "original", "read")
	f.putToken(ownerPrincipal, "original")
	f.startTime = computeCommitTime(f.getNextSequence())
	return f
}

func computeCommitTime(sequence uint64) int64 { return int64(sequence) * int64(time.Second) }

func (f *listFixture) getNextSequence() uint64 { return f.log.GetHead().GetSequence() + 1 }

func (f *listFixture) buildMutation(key []byte, row proto.Message) *logentry.Mutation {
	value, err := proto.Marshal(row)
	require.NoError(f.t, err)
	return &logentry.Mutation{Key: key, Value: value}
}

func (f *listFixture) addEntry(entry *logentry.Entry) (sequence uint64) {
	sequence = f.getNextSequence()
	entry.CommitTime = computeCommitTime(sequence)
	if f.isRestoring {
		entry.Operations = []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_RESTORE, MutationCount: uint32(len(entry.GetMutations()))}}
	}
	if encoded := f.log.Add(entry); !f.isInGap {
		require.NoError(f.t, f.shard.Append(f.t.Context(), [][]byte{encoded}))
	}
	return sequence
}

func (f *listFixture) putRow(principal string, key []byte, row proto.Message, others ...*logentry.Mutation) (sequence uint64) {
	return f.addEntry(&logentry.Entry{Principal: principal, Mutations: append(others, f.buildMutation(key, row))})
}

func (f *listFixture) putAccount(principal, document string, scopes ...string) (sequence uint64) {
	row := &logentry.AccountRow{Uid: 1, Scopes: scopes, CreatedSequence: 1, Revision: f.getNextSequence(), UpdateTime: computeCommitTime(f.getNextSequence())}
	return f.putRow(principal, logentry.NameKey(logentry.KindAccount, listedName), row,
		&logentry.Mutation{Key: logentry.OwnerKey(logentry.KindAccountDocument, listedName, 1), Value: registry.CompressDocument([]byte(document))})
}

func (f *listFixture) putToken(principal, document string) (sequence uint64) {
	row := &logentry.TokenRow{CreatedSequence: 2, CreateTime: computeCommitTime(2), Revision: f.getNextSequence()}
	return f.putRow(principal, logentry.TokenKey(logentry.KindToken, listedName, 1, f.tokenID), row,
		f.buildMutation(logentry.IDKey(logentry.KindTokenMarker, f.tokenID), &logentry.TokenMarkerRow{Account: listedName, AccountUid: 1}),
		&logentry.Mutation{Key: logentry.TokenKey(logentry.KindTokenDocument, listedName, 1, f.tokenID), Value: registry.CompressDocument([]byte(document))})
}

func (f *listFixture) revokeAccount() (sequence uint64) {
	return f.putRow(suspectPrincipal, logentry.NameKey(logentry.KindAccountRevocation, listedName), &logentry.RevocationRow{Sequence: f.getNextSequence()})
}

// addImage archives a gap, and then an image with the rows at stateSequence.
func (f *listFixture) addImage(stateSequence uint64) {
	f.isInGap = true
	f.addEntry(new(logentry.Entry))
	f.isInGap = false
	image := historytest.NewCheckedImage(f.log.GetHead(), func(yield func([]*logentry.Row, error) bool) { yield(f.log.ComputeRows(stateSequence), nil) })
	require.NoError(f.t, f.shard.AddHeadImage(f.t.Context(), image))
}

type listedRecord struct {
	skipReason, document string
	scopes               []string
}

func (f *listFixture) listRecords() (records []listedRecord) {
	page, err := ListPage(f.t.Context(), f.shard, &vaultv1.ListRevocationsRequest{
		Principal: suspectPrincipal, StartTime: timestamppb.New(time.Unix(0, f.startTime)), EndTime: timestamppb.New(time.Unix(0, f.log.GetHead().GetCommitTime())),
	})
	require.NoError(f.t, err)
	for _, record := range page.GetRecords() {
		records = append(records, listedRecord{record.GetSkipReason(), string(record.GetDocument()), record.GetScopes()})
	}
	return records
}

func (f *listFixture) listSkipReasons() (skipReasons []string) {
	for _, record := range f.listRecords() {
		skipReasons = append(skipReasons, record.skipReason)
	}
	return skipReasons
}

// requireReissuable expects the account with scopes and then its token, each with document and without a skip reason.
func (f *listFixture) requireReissuable(document string, scopes ...string) {
	f.t.Helper()
	require.Equal(f.t, []listedRecord{{document: document, scopes: scopes}, {document: document}}, f.listRecords())
}

func TestRevocationListOmitsSuspectChangesThatARecoveryReinstates(t *testing.T) {
	for name, lostPrincipal := range map[string]string{"lost restore": ownerPrincipal, "lost second write": suspectPrincipal} {
		t.Run(name, func(t *testing.T) {
			f := newListFixture(t, false)
			f.putAccount(suspectPrincipal, "suspect", "payout", "read")
			f.putToken(suspectPrincipal, "suspect")
			recoveredSequence := f.revokeAccount()
			f.isRestoring = lostPrincipal == ownerPrincipal
			f.putAccount(lostPrincipal, "original", "read")
			f.putToken(lostPrincipal, "original")
			f.isRestoring = false
			f.addImage(recoveredSequence)
			f.requireReissuable("original", "read")

			f.putAccount(ownerPrincipal, "later", "payout", "read", "write")
			f.putToken(ownerPrincipal, "later")
			f.requireReissuable("later", "read", "write")
		})
	}
}

func TestRevocationListSkipsRecordsWithALostWriteOfAnotherPrincipal(t *testing.T) {
	t.Run("account", func(t *testing.T) {
		f := newListFixture(t, false)
		recoveredSequence := f.revokeAccount()
		f.putAccount("client:other", "lost", "payout", "read")
		f.addImage(recoveredSequence)
		require.Equal(t, []string{"lost_write", "lost_write"}, f.listSkipReasons())
		f.putAccount(ownerPrincipal, "later", "read")
		require.Equal(t, []string{"lost_write", "lost_write"}, f.listSkipReasons())
	})
	t.Run("token", func(t *testing.T) {
		f := newListFixture(t, false)
		recoveredSequence := f.revokeAccount()
		f.putToken("client:other", "lost")
		f.addImage(recoveredSequence)
		require.Equal(t, []string{"", "lost_write"}, f.listSkipReasons())
	})
}

func TestRevocationListAppliesTheWritesAfterAnUnknownWriter(t *testing.T) {
	f := newListFixture(t, false)
	f.isInGap = true
	f.addImage(f.putAccount(ownerPrincipal, "gap", "payout", "read"))
	f.putAccount(ownerPrincipal, "later", "read")
	f.revokeAccount()
	require.Equal(t, listedRecord{"unknown_writer", "later", []string{"read"}}, f.listRecords()[0])
	f.addEntry(&logentry.Entry{Principal: ownerPrincipal, Mutations: []*logentry.Mutation{
		{Key: logentry.NameKey(logentry.KindAccount, listedName), Type: logentry.MutationType_MUTATION_TYPE_DELETE},
	}})
	require.Equal(t, []string{"deleted", "deleted"}, f.listSkipReasons())
}

func (f *listFixture) createOtherAccount(principal, name string) {
	f.putRow(principal, logentry.NameKey(logentry.KindAccount, name),
		&logentry.AccountRow{Uid: 2, Scopes: []string{"payout"}, CreatedSequence: f.getNextSequence(), Revision: f.getNextSequence()},
		&logentry.Mutation{Key: logentry.OwnerKey(logentry.KindAccountDocument, name, 2), Value: registry.CompressDocument([]byte("other"))})
}

func TestRevocationListPrefersTheOriginalAccountDespiteItsSkipReason(t *testing.T) {
	t.Run("unknown writer", func(t *testing.T) {
		f := newListFixture(t, false)
		f.isInGap = true
		f.addImage(f.putAccount(ownerPrincipal, "gap", "read"))
		f.createOtherAccount(suspectPrincipal, listedName)
		f.revokeAccount()
		expected := listedRecord{"unknown_writer", "gap", []string{"read"}}
		require.Equal(t, expected, f.listRecords()[0])
		f.isRestoring = true
		f.putAccount(ownerPrincipal, "gap", "read")
		require.Equal(t, expected, f.listRecords()[0])
	})
	t.Run("lost replacement", func(t *testing.T) {
		f := newListFixture(t, false)
		recoveredSequence := f.log.GetHead().GetSequence()
		f.createOtherAccount("client:other", listedName)
		f.revokeAccount()
		f.addImage(recoveredSequence)
		require.Equal(t, listedRecord{"deleted", "original", []string{"read"}}, f.listRecords()[0])
	})
}

func TestRevocationListSkipsARecordWhoseCreationARecoveryLost(t *testing.T) {
	f := newListFixture(t, false)
	recoveredSequence := f.log.GetHead().GetSequence()
	f.createOtherAccount("client:other", "pay/new")
	f.putRow(suspectPrincipal, logentry.NameKey(logentry.KindAccountRevocation, "pay/new"), &logentry.RevocationRow{Sequence: f.getNextSequence()})
	f.addImage(recoveredSequence)
	require.Equal(t, []string{"lost_write"}, f.listSkipReasons())
}

func TestRevocationListSkipsATokenWhoseIssuanceARecoveryLost(t *testing.T) {
	f := newListFixture(t, false)
	f.revokeAccount()
	f.addImage(1)
	require.Equal(t, []string{"", "lost_write"}, f.listSkipReasons())
}

func TestRevocationListKeepsADeletionThatARecoveryLost(t *testing.T) {
	f := newListFixture(t, false)
	recoveredSequence := f.revokeAccount()
	f.addEntry(&logentry.Entry{Principal: ownerPrincipal, Mutations: []*logentry.Mutation{
		{Key: logentry.TokenKey(logentry.KindToken, listedName, 1, f.tokenID), Type: logentry.MutationType_MUTATION_TYPE_DELETE},
	}})
	f.addImage(recoveredSequence)
	require.Equal(t, []string{"", "deleted"}, f.listSkipReasons())
}

func TestRevocationListRepeatsAReissueThatARecoveryLost(t *testing.T) {
	f := newListFixture(t, false)
	recoveredSequence := f.revokeAccount()
	f.addEntry(&logentry.Entry{Principal: ownerPrincipal, RequestId: "request" + requestid.ReissueSuffix, Mutations: []*logentry.Mutation{
		f.buildMutation(logentry.NameKey(logentry.KindAccount, listedName), &logentry.AccountRow{Uid: 2, CreatedSequence: f.getNextSequence()}),
	}})
	f.addImage(recoveredSequence)
	f.requireReissuable("original", "read")
}

func TestRevocationListTrustsRevisionsFromBeforeTheInterval(t *testing.T) {
	t.Run("rollback", func(t *testing.T) {
		f := newListFixture(t, false)
		f.addImage(f.putAccount(ownerPrincipal, "lost", "read", "write") - 1)
		f.startTime = computeCommitTime(f.revokeAccount())
		f.requireReissuable("original", "read")
	})
	t.Run("creation in a gap", func(t *testing.T) {
		f := newListFixture(t, true)
		f.addImage(f.log.GetHead().GetSequence())
		f.revokeAccount()
		f.requireReissuable("original", "read")
	})
}

func TestRevocationListSkipsRecordsWithAnUnknownWriter(t *testing.T) {
	t.Run("account", func(t *testing.T) {
		for _, isCreatedInGap := range []bool{false, true} {
			f := newListFixture(t, isCreatedInGap)
			f.isInGap = true
			f.addImage(f.putAccount(suspectPrincipal, "suspect", "payout", "read"))
			f.putAccount(ownerPrincipal, "later", "payout", "read")
			f.revokeAccount()
			require.Equal(t, []string{"unknown_writer", "unknown_writer"}, f.listSkipReasons(), "isCreatedInGap=%t", isCreatedInGap)
		}
	})
	t.Run("token", func(t *testing.T) {
		f := newListFixture(t, false)
		f.isInGap = true
		f.addImage(f.putToken(suspectPrincipal, "suspect"))
		f.revokeAccount()
		require.Equal(t, []string{"", "unknown_writer"}, f.listSkipReasons())
	})
	t.Run("entry without a base image", func(t *testing.T) {
		f := newListFixture(t, false)
		gapStart := f.revokeAccount()
		f.isInGap = true
		gapEnd := f.putAccount(suspectPrincipal, "suspect", "payout", "read")
		f.addImage(f.putAccount(ownerPrincipal, "later", "payout", "read"))
		require.NoError(t, f.shard.BackfillEnd(t.Context(), gapStart, func(yield func([][]byte, error) bool) { yield(f.log.Entries[gapEnd:], nil) }))
		require.Equal(t, []string{"unknown_writer", "unknown_writer"}, f.listSkipReasons())
	})
}

func TestRevocationListTakesNoUpdateAfterAGapForACreation(t *testing.T) {
	f := newListFixture(t, true)
	gapEnd := f.log.GetHead().GetSequence()
	row := &logentry.AccountRow{Uid: 1, CreatedSequence: 1, Revision: f.getNextSequence()}
	f.addEntry(&logentry.Entry{
		Principal: suspectPrincipal, Mutations: []*logentry.Mutation{f.buildMutation(logentry.NameKey(logentry.KindAccount, listedName), row)},
		Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, MutationCount: 1}},
	})
	f.revokeAccount()
	require.NoError(t, f.shard.AppendAfterGap(t.Context(), f.log.Entries[gapEnd:]))
	require.Equal(t, []string{"unknown_writer"}, f.listSkipReasons())
}

func TestRevocationListIgnoresOnlyDuplicatesOfListedRevocations(t *testing.T) {
	for _, principal := range []string{suspectPrincipal, ownerPrincipal} {
		for _, source := range []string{"image", "restore job"} {
			for _, target := range []string{"name", "ID"} {
				t.Run(principal+"/"+source+"/"+target, func(t *testing.T) {
					f := newListFixture(t, false)
					key := logentry.NameKey(logentry.KindAccountTokensRevocation, listedName)
					if target == "ID" {
						key = logentry.IDKey(logentry.KindTokenRevocation, f.tokenID)
					}
					repeatedSequence := f.putRow(suspectPrincipal, key, &logentry.RevocationRow{Sequence: f.getNextSequence()})
					f.putRow(suspectPrincipal, key, &logentry.RevocationRow{Sequence: f.getNextSequence()})
					expected := ""
					if principal == ownerPrincipal {
						f.isInGap, expected = true, "revoked_by_others"
						repeatedSequence = f.putRow(principal, key, &logentry.RevocationRow{Sequence: f.getNextSequence()})
					}
					if source == "image" {
						f.addImage(repeatedSequence)
					} else {
						f.addImage(2)
						f.addEntry(&logentry.Entry{
							Principal: "restore:1", Mutations: []*logentry.Mutation{f.buildMutation(key, &logentry.RevocationRow{Sequence: repeatedSequence})},
							Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_RESTORE, Name: listedName, MutationCount: 1}},
						})
					}
					require.Equal(t, []string{expected}, f.listSkipReasons())
				})
			}
		}
	}
}

// Each scenario archives a revocation of the suspect, a recovery that loses it, and the rows with which the shard reapplies it.
func TestRevocationListLabelsARevocationThatARecoveryRewrote(t *testing.T) {
	accountKey := logentry.NameKey(logentry.KindAccountRevocation, listedName)
	for name, writeHistory := range map[string]func(*listFixture){
		"SHA-256": func(f *listFixture) {
			idKey, sequence := logentry.IDKey(logentry.KindTokenRevocation, f.tokenID), f.getNextSequence()
			wildcardKey := logentry.IDKey(logentry.KindTokenRevocation, f.tokenID.Digest().BuildWildcardID())
			wildcard := &logentry.RevocationRow{Sequence: sequence, CommitTime: computeCommitTime(sequence)}
			f.putRow(suspectPrincipal, wildcardKey, wildcard)
			f.putRow(suspectPrincipal, idKey, &logentry.RevocationRow{Sequence: f.getNextSequence()})
			f.addImage(sequence - 1)
			wildcard.Reapplied = true
			f.putRow("vault:a", idKey, &logentry.RevocationRow{Sequence: f.getNextSequence()}, f.buildMutation(wildcardKey, wildcard))
		},
		"changed sequence": func(f *listFixture) {
			sequence := f.revokeAccount()
			f.addImage(sequence - 1)
			f.putRow("vault:a", accountKey, &logentry.RevocationRow{Sequence: sequence + 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newListFixture(t, false)
			writeHistory(f)
			require.Equal(t, []string{"lost_write"}, slices.Compact(f.listSkipReasons()))
		})
	}
}
