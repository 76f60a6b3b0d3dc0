//go:build testhooks

package setup

import (
	"log/slog"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/vault/retention"
)

func (Testing) validate() error { return nil }

// WrapClock adds the offsets of ClockFile, if it is set, to clock.
func (t Testing) WrapClock(clock retention.Clock, logger *slog.Logger) retention.Clock {
	if t.ClockFile == "" {
		return clock
	}
	logger.Warn("testing.clock_file is set, so whoever can write that file can make history expire", "path", t.ClockFile)
	return &fileClock{base: clock, path: t.ClockFile, logger: logger}
}

// ClockOffsets is the content of Testing.ClockFile, which must be replaced atomically.
type ClockOffsets struct {
	// Elapsed advances the wall clock and the monotonic clock, as the passage of time does.
	Elapsed config.Duration `toml:"elapsed"`
	// StepSeconds moves only the wall clock, in either direction.
	StepSeconds int64 `toml:"step_seconds"`
}

// Validate implements config.Document.
func (*ClockOffsets) Validate() error { return nil }

// fileClock adds the offsets in a file to another clock. It reads the file for each reading, so a change takes
// effect at once. While the file is absent or invalid, the previous offsets apply.
type fileClock struct {
	base   retention.Clock
	path   string
	logger *slog.Logger

	mutex     sync.Mutex
	offsets   ClockOffsets
	isFailing bool
}

func (c *fileClock) loadOffsets() ClockOffsets {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var loaded ClockOffsets
	err := config.Load(c.path, &loaded)
	if err == nil {
		c.offsets = loaded
	} else if !c.isFailing {
		c.logger.Warn("the test clock keeps its offsets", "error", err)
	}
	c.isFailing = err != nil
	return c.offsets
}

func (c *fileClock) Now() time.Time {
	offsets := c.loadOffsets()
	return c.base.Now().Add(offsets.Elapsed.Duration + time.Duration(offsets.StepSeconds)*time.Second)
}

func (c *fileClock) Monotonic() time.Duration {
	offsets := c.loadOffsets()
	return c.base.Monotonic() + offsets.Elapsed.Duration
}
