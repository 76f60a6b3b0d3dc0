package clock

import "slices"

// SelectMajority returns the median over the zones of each zone's median clock reading, which no single
// zone can move. Of two middle values it takes the one nearer to reference. It sorts the readings in
// place, and returns reference if there are none.
func SelectMajority(readingsByZone map[string][]int64, reference int64) int64 {
	medians := make([]int64, 0, len(readingsByZone))
	for _, readings := range readingsByZone {
		medians = append(medians, selectMedian(readings, reference))
	}
	return selectMedian(medians, reference)
}

func selectMedian(values []int64, reference int64) int64 {
	if len(values) == 0 {
		return reference
	}
	slices.Sort(values)
	lower, upper := values[(len(values)-1)/2], values[len(values)/2]
	if reference-lower < upper-reference {
		return lower
	}
	return upper
}
