package freshness

import "time"

// Rounds overlap, so when a far voter answers a query's round, a near one has answered several later rounds. Its newest report
// has entries that were proposed after the query's arrival. An earlier one holds for the query too, and gives it a lower floor.

// maxEarlierReports covers a shard's proposals and releases during a few round trips.
const maxEarlierReports = 8

// earlierReport is a replaced report of a voter, with the link, last term and configuration of its newest.
type earlierReport struct {
	// answeredTime is the send time of the last round for which it held.
	answeredTime                time.Duration
	lastSequence, releasedFloor uint64
}

// earlierReports is a ring, whose zero elements hold for no query.
type earlierReports struct {
	reports   [maxEarlierReports]earlierReport
	nextIndex int
}

// replaceWith takes the next reply of the report's link, which names the same configuration. The link must not have counted its round yet.
func (r *report[Change]) replaceWith(received *report[Change]) {
	earlier := r.earlier
	if earlier == nil || r.LastTerm != received.LastTerm {
		earlier = new(earlierReports)
	}
	if r.LastTerm == received.LastTerm {
		earlier.reports[earlier.nextIndex] = earlierReport{r.link.GetAnsweredTime(), r.LastSequence, r.ReleasedFloor}
		earlier.nextIndex = (earlier.nextIndex + 1) % maxEarlierReports
	}
	received.peers, received.outgoingPeers, received.earlier = r.peers, r.outgoingPeers, earlier
	*r = *received
}

// findLowestSequences returns the lowest LastSequence and ReleasedFloor of the reports that hold for a round after arrival. The newest must.
func (r *report[Change]) findLowestSequences(arrival time.Duration) (lastSequence, releasedFloor uint64) {
	lastSequence, releasedFloor = r.LastSequence, r.ReleasedFloor
	startTime := max(arrival, time.Duration(r.link.incarnationTime.Load()))
	for index := 0; r.earlier != nil && index < maxEarlierReports; index++ {
		if earlier := &r.earlier.reports[index]; earlier.answeredTime > startTime {
			if lastSequence = min(lastSequence, earlier.lastSequence); earlier.releasedFloor != 0 {
				releasedFloor = min(releasedFloor, earlier.releasedFloor)
			}
		}
	}
	return lastSequence, releasedFloor
}

// findLowestFloor is found.floor and rule 17 with the lowest reports that hold for a round after arrival (rule 23).
func (h *Holder[Change]) findLowestFloor(found proof, arrival time.Duration) (floor uint64) {
	leaderFloor := uint64(noFloor)
	for index := range h.probes.reports {
		if counted := &h.probes.reports[index]; found.reports.contains(index) {
			if counted.LastTerm != h.term {
				return noFloor
			}
			lastSequence, releasedFloor := counted.findLowestSequences(arrival)
			if floor = max(floor, lastSequence); releasedFloor != 0 {
				leaderFloor = releasedFloor
			}
		}
	}
	return min(floor, leaderFloor)
}
