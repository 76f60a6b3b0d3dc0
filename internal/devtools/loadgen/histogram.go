package loadgen

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxRecordedLatency = 5 * time.Minute
	significantDigits  = 2
)

// Histogram counts durations in microseconds, with an error below 1%. The zero value is empty and takes
// no memory. It is not safe for concurrent use.
type Histogram struct {
	counts *hdrhistogram.Histogram
}

func (h *Histogram) allocateCounts() {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits)
	}
}

func (h *Histogram) record(duration time.Duration) {
	h.allocateCounts()
	_ = h.counts.RecordValue(min(max(duration, 0), maxRecordedLatency).Microseconds()) // The value is in range.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	if other.counts != nil {
		h.allocateCounts()
		h.counts.Merge(other.counts)
	}
}

// Count returns the number of samples.
func (h *Histogram) Count() int64 {
	if h.counts == nil {
		return 0
	}
	return h.counts.TotalCount()
}

// PercentileMilliseconds returns a percentile (0 to 100), rounded up, or zero if there are no samples.
func (h *Histogram) PercentileMilliseconds(percentile float64) float64 {
	if h.counts == nil {
		return 0
	}
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// MarshalJSON returns a string in HdrHistogram's compressed V2 encoding, or null.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	if h.counts == nil {
		return []byte("null"), nil
	}
	encoded, err := h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, fmt.Errorf("encode histogram: %w", err)
	}
	return json.Marshal(string(encoded))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded string
	err := json.Unmarshal(data, &encoded)
	if err == nil && encoded != "" {
		h.counts, err = hdrhistogram.Decode([]byte(encoded))
	}
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	return nil
}
