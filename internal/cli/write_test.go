package cli

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/requestid"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestCommittedRotationWhoseSecretIsLostIsNotReportedAsRejected(t *testing.T) {
	mock := startMockRegistry(t)
	_, id := client.GenerateToken("a", time.Now().Add(time.Hour))
	var stderr strings.Builder
	require.Equal(t, exitUnavailable, Run(t.Context(), []string{"token", "rotate", id, "--config", mock.profilePath}, nil, fullDiskWriter{}, &stderr))
	mock.runLocked(func() {
		require.Contains(t, stderr.String(), "tessaly token rotate "+mock.lastWrite.(*tessalyv1.RotateTokenRequest).GetNewTokenId())
	})
	require.NotContains(t, stderr.String(), "tsr_")
}

func TestCommittedImportWhoseResultIsLostIsNotReportedAsRejected(t *testing.T) {
	mock := startMockRegistry(t)
	for _, format := range []string{"--json=false", "--json"} {
		var stderr strings.Builder
		arguments := []string{"account", "import", "-", format, "--config", mock.profilePath}
		require.Equal(t, exitUnavailable, Run(t.Context(), arguments, strings.NewReader(`{"name": "a"}`), fullDiskWriter{}, &stderr))
		require.Contains(t, stderr.String(), "after the command has run")
	}
}

func TestRepeatWhoseLookupOfAnImportedSecretIsRefusedStaysUnknown(t *testing.T) {
	mock, generatedID := startMockRegistry(t), requestid.AddTag(requestid.Generate(), "")
	for _, reason := range []client.ErrorReason{client.ReasonUnauthenticated, client.ReasonPermissionDenied} {
		mock.runLocked(func() { mock.getTokenErr = apierror.New(reason, "refused") })
		stdout, _ := mock.runCommand(t, exitUnavailable, "legacy-secret", "token delete - --yes --json --request-id "+generatedID)
		require.Regexp(t, `"outcome": ?"unknown"`, stdout)
		mock.runCommand(t, exitDenied, "legacy-secret", "token delete - --yes")
		mock.runCommand(t, exitDenied, "legacy-secret", "token delete - --yes --request-id chosen")
	}
}
