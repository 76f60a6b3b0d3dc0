package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzLoadApprovals requires that a damaged approval is an error, and never looks like an absent one.
func FuzzLoadApprovals(f *testing.F) {
	directory := f.TempDir()
	f.Add([]byte(`{"format_version":1,"job_id":"job"}`))
	f.Add([]byte(`{"format_version":2}`))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "job"+approvalSuffix), content, 0o600))
		if approvals, unreadable, err := loadApprovals(directory); err == nil && len(unreadable) == 0 {
			require.Len(t, approvals, 1)
			require.EqualValues(t, approvalFormatVersion, approvals[0].GetFormatVersion())
		}
	})
}
