package grpcserver

const (
	// Senders of messages wait at the output's limit. That is minDataOutputBytes without a charge, and at most maxDataOutputBytes.
	minDataOutputBytes = 4 << 10
	maxDataOutputBytes = 128 << 10
	// maxOutputBytes is the largest size at which the reader waits.
	maxOutputBytes = 2 * maxDataOutputBytes
	// chargePerOutputByte covers the queued frames and those being written, each up to the size at which the reader waits.
	chargePerOutputByte = 4
)

func (o *output) getDataLimit() int { return minDataOutputBytes + o.addedLimitBytes }

// getReaderLimit returns the size at which the reader waits. Messages alone never reach it.
func (o *output) getReaderLimit() int { return min(2*o.getDataLimit(), maxOutputBytes) }

// reserveSpace reports whether byteCount more bytes of messages may be queued, and raises the limit for them if the
// connection's principal has the memory. Otherwise the messages pass through the smaller queue.
func (o *output) reserveSpace(byteCount int) bool {
	requiredBytes, limit := o.size()+byteCount, o.getDataLimit()
	if requiredBytes <= limit {
		return true
	}
	increase := min(max(requiredBytes, 2*limit), maxDataOutputBytes) - limit
	if requiredBytes > maxDataOutputBytes || o.charge.Ticket.IsAnonymous() || o.charge.Add(chargePerOutputByte*increase) != nil {
		return false
	}
	o.addedLimitBytes += increase
	return true
}

func (o *output) releaseSpace() {
	if o.addedLimitBytes > 0 {
		o.charge.Remove(chargePerOutputByte * o.addedLimitBytes)
		o.addedLimitBytes = 0
	}
}
