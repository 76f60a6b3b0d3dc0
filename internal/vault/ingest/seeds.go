package ingest

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tessaly/registry/internal/transport"
)

// AskSeeds learns the stores' names and addresses from the given node addresses while no store answers, until ctx ends.
// The next poll verifies each store by its name.
func (s *Stores) AskSeeds(ctx context.Context, addresses []string, logger *slog.Logger) {
	transport.Seeds{Addresses: addresses, Credentials: s.credentials, Logger: logger}.Run(ctx, s.reachesMember, s.askSeed)
}

func (s *Stores) reachesMember() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, store := range s.stores {
		if store.description.GetShardCount() != 0 {
			return true
		}
	}
	return false
}

func (s *Stores) askSeed(ctx context.Context, connection *transport.Connection) error {
	description, err := s.describeFeed(ctx, connection)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range description.GetStores() {
		err = errors.Join(err, s.updateMember(member))
	}
	return err
}
