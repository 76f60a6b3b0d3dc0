package clock

import (
	"os"
	"strconv"
	"time"
)

// Tune reads an experiment parameter.
func Tune(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return fallback
}

// Pacer spaces sends.
type Pacer struct{ last time.Time }

// Wait sleeps.
func (p *Pacer) Wait(us int) {
	if us == 0 {
		return
	}
	if d := time.Duration(us)*time.Microsecond - time.Since(p.last); d > 0 {
		time.Sleep(d)
	}
	p.last = time.Now()
}

var Link, Follow, Log, Batch, Compactions = Tune("X_LINK", 0), Tune("X_FOLLOW", 0), Tune("X_LOG", 0), Tune("X_BATCH", 150), Tune("X_COMPACT", 0)
