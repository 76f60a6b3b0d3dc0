package peers

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	agreementFileName    = "agreed-time"
	agreementFileVersion = 1
	// agreementSaveInterval bounds the age of savedAgreement.Time while the node runs.
	agreementSaveInterval = time.Minute
)

// savedAgreement keeps the agreement across a restart of every node. It is written to both the runtime directory and the data directory.
type savedAgreement struct {
	Version int `json:"version"`
	// Origin is read from the runtime directory, and holds only during the boot with BootID.
	BootID string `json:"boot_id"`
	Origin int64  `json:"origin"`
	// Time is read from the data directory. Every later boot begins after it.
	Time int64 `json:"time"`
}

// loadAgreement precedes the first probe.
func (m *Monitor) loadAgreement() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.options.Clock.Monotonic()
	if saved := readAgreement(m.options.RuntimeDirectory); saved.BootID != "" && saved.BootID == clock.GetBootID() {
		m.agreement.Store(&agreement{saved.Origin, now})
	}
	if saved := readAgreement(m.options.DataDirectory); saved.Time != 0 {
		m.minOrigin = saved.Time - int64(now+maxAgreementError)
	}
}

// saveAgreementRepeatedly saves the agreement when it has moved, and every agreementSaveInterval, until ctx ends.
func (m *Monitor) saveAgreementRepeatedly(ctx context.Context) {
	var saved savedAgreement
	for wakeup.Sleep(ctx, minProbeInterval) {
		current := m.agreement.Load()
		if current == nil {
			continue
		}
		next := savedAgreement{agreementFileVersion, clock.GetBootID(), current.origin, current.origin + int64(m.options.Clock.Monotonic())}
		if time.Duration(next.Origin-saved.Origin).Abs() < clock.MaxSkew/2 && time.Duration(next.Time-saved.Time) < agreementSaveInterval {
			continue
		}
		saved = next
		if err := errors.Join(writeAgreement(m.options.RuntimeDirectory, saved), writeAgreement(m.options.DataDirectory, saved)); err != nil {
			m.options.Logger.Warn("the agreed time was not saved", "error", err)
		}
	}
}

// readAgreement returns zero for a missing or incomplete file, which is no evidence.
func readAgreement(directory string) (saved savedAgreement) {
	if directory == "" {
		return saved
	}
	file, err := vfs.Default.Open(filepath.Join(directory, agreementFileName))
	if err != nil {
		return saved
	}
	content, err := io.ReadAll(file)
	if errors.Join(err, file.Close(), json.Unmarshal(content, &saved)) != nil || saved.Version != agreementFileVersion {
		return savedAgreement{}
	}
	return saved
}

// writeAgreement does not sync, because an older or lost file only makes the node refuse more.
func writeAgreement(directory string, saved savedAgreement) error {
	if directory == "" {
		return nil
	}
	if err := vfs.Default.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, agreementFileName)
	file, err := vfs.Default.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(saved), file.Close()); err != nil {
		return err
	}
	return vfs.Default.Rename(path+".new", path)
}
