package tests

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// shortSuite names the tests that start a cluster even with -short. A new test therefore does not lengthen `make test`,
// which must take well under 15 minutes on two cores.
var shortSuite = []string{
	// Protocols, clients and commands.
	"TestReadmeQuickStart",
	"TestDevCommands",
	"TestAccountCommands",
	"TestTokenCommands",
	"TestTokenCommandsWithInputAsPeopleHaveIt",
	"TestImportListAndExportCommands",
	"TestBadCommandLinesChangeNothing",
	"TestBadRequestsChangeNothing",
	"TestJSONAPI",
	"TestHealthAndReflection",
	"TestEveryProtocolGivesTheSameVerdicts",
	"TestImportedTokensOnEveryProtocol",
	"TestAgentGivesTheGatewaysVerdicts",
	"TestOAuthRevocation",
	"TestPageTokensWorkOnEveryGateway",
	"TestClientFailsOverFromItsOwnZone",
	"TestAlertRulesNameExportedSeries",
	// Authentication and limits.
	"TestCallerWithoutCredentialsIsRefused",
	"TestAdminTokenIsLimitedToItsPrefix",
	"TestRevokedAdminTokenLosesItsOpenStream",
	"TestDeniedCertificateLosesItsOpenConnections",
	"TestCAIsReplacedWithoutRestart",
	"TestPublicListenerBoundsItsInput",
	"TestLimitsOfANewTokensLifetime",
	// Writes.
	"TestLargeBatchCommitsInPartsAndOnlyOnce",
	"TestRequestIDTakesEffectOnceAcrossFailover",
	"TestRecreatedAccountInheritsNoToken",
	"TestRotationKeepsTheLifetime",
	"TestPrefixRevocationCoversExactlyTheTokensBeforeItsCommitTime",
	// Faults.
	"TestKillingEveryProcessLosesNoAcknowledgedWrite",
	"TestRevocationSurvivesZoneCutWithLaggingFollowers",
	"TestRevocationSurvivesARebootOfEveryNode",
	"TestIsolatedZoneRefusesChecksAndWrites",
	"TestPausedLeaderGivesNoStaleAnswer",
	"TestPausedGatewayGivesNoStaleAnswer",
	"TestChecksContinueWithoutALeader",
	"TestClockStepDoesNotExtendALease",
	"TestSnapshotInstallationKeepsARevocation",
	"TestOlderDirectoryCatchesUpUnderLoad",
	"TestDeadStoreIsReplacedUnderLoad",
	// Vault, restore and recovery.
	"TestVaultRefusesTheCredentialsOfItsCluster",
	"TestVaultOutageIsReportedAndBackfilled",
	"TestVaultNodeRebuildsADamagedIndex",
	"TestEscrowedKeysAndObjectsSufficeAfterARotation",
	"TestRestoreNeedsBothAuthorities",
	"TestRestorePlanMatchesReportAndCanBeUndone",
	"TestRestoreOfOnePrincipalsChanges",
	"TestNoImportOrRestoreRevivesARevokedSecret",
	"TestMaliciousRevocationsAreListedAndReissued",
	"TestRolledBackClusterRaisesAForkAlarmAndLosesNoHistory",
	"TestRevocationAfterTrustingAnOlderDiskHolds",
	"TestRebuildFromTheVaultAlone",
}

func skipOutsideShortSuite(t *testing.T) {
	if name, _, _ := strings.Cut(t.Name(), "/"); testing.Short() && !slices.Contains(shortSuite, name) {
		t.Skip("not in shortSuite; `make test-long` runs it")
	}
}

func TestShortSuiteNamesExistingTests(t *testing.T) {
	paths, err := filepath.Glob("*_test.go")
	require.NoError(t, err)
	missingNames := slices.Clone(shortSuite)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return strings.Contains(string(source), "func "+name+"(") })
	}
	require.Empty(t, missingNames, "shortSuite names tests that do not exist")
}
