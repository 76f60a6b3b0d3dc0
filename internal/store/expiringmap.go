package store

import "time"

// expiringMap forgets entries by generations. The zero value is ready to use after a call of expire.
type expiringMap[Key comparable, Value any] struct {
	older, newer   map[Key]Value
	newerStartTime time.Duration
}

// expire must precede the other methods. An entry then stays for one to three times lifetime, or until maxCount others follow it.
func (m *expiringMap[Key, Value]) expire(now, lifetime time.Duration, maxCount int) {
	age := now - m.newerStartTime
	if age >= 2*lifetime {
		m.newer = nil
	}
	if m.newer == nil || age >= lifetime || len(m.newer) >= maxCount {
		m.older, m.newer, m.newerStartTime = m.newer, make(map[Key]Value), now
	}
}

func (m *expiringMap[Key, Value]) isEmpty() bool { return len(m.older)+len(m.newer) == 0 }

func (m *expiringMap[Key, Value]) getEntry(key Key) (value Value, found bool) {
	if value, found = m.newer[key]; !found {
		value, found = m.older[key]
	}
	return value, found
}

func (m *expiringMap[Key, Value]) putEntry(key Key, value Value) { m.newer[key] = value }
