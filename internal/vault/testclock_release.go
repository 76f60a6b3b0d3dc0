//go:build !testhooks

package vault

import (
	"errors"
	"log/slog"

	"github.com/tessaly/registry/internal/vault/retention"
)

func (t Testing) validate() error {
	if t.ClockFile != "" {
		return errors.New("testing.clock_file is set, but this binary was built without the tag testhooks")
	}
	return nil
}

func (Testing) wrapClock(clock retention.Clock, _ *slog.Logger) retention.Clock { return clock }
