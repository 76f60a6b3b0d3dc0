package grpcserver

// streamSet holds a connection's calls by their IDs. Most connections carry one call at a time, which then needs no map.
// The zero value is empty.
type streamSet struct {
	first  *stream
	others map[uint32]*stream
}

func (s *streamSet) count() int {
	if s.first == nil {
		return len(s.others)
	}
	return len(s.others) + 1
}

// find returns nil if no call has id.
func (s *streamSet) find(id uint32) *stream {
	if s.first != nil && s.first.id == id {
		return s.first
	}
	return s.others[id]
}

func (s *streamSet) add(added *stream) {
	switch {
	case s.first == nil:
		s.first = added
	case s.others == nil:
		s.others = map[uint32]*stream{added.id: added}
	default:
		s.others[added.id] = added
	}
}

func (s *streamSet) remove(removed *stream) {
	if s.first == removed {
		s.first = nil
	} else {
		delete(s.others, removed.id)
	}
}

// iterate is an iter.Seq.
func (s *streamSet) iterate(yield func(*stream) bool) {
	if s.first != nil && !yield(s.first) {
		return
	}
	for _, call := range s.others {
		if !yield(call) {
			return
		}
	}
}
