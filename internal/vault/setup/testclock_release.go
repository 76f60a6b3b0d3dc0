//go:build !testhooks

package setup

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

// WrapClock returns clock, because a release build has no test clock.
func (Testing) WrapClock(clock retention.Clock, _ *slog.Logger) retention.Clock { return clock }
