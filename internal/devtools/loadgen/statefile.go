package loadgen

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/core/token"
)

const stateFileVersion = 3

// stateFile lets a later process continue with a model. It lists only the keys that have changed.
// Its content yields every token of the dataset.
type stateFile struct {
	Version int `json:"version"`
	// InUse is true while a load may be writing, so the steps may be behind the cluster.
	InUse             bool           `json:"in_use"`
	Dataset           Dataset        `json:"dataset"`
	SecretKey         SecretKey      `json:"secret_key"`
	ExpiredPoolExpiry token.Expiry   `json:"expired_pool_expiry"`
	LastSerial        uint64         `json:"last_serial"`
	PositionSteps     map[int]uint32 `json:"position_steps"`
	AccountSteps      map[int]uint32 `json:"account_steps"`
}

// Save writes the model to path, for AcquireModel. No load may be running.
func (m *Model) Save(path string) error {
	return writeStateFile(path, &stateFile{
		Version:           stateFileVersion,
		Dataset:           m.dataset,
		SecretKey:         m.dataset.SecretKey,
		ExpiredPoolExpiry: m.expiredPoolExpiry,
		LastSerial:        m.lastSerial.Load(),
		PositionSteps:     m.positions.exportSteps(),
		AccountSteps:      m.accounts.exportSteps(),
	})
}

// AcquireModel reads a saved model and marks the file as in use until the next Save. It refuses a file
// that is in use: the run that marked it made writes that the file lacks, so correct answers would be
// reported as wrong.
func AcquireModel(path string) (*Model, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read state file: %w", err)
	}
	var state stateFile
	if err := json.Unmarshal(data, &state); err != nil {
		return nil, fmt.Errorf("parse state file: path=%s: %w", path, err)
	}
	model, err := state.buildModel()
	if err != nil {
		return nil, fmt.Errorf("use state file: path=%s: %w", path, err)
	}
	state.InUse = true
	return model, writeStateFile(path, &state)
}

func (s *stateFile) buildModel() (*Model, error) {
	if s.Version != stateFileVersion {
		return nil, fmt.Errorf("version=%d, expected %d; load a new dataset", s.Version, stateFileVersion)
	}
	if s.InUse {
		return nil, errors.New("another run is using it or did not finish; load a new dataset")
	}
	if err := s.Dataset.Validate(); err != nil {
		return nil, err
	}
	s.Dataset.SecretKey = s.SecretKey
	model := newModel(s.Dataset)
	model.expiredPoolExpiry = s.ExpiredPoolExpiry
	model.lastSerial.Store(s.LastSerial)
	return model, errors.Join(model.positions.importSteps(s.PositionSteps), model.accounts.importSteps(s.AccountSteps))
}

func (s keyStates) exportSteps() map[int]uint32 {
	steps := map[int]uint32{}
	for index := range s {
		if step := s.get(index).step(); step != 0 {
			steps[index] = uint32(step)
		}
	}
	return steps
}

func (s keyStates) importSteps(steps map[int]uint32) error {
	for index, step := range steps {
		if index < 0 || index >= len(s) {
			return fmt.Errorf("index=%d, expected 0 to %d", index, len(s)-1)
		}
		s[index].Store(uint64(packKeyState(uint64(step), 0)))
	}
	return nil
}

// writeStateFile replaces path atomically with a file that only its owner can read.
func writeStateFile(path string, state *stateFile) error {
	data, err := json.Marshal(state)
	if err == nil {
		err = atomicfile.Write(path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("write state file: %w", err)
	}
	return nil
}
