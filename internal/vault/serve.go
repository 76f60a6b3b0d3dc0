package vault

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/setup"
)

// Serve opens and runs a node until ctx ends. If the index turns out damaged, it opens the node again, which rebuilds
// the index. It fails if that rebuild meets damage too. It also opens the node again after history.ErrChainExtended.
func Serve(ctx context.Context, config *setup.Config, clock retention.Clock, logger *slog.Logger) error {
	for isRebuild := false; ; isRebuild = true {
		server, err := Open(ctx, config, clock, logger)
		if err == nil {
			err = server.Run(ctx)
			// The operator accepted a loss at this start, and none that happens later.
			config.AcceptsLostManifests = false
		} else if isRebuild {
			return err
		}
		if !errors.Is(err, history.ErrIndexDamaged) && !errors.Is(err, history.ErrChainExtended) || ctx.Err() != nil {
			return err
		}
		if errors.Is(err, history.ErrIndexDamaged) {
			logger.Error("rebuilding the index", "error", err)
		} else {
			logger.Error("opening the archive again", "error", err)
		}
	}
}
