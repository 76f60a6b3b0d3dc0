package raftlog

import "sync"

// frameRing keeps a copy of the newest frames, which direct writes leave out of the page cache. It is
// one array without pointers, so the garbage collector does not scan it. A position counts the bytes
// that were appended before it.
type frameRing struct {
	mutex    sync.RWMutex
	contents []byte
	// end is the position that follows the newest byte. Only the writer changes it.
	end int64
}

// append counts the padding that follows the frame, but leaves those bytes as they are.
func (r *frameRing) append(frame []byte, paddingSize int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(frame) > 0 {
		count := copy(r.contents[r.end%int64(len(r.contents)):], frame)
		frame, r.end = frame[count:], r.end+int64(count)
	}
	r.end += int64(paddingSize)
}

// read fills buffer from position on, and reports whether the ring holds all of those bytes.
func (r *frameRing) read(buffer []byte, position int64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if position < max(r.end-int64(len(r.contents)), 0) || position+int64(len(buffer)) > r.end {
		return false
	}
	count := copy(buffer, r.contents[position%int64(len(r.contents)):])
	copy(buffer[count:], r.contents)
	return true
}
