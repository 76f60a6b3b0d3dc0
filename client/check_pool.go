package client

import (
	"sync/atomic"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// maxStreamsPerGateway bounds the gateway cores, and the connections, that one client's checks use.
	maxStreamsPerGateway = 8
	// saturatedCheckCount unanswered checks make a stream saturated. A gateway needs about 1 ms for them.
	saturatedCheckCount = maxBatchSize
)

// streamPool holds the check streams to one gateway. Each side serves a stream on one goroutine, but fewer
// streams form larger batches. So a stream is used only while all earlier ones are saturated.
// journal/client-check-path.md has the measurements.
type streamPool struct {
	streams [maxStreamsPerGateway]*checkStream
	// current receives the new checks. It changes between batches.
	current atomic.Pointer[checkStream]
}

func (p *streamPool) createStreams(g *gateway) {
	for index := range p.streams {
		p.streams[index] = newCheckStream(g)
	}
	p.current.Store(p.streams[0])
}

// isPrimary reports whether stream is the first, which takes checks even while it has no call.
func (p *streamPool) isPrimary(stream *checkStream) bool { return stream == p.streams[0] }

// selectStream sets current to the first stream that is not saturated. If there is none, it takes the one with
// the fewest checks and opens a further one, for whose connection no check waits.
func (p *streamPool) selectStream() {
	var selected, unopened *checkStream
	var selectedCount int32
	for _, stream := range p.streams {
		if !p.isPrimary(stream) && stream.call.Load() == nil {
			if unopened == nil {
				unopened = stream
			}
			continue
		}
		if count := stream.unansweredCount.Load(); selected == nil || count < selectedCount {
			if selected, selectedCount = stream, count; count < saturatedCheckCount {
				break
			}
		}
	}
	p.current.Store(selected)
	if selectedCount >= saturatedCheckCount && unopened != nil && p.streams[0].call.Load() != nil {
		wakeup.Signal(unopened.openSignal)
	}
}
