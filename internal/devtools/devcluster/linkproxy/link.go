package linkproxy

import "sync/atomic"

// link holds the condition of one direction, which all of its connections share.
type link struct {
	current atomic.Pointer[linkState]
}

type linkState struct {
	Condition
	// replaced is closed when a newer state exists.
	replaced chan struct{}
}

func newLink() *link {
	l := &link{}
	l.current.Store(&linkState{replaced: make(chan struct{})})
	return l
}

func (l *link) setCondition(condition Condition) {
	close(l.current.Swap(&linkState{Condition: condition, replaced: make(chan struct{})}).replaced)
}

func (l *link) getCondition() Condition { return l.current.Load().Condition }

// waitUntilUnblocked returns true once the link forwards bytes, or false if canceled is closed first.
func (l *link) waitUntilUnblocked(canceled <-chan struct{}) bool {
	for {
		state := l.current.Load()
		if !state.Blocked {
			return true
		}
		select {
		case <-state.replaced:
		case <-canceled:
			return false
		}
	}
}
