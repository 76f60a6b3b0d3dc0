package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

const (
	approvalFormatVersion = 1
	approvalSuffix        = ".json"
)

// loadApprovals creates directory if need be, and returns the approvals in it. unreadable has the error of each other file by job ID.
func loadApprovals(directory string) (approvals []*vaultv1.RestoreApproval, unreadable map[string]error, err error) {
	if err := objectstore.CreateDirectory(vfs.Default, directory); err != nil {
		return nil, nil, fmt.Errorf("create approval directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, nil, fmt.Errorf("list approvals: %w", err)
	}
	unreadable = map[string]error{}
	for _, entry := range entries {
		// A crash can leave a temporary file, which has another suffix.
		jobID, isApproval := strings.CutSuffix(entry.Name(), approvalSuffix)
		if !isApproval {
			continue
		}
		if approval, err := readApproval(filepath.Join(directory, entry.Name())); err != nil {
			unreadable[jobID] = err
		} else {
			approvals = append(approvals, approval)
		}
	}
	return approvals, unreadable, nil
}

func readApproval(path string) (*vaultv1.RestoreApproval, error) {
	approval := new(vaultv1.RestoreApproval)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = protojson.Unmarshal(encoded, approval)
	}
	if err != nil {
		return nil, fmt.Errorf("read approval: path=%s: %w", path, err)
	}
	if version := approval.GetFormatVersion(); version != approvalFormatVersion {
		return nil, fmt.Errorf("read approval: path=%s has format_version=%d, expected %d", path, version, approvalFormatVersion)
	}
	return approval, nil
}

// saveApproval durably creates or replaces the file of an approval, whose job ID must be valid. The file stays
// after the job is closed, as the record of who approved it.
func saveApproval(directory string, approval *vaultv1.RestoreApproval) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(approval)
	if err != nil {
		return fmt.Errorf("encode approval: job_id=%s: %w", approval.GetJobId(), err)
	}
	return atomicfile.Write(filepath.Join(directory, approval.GetJobId()+approvalSuffix), encoded, 0o600)
}
