package transport

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/pki"
)

const (
	seedInterval = 250 * time.Millisecond
	seedTimeout  = 2 * time.Second
)

// Seeds are node addresses of any stores of the cluster, from which a node learns the others.
type Seeds struct {
	Addresses   []string
	Credentials *pki.Credentials
	Logger      *slog.Logger
}

// Run calls ask with every seed while reachesStore returns false, until ctx ends. It asks them concurrently, so that
// a silent one delays no other.
func (s Seeds) Run(ctx context.Context, reachesStore func() bool, ask func(context.Context, *Connection) error) {
	var seeds sync.WaitGroup
	for _, address := range s.Addresses {
		seeds.Go(func() { s.runSeed(ctx, address, reachesStore, ask) })
	}
	seeds.Wait()
}

func (s Seeds) runSeed(ctx context.Context, address string, reachesStore func() bool, ask func(context.Context, *Connection) error) {
	for hasLogged := false; ; {
		if reachesStore() {
			hasLogged = false
		} else if err := s.askSeed(ctx, address, ask); err != nil && !hasLogged && ctx.Err() == nil {
			hasLogged = true
			s.Logger.Warn("a seed has not answered, and will be retried", "seed", address, "error", err)
		}
		if !wakeup.Sleep(ctx, seedInterval) {
			return
		}
	}
}

// askSeed opens a connection of its own, so that each call tries another address of a host name. It accepts any node certificate.
func (s Seeds) askSeed(ctx context.Context, address string, ask func(context.Context, *Connection) error) error {
	connection, err := DialAddress(s.Credentials, "", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, dial.ExtendTimeout(address, seedTimeout))
	defer cancel()
	return ask(ctx, connection)
}
