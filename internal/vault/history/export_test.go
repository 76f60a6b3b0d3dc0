package history

import "time"

// AdvanceSegmentIDs makes this process allocate IDs as if its system clock were ahead by offset.
func (a *Archive) AdvanceSegmentIDs(offset time.Duration) {
	a.raiseLastSegmentID(uint64(time.Now().Add(offset).UnixNano()))
}
