package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	refusalsFileName      = "history_refusals.json"
	refusalsFormatVersion = 1
)

// savedRefusals is the part of a historyQuota that outlasts a restart, which would otherwise give each refused principal
// half of the remaining space again.
type savedRefusals struct {
	FormatVersion      int              `json:"format_version"`
	UsableBytes        int64            `json:"usable_bytes"`
	TotalBytesPerShard int64            `json:"total_bytes_per_shard"`
	ExcessBytes        map[string]int64 `json:"excess_bytes"`
}

func (q *historyQuota) collectRefusals() savedRefusals {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	saved := savedRefusals{refusalsFormatVersion, q.state.space.usableBytes, q.state.space.totalBytesPerShard, map[string]int64{}}
	for principal, usage := range q.principals {
		if usage.isRefused(principal) {
			saved.ExcessBytes[principal] = usage.excessBytes
		}
	}
	return saved
}

// saveRefusals writes the file if the number of refused principals has changed. It does not repeat a failed write.
func (q *historyQuota) saveRefusals(fileSystem vfs.FS, directory string) error {
	saved := q.collectRefusals()
	if len(saved.ExcessBytes) == q.savedCount {
		return nil
	}
	q.savedCount = len(saved.ExcessBytes)
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return writeFileDurably(fileSystem, fileSystem.PathJoin(directory, refusalsFileName), encoded)
}

// loadRefusals must precede every other call.
func (q *historyQuota) loadRefusals(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, refusalsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved savedRefusals
	if err := errors.Join(json.NewDecoder(file).Decode(&saved), file.Close()); err != nil || len(saved.ExcessBytes) == 0 {
		return err
	}
	if saved.FormatVersion != refusalsFormatVersion {
		return fmt.Errorf("format_version=%d, expected %d", saved.FormatVersion, refusalsFormatVersion)
	}
	q.state.space, q.hasSpace = archiveSpace{usableBytes: saved.UsableBytes, totalBytesPerShard: saved.TotalBytesPerShard}, true
	q.principals, q.savedCount = map[string]*historyUsage{}, len(saved.ExcessBytes)
	for principal, excessBytes := range saved.ExcessBytes {
		q.principals[principal] = &historyUsage{excessBytes: excessBytes, isFillingVault: true}
		q.refusedBytes += excessBytes
	}
	return nil
}

func (s *Store) loadHistoryRefusals() {
	// Without a vault, no report would end a refusal.
	if s.options.ArchiveCopyCount == 0 {
		return
	}
	if err := s.history.loadRefusals(s.options.FS, s.options.DataDirectory); err != nil {
		s.options.Logger.Warn("the principals that fill the vault were not loaded", "file", refusalsFileName, "error", err)
	}
}
