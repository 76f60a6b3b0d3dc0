package statedb

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// maxSampledKeys bounds a documentSample, which then forgets its older half.
	maxSampledKeys = 4096
	// sampleStride is the number of one batch's sorted document keys that a sampled key stands for. A table file holds many more.
	sampleStride = 256
)

// documentSample holds some of the keys whose documents were recently deleted or replaced. The zero value is ready
// to use, and it is safe for concurrent use.
type documentSample struct {
	mutex sync.Mutex
	keys  [][]byte
}

func (s *documentSample) addMutations(shard uint32, sorted []indexedMutation) {
	var count int
	for _, mutation := range sorted {
		if kind := logentry.KindOf(mutation.GetKey()); kind == logentry.KindAccountDocument || kind == logentry.KindTokenDocument {
			if count++; count%sampleStride == 1 {
				s.addKey(appendKey(nil, shard, mutation.GetKey()))
			}
		}
	}
}

func (s *documentSample) addKey(key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.keys) >= maxSampledKeys {
		s.keys = slices.Delete(s.keys, 0, maxSampledKeys/2)
	}
	s.keys = append(s.keys, key)
}

func (s *documentSample) takeKeys() (keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.keys = s.keys, nil
	return keys
}

// ReclaimDocuments compacts the table files of recently deleted or replaced documents down to the last level, after
// which Pebble deletes the blob files that nothing refers to. It compacts around one key at a time, so that it needs
// no more temporary space than Pebble's own compactions.
func (db *DB) ReclaimDocuments(ctx context.Context) error {
	keys := db.changedDocuments.takeKeys()
	if len(keys) == 0 {
		return nil
	}
	if err := db.Flush(); err != nil {
		return err
	}
	for _, key := range keys {
		if err := db.pebble.Compact(ctx, key, append(slices.Clip(key), 0), false); err != nil {
			return fmt.Errorf("compact documents: %w", err)
		}
	}
	return nil
}
