package poller

import "time"

// bulkQueue holds the input of the connections whose last turn read maxBytesPerTurn. Its groups alternate, however many
// connections each has. The zero value is empty.
type bulkQueue struct {
	// byGroup has the members of groups, none of which is empty.
	byGroup map[string]*bulkGroup
	groups  []*bulkGroup
}

type bulkGroup struct {
	name string
	ring turnRing
}

func (q *bulkQueue) add(groupName string, added turn) {
	group := q.byGroup[groupName]
	if group == nil {
		if group = (&bulkGroup{name: groupName}); q.byGroup == nil {
			q.byGroup = map[string]*bulkGroup{}
		}
		q.byGroup[groupName], q.groups = group, append(q.groups, group)
	}
	group.ring.add(added)
}

// take requires a queue that is not empty.
func (q *bulkQueue) take() turn {
	group := q.groups[0]
	taken := group.ring.take()
	if q.groups = q.groups[1:]; group.ring.length > 0 {
		q.groups = append(q.groups, group)
	} else {
		delete(q.byGroup, group.name)
	}
	return taken
}

// getAge returns how long the result of take has waited, or zero.
func (q *bulkQueue) getAge(now time.Duration) time.Duration {
	if len(q.groups) == 0 {
		return 0
	}
	return q.groups[0].ring.getAge(now)
}
