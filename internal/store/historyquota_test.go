package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

const (
	simulatedStepSeconds = 10
	standardBytesPerStep = 6000 * 2400 * simulatedStepSeconds
	standardVaultBytes   = 20e12
)

// simulatedVault archives at once whatever its quota admits, while it has space.
type simulatedVault struct {
	quota historyQuota
	space archiveSpace
	now   time.Duration
}

func (v *simulatedVault) advanceOneStep() {
	v.now += simulatedStepSeconds * time.Second
	v.quota.updateState(v.now, historyState{space: v.space, isReported: true, replicaCount: 1, backlogLimitBytes: unlimitedBytes})
}

func (v *simulatedVault) tryWrite(principal string, byteCount int64) (isAdmitted bool) {
	if v.quota.getShortage(principal).IsFillingVault {
		return false
	}
	v.quota.addBytes(principal, byteCount)
	v.space.usableBytes = max(v.space.usableBytes-byteCount, 0)
	return true
}

func TestStandardLoadIsNotRefusedWhileItFillsAVaultOfHalfTheSize(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: standardVaultBytes / 2, totalBytesPerShard: standardVaultBytes / 2}}
	for vault.now < 14*24*time.Hour {
		vault.advanceOneStep()
		require.True(t, vault.tryWrite("client:issuer", standardBytesPerStep), "now=%s", vault.now)
	}
	require.Zero(t, vault.space.usableBytes)
}

func TestFloodIsRefusedUntilTheVaultHasSpaceAgain(t *testing.T) {
	const initialBytes = 3e12
	vault := &simulatedVault{space: archiveSpace{usableBytes: initialBytes, totalBytesPerShard: standardVaultBytes}}
	for vault.now < 14*24*time.Hour {
		vault.advanceOneStep()
		vault.tryWrite("token:flood", 4<<30*simulatedStepSeconds/60)
		require.True(t, vault.tryWrite("client:issuer", standardBytesPerStep), "now=%s", vault.now)
		vault.space.usableBytes += standardBytesPerStep // As much expires.
		require.Greater(t, vault.space.usableBytes, int64(initialBytes/4))
	}
	require.False(t, vault.tryWrite("token:flood", 1))
	vault.quota.updateState(vault.now, historyState{replicaCount: 1, backlogLimitBytes: unlimitedBytes})
	require.False(t, vault.tryWrite("token:flood", 1), "while the vault is absent")
	vault.space.usableBytes += initialBytes
	vault.advanceOneStep()
	require.True(t, vault.tryWrite("token:flood", 1))
}

func TestVaultThatOtherFilesHaveFilledRefusesNoWriter(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 1 << 30, totalBytesPerShard: 1 << 30}}
	for range 10 {
		vault.advanceOneStep()
		require.True(t, vault.tryWrite("client:issuer", 100<<20))
		vault.space.usableBytes = 1 << 20
	}
}

func TestSpaceIsThatOfTheMedianCopysFullestNode(t *testing.T) {
	var table vaultNodeTable
	for name, usableBytes := range map[string]uint64{"a1": 900, "b1": 800, "b2": 500, "c1": 1} {
		table.recordReport(0, pki.Identity{Name: name, Copy: name[:1]}, &nodepb.AcknowledgeArchiveRequest{
			Heads: map[uint32]*logentry.Position{0: nil, 1: nil}, Space: &nodepb.ArchiveSpace{UsableBytes: usableBytes, TotalBytes: 2000},
		})
	}
	countNoBytes := func(uint32, uint64) int64 { return 0 }
	space, _, _ := table.findSpace(countNoBytes)
	require.Equal(t, archiveSpace{usableBytes: 500, totalBytesPerShard: 1000}, space)
	delete(table.nodes, "a/a1")
	space, _, _ = table.findSpace(countNoBytes)
	require.EqualValues(t, 500, space.usableBytes, "without the largest copy")
	table.removeSilentNodes(copyContactTimeout)
	_, _, isReported := table.findSpace(countNoBytes)
	require.False(t, isReported)
}

func TestLargeWritesOfASeriesOfPrincipalsCannotFillTheVault(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
	for index := range 10 {
		for range 100 {
			vault.advanceOneStep()
			// An operation of this size is large.
			if principal := fmt.Sprint("token:", index); !vault.quota.getShortage(principal).IsFillingBacklog {
				vault.tryWrite(principal, 1<<20)
			}
		}
	}
	require.Greater(t, vault.space.usableBytes, int64(16<<20))
}

// floodWithPrincipals lets each of principalCount principals write byteCount at a time until it is refused or the vault is full.
func (v *simulatedVault) floodWithPrincipals(principalCount int, byteCount int64, areOperationsLarge bool) {
	for index := range principalCount {
		v.advanceOneStep()
		for principal, isAdmitted := fmt.Sprint("token:", index), true; isAdmitted && v.space.usableBytes > 0; {
			isAdmitted = (!areOperationsLarge || !v.quota.getShortage(principal).IsFillingBacklog) && v.tryWrite(principal, byteCount)
		}
	}
}

func TestLargeWritesOfAnyNumberOfPrincipalsLeaveSpaceForOrdinaryOnes(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
	vault.floodWithPrincipals(1000, 1<<20, true)
	require.Greater(t, vault.space.usableBytes, int64(16<<20))
	for range 400 {
		require.True(t, vault.tryWrite("client:issuer", 2<<10))
	}
}

func TestOrdinaryWritesOfAnyNumberOfPrincipalsCannotFillTheVault(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
	vault.floodWithPrincipals(1000, 32<<10, false)
	require.True(t, vault.tryWrite("client:issuer", 2<<10))
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.Positive(expected, vault.space.usableBytes) })
}

func TestEarlierFloodGetsNoSmallWriterRefused(t *testing.T) {
	for _, usableBytes := range []int64{10 << 20, 4 << 20} {
		vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
		vault.floodWithPrincipals(1, 32<<10, false)
		vault.space.usableBytes = usableBytes
		for range 50 {
			vault.advanceOneStep()
			require.True(t, vault.tryWrite("token:ordinary", 32<<10), "usable_bytes=%d", usableBytes)
		}
	}
}

func TestStandardLoadIsNotRefusedAfterASeriesOfFloods(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 3e12, totalBytesPerShard: standardVaultBytes}}
	vault.floodWithPrincipals(100, 100<<20, false)
	for vault.now < 24*time.Hour {
		vault.advanceOneStep()
		require.True(t, vault.tryWrite("client:issuer", standardBytesPerStep), "now=%s", vault.now)
	}
	require.Zero(t, vault.space.usableBytes)
}

func TestRefusalOutlastsARestartUntilTheVaultHasSpace(t *testing.T) {
	vault, fileSystem := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}, vfs.NewMem()
	restartStore := func() {
		require.NoError(t, vault.quota.saveRefusals(fileSystem, "/"))
		vault = &simulatedVault{space: vault.space}
		require.NoError(t, vault.quota.loadRefusals(fileSystem, "/"))
	}
	vault.floodWithPrincipals(1, 32<<10, false)
	restartStore()
	require.False(t, vault.tryWrite("token:0", 1))
	vault.advanceOneStep()
	require.False(t, vault.tryWrite("token:0", 1))
	vault.space.usableBytes = 160 << 20
	vault.advanceOneStep()
	restartStore()
	require.True(t, vault.tryWrite("token:0", 1))
}

func TestFloodDoesNotGetAnEarlierWriterRefused(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 125 << 20, totalBytesPerShard: 160 << 20}}
	for index := range 150 {
		vault.advanceOneStep()
		if index < 48 {
			require.True(t, vault.tryWrite("client:issuer", 1<<20))
		} else {
			vault.tryWrite("token:flood", 1<<20)
		}
	}
	require.False(t, vault.tryWrite("token:flood", 1))
	for range 1000 {
		require.True(t, vault.tryWrite("client:issuer", 2<<10))
	}
}

func TestLargeWritesAreJudgedByTheLastReportOfAnAbsentVault(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
	vault.advanceOneStep()
	vault.quota.updateState(vault.now, historyState{replicaCount: 1, backlogLimitBytes: unlimitedBytes})
	for range 100 {
		require.True(t, vault.tryWrite("token:flood", 1<<20), "ordinary writes are admitted")
	}
	require.True(t, vault.quota.getShortage("token:flood").IsFillingBacklog)
}

func TestChangeOfAnAccountsScopesGivesItsTokensNoNewAllowance(t *testing.T) {
	vault := &simulatedVault{space: archiveSpace{usableBytes: 160 << 20, totalBytesPerShard: 160 << 20}}
	tryWrite := func(name string, scopes ...string) bool {
		vault.advanceOneStep()
		return vault.tryWrite(vault.quota.selectChargedPrincipal(name, computeTokenGroup(&nodepb.Principal{Account: "job", Scopes: scopes})), 1<<20)
	}
	for range 160 {
		tryWrite("token:first", "tessaly:read", "tessaly:write")
	}
	require.False(t, tryWrite("token:first", "tessaly:write"), "without one of its reserved scopes")
	require.False(t, tryWrite("token:renewed", "ordinary", "tessaly:read", "tessaly:write"), "with another ordinary scope")
	require.True(t, tryWrite("token:other", "tessaly:write:other/"))

	vault.space.usableBytes, vault.now = 1<<30, vault.now+30*24*time.Hour
	vault.advanceOneStep()
	require.Empty(t, vault.quota.groupsByToken)
}

// A shard's own entries have an empty principal.
func TestEntryWithoutAPrincipalDoesNotJoinTheQuotasOfTokens(t *testing.T) {
	var quota historyQuota
	quota.updateState(time.Second, historyState{replicaCount: 1, backlogLimitBytes: 32 << 20})
	quota.recordEntries([]*logentry.Entry{{Sequence: 1}})
	quota.addBytes(quota.selectChargedPrincipal("token:flood", 1), 20<<20)

	require.True(t, quota.getBacklogShortage(quota.selectChargedPrincipal("token:flood", 1), 1<<20).IsFillingBacklog)
	require.Zero(t, quota.getBacklogShortage(quota.selectChargedPrincipal("token:other", 2), 1<<20))
}

func TestRefusalOfAFederationRuleIsSaved(t *testing.T) {
	quota := historyQuota{principals: map[string]*historyUsage{
		"federation:ledger:subject": {isFillingVault: true, excessBytes: 1}, "operator:alice": {isFillingVault: true, excessBytes: 2},
	}}
	require.Equal(t, map[string]int64{"federation:ledger:subject": 1}, quota.collectRefusals().ExcessBytes)
}

func TestLargeWritesAreAdmittedUntilTheBacklogIsAlmostFull(t *testing.T) {
	const limitBytes = 16 << 30
	var quota historyQuota
	quota.updateState(time.Second, historyState{replicaCount: 1, backlogLimitBytes: limitBytes})
	for roomBytes := int64(limitBytes); roomBytes > 0; roomBytes -= 256 << 20 {
		require.Equal(t, roomBytes <= 1<<30, quota.getBacklogShortage("client:issuer", roomBytes).IsFillingBacklog, "room_bytes=%d", roomBytes)
		quota.addBytes("client:issuer", 256<<20)
	}
}

// The flood commits within one maintenance interval, and the vault archives all of it.
func TestArchivedEntriesCountOnceAgainstTheVaultsSpace(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, func(options *Options) { options.ArchiveCopyCount = 2 }).waitForLeader(0)
	archived := leader.createAccounts("flood", 64)
	leader.createAccounts("later", 8)
	var table vaultNodeTable
	table.recordReport(0, pki.Identity{Name: "a1", Copy: "a"}, &nodepb.AcknowledgeArchiveRequest{
		Heads: map[uint32]*logentry.Position{0: {Sequence: archived}}, Space: &nodepb.ArchiveSpace{UsableBytes: 1 << 30},
	})
	countBytesAfter := func(_ uint32, sequence uint64) int64 { return leader.store.getReplica(0).countBytesAfter(sequence) }
	waitUntil(t, "the later entries are counted", func() bool { return countBytesAfter(0, archived) >= 8*32<<10 })
	_, pendingBytes, _ := table.findSpace(countBytesAfter)
	require.Less(t, pendingBytes, int64(10*32<<10))

	table.removeSilentNodes(copyContactTimeout)
	_, absentBytes, _ := table.findSpace(countBytesAfter)
	require.InDelta(t, pendingBytes, absentBytes, 32<<10, "the last report stays in effect")
}

func TestOnlyAVaultNodesOwnShardsCountAgainstItsSpace(t *testing.T) {
	var table vaultNodeTable
	for shard := range uint32(4) {
		table.recordReport(0, pki.Identity{Name: fmt.Sprint("a", shard), Copy: "a"}, &nodepb.AcknowledgeArchiveRequest{
			Heads: map[uint32]*logentry.Position{shard: nil}, Space: &nodepb.ArchiveSpace{UsableBytes: 1000},
		})
	}
	_, pendingBytes, _ := table.findSpace(func(shard uint32, _ uint64) int64 { return 100 + int64(shard) })
	require.EqualValues(t, 103, pendingBytes)
}

func TestCommittedSizesStayBoundedThroughALongOutage(t *testing.T) {
	const entryCount, entryBytes = 100_000, 10 << 10
	var sizes committedSizes
	for sequence := uint64(1); sequence <= entryCount; sequence++ {
		sizes.recordRun(sequenceRun{sequence, sequence + 1}, entryBytes)
	}
	require.Less(t, len(sizes.marks), maxSizeMarks)
	for _, sequence := range []uint64{0, 1, entryCount / 3, entryCount - 1, entryCount, entryCount + 1} {
		byteCount, isComplete := sizes.countBytesAfter(sequence)
		require.True(t, isComplete)
		require.InDelta(t, (entryCount-min(sequence, entryCount))*entryBytes, byteCount, 1, "sequence=%d", sequence)
	}
}
