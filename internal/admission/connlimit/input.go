package connlimit

// inputPeak bounds what TLS and HTTP have buffered of a connection's input, without knowledge of either.
//
// A period ends when the connection's last running call finishes. The next request may have begun to arrive by
// then, but all input of earlier periods has been consumed. So the peak is the most input of two consecutive
// periods. It never decreases, because buffers keep their capacity.
type inputPeak struct {
	callCount                              int64
	previousBytes, currentBytes, peakBytes int64
}

// addBytes returns the increase of the peak.
func (p *inputPeak) addBytes(byteCount int64) int64 {
	p.currentBytes += byteCount
	increase := max(p.previousBytes+p.currentBytes-p.peakBytes, 0)
	p.peakBytes += increase
	return increase
}

// addCalls takes a negative callCount for finished calls.
func (p *inputPeak) addCalls(callCount int64) {
	if p.callCount += callCount; p.callCount == 0 {
		p.previousBytes, p.currentBytes = p.currentBytes, 0
	}
}
