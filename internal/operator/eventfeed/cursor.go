package eventfeed

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

const cursorLayout = "ev1-%d-%d-%d"

// Cursor is a position in the order of all events. It means the same on every copy and under every filter.
type Cursor struct {
	// CommitTime is in Unix nanoseconds. Zero precedes the oldest retained event.
	CommitTime   int64
	Shard, Index uint32
}

// ParseCursor is the inverse of Cursor.String. It ignores surrounding white space, such as the CR of a saved file.
func ParseCursor(text string) (cursor Cursor, err error) {
	text = strings.TrimSpace(text)
	if _, err := fmt.Sscanf(text, cursorLayout, &cursor.CommitTime, &cursor.Shard, &cursor.Index); err != nil || cursor.CommitTime < 0 || cursor.String() != text {
		return Cursor{}, errors.New("expected the cursor of an event, as in ev1-1799531968000000000-3-1")
	}
	return cursor, nil
}

func (c Cursor) String() string { return fmt.Sprintf(cursorLayout, c.CommitTime, c.Shard, c.Index) }

func (c Cursor) compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.CommitTime, other.CommitTime), cmp.Compare(c.Shard, other.Shard), cmp.Compare(c.Index, other.Index))
}
