package ingest

import (
	"time"

	"github.com/tessaly/registry/internal/vault/history"
)

// compareClock judges the times that the stores have reported to a poll that began after startTime. It returns false if there are none.
func (s *Stores) compareClock(startTime time.Time) (compared history.ClusterClock, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var latestTime int64
	for _, store := range s.stores {
		latestTime, compared.IsAgreed = max(latestTime, store.description.GetLatestTime()), compared.IsAgreed || store.description.GetHasAgreedTime()
	}
	compared.Lag = startTime.Sub(time.Unix(0, latestTime))
	return compared, latestTime != 0
}
