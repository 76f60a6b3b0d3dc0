package linkproxy

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	lagResolution  = 10 * time.Microsecond
	lagBucketCount = 2048
)

// LagCounts is a histogram of the time from a chunk's due time to the start of its write, which is the error of the emulated
// delay. Each element covers lagResolution, and the last one also all longer lags.
type LagCounts []int64

// lagRecorder belongs to one event loop. Any goroutine may read it.
type lagRecorder [lagBucketCount]atomic.Int64

func (r *lagRecorder) recordLag(lag time.Duration) {
	r[min(max(lag/lagResolution, 0), lagBucketCount-1)].Add(1)
}

// Subtract returns the counts since an earlier reading of the same proxy.
func (c LagCounts) Subtract(earlier LagCounts) LagCounts {
	difference := make(LagCounts, min(len(c), len(earlier)))
	for index := range difference {
		difference[index] = c[index] - earlier[index]
	}
	return difference
}

// PercentileMilliseconds returns a percentile (0 to 100), rounded up, or zero if there are no samples.
func (c LagCounts) PercentileMilliseconds(percentile float64) float64 {
	var total int64
	for _, count := range c {
		total += count
	}
	remaining := int64(math.Ceil(float64(total) * percentile / 100))
	for index, count := range c {
		if remaining -= count; count > 0 && remaining <= 0 {
			return float64(time.Duration(index+1)*lagResolution) / float64(time.Millisecond)
		}
	}
	return 0
}

// GetLagCounts returns the lags of all chunks since the proxy started.
func (p *Proxy) GetLagCounts() LagCounts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := make(LagCounts, lagBucketCount)
	for _, loop := range p.loops {
		for index := range counts {
			counts[index] += loop.lags[index].Load()
		}
	}
	return counts
}

func (p *Proxy) handleLag(writer http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(writer).Encode(p.GetLagCounts()) // The caller reports a truncated response.
}

// FetchLagCounts is GetLagCounts for the proxy process at controlAddress.
func FetchLagCounts(controlAddress string) (counts LagCounts, err error) {
	response, err := newControlClient().Get("http://" + controlAddress + "/v1/lag")
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&counts)
	}
	if err != nil {
		return nil, fmt.Errorf("read the link proxy's lag: %w", err)
	}
	return counts, nil
}
