package linkproxy

// minRingCapacity is the element count of a ring's first allocation.
const minRingCapacity = 1 << 10

// ring is a first-in, first-out queue that allocates only when its length reaches a new maximum.
type ring[T any] struct {
	elements     []T
	head, length int
}

// getFilledSpan returns the longest contiguous prefix of the queue.
func (r *ring[T]) getFilledSpan() []T {
	return r.elements[r.head:min(r.head+r.length, len(r.elements))]
}

// discardElements removes the oldest count elements.
func (r *ring[T]) discardElements(count int) {
	r.head += count
	if r.length -= count; r.length == 0 || r.head == len(r.elements) {
		r.head = 0
	}
}

// reserveFreeSpan returns contiguous space for at least one element after the newest one.
func (r *ring[T]) reserveFreeSpan() []T {
	r.growIfFull()
	tail := r.head + r.length
	if tail < len(r.elements) {
		return r.elements[tail:]
	}
	return r.elements[tail-len(r.elements) : r.head]
}

// commitElements appends the first count elements of the span that reserveFreeSpan returned.
// A ring that they fill grows at once: if it were emptied first, its capacity would limit every later span.
func (r *ring[T]) commitElements(count int) {
	r.length += count
	r.growIfFull()
}

func (r *ring[T]) growIfFull() {
	if r.length == len(r.elements) {
		grown := make([]T, max(2*r.length, minRingCapacity))
		copy(grown[copy(grown, r.elements[r.head:]):], r.elements[:r.head])
		r.elements, r.head = grown, 0
	}
}
