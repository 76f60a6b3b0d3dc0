package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// FormatVersion is the version of the file format: a Header, then one Event per line, all as JSON.
const FormatVersion = 1

// maxOffsetError bounds the error of GetWallClockOffset.
const maxOffsetError = time.Millisecond

// Header describes a recording.
type Header struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	// Recorders has one random ID for each process that contributed events.
	Recorders []string `json:"recorders,omitzero"`
	// Duration is how long the load ran.
	Duration time.Duration `json:"duration,omitzero"`
	// Gateways includes the callers that fail over.
	Gateways []string `json:"gateways,omitzero"`
	// VaultCopies is empty if the vault was not observed.
	VaultCopies []string `json:"vault_copies,omitzero"`
}

// History is a set of events, ordered by Start.
type History struct {
	Header
	Events []*Event
}

// Recorder collects events on one monotonic clock. It is safe for concurrent use.
type Recorder struct {
	origin        time.Time
	readWallClock func() time.Time
	mutex         sync.Mutex
	events        []*Event
}

// NewRecorder returns a recorder whose clock starts at the wall clock's time.
func NewRecorder() *Recorder { return NewRecorderWithWallClock(time.Now) }

// NewRecorderWithWallClock is NewRecorder with readWallClock as the wall clock of GetWallClockOffset.
func NewRecorderWithWallClock(readWallClock func() time.Time) *Recorder {
	return &Recorder{origin: time.Now(), readWallClock: readWallClock}
}

// Now returns the recorder's time, which a step of the wall clock does not affect.
func (r *Recorder) Now() Time { return Time(r.origin.UnixNano()).Add(time.Since(r.origin)) }

// GetWallClockOffset returns the wall clock's time minus the recorder's: the sum of the wall clock's steps since NewRecorder.
func (r *Recorder) GetWallClockOffset() time.Duration {
	for {
		// A preemption between the readings would count as a step.
		before, wallTime, after := r.Now(), r.readWallClock(), r.Now()
		if after <= before.Add(maxOffsetError) {
			return wallTime.Sub(before.AsTime())
		}
	}
}

// Add sets the event's End to the current time, and records it. The caller must not modify it afterwards.
func (r *Recorder) Add(event *Event) {
	event.End = r.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, event)
}

// AddResult records an event that is OK if err is nil, and otherwise Unknown.
func (r *Recorder) AddResult(event *Event, err error) {
	if event.Outcome = OK; err != nil {
		event.Outcome, event.Detail = Unknown, err.Error()
	}
	r.Add(event)
}

// BuildHistory returns the events recorded so far.
func (r *Recorder) BuildHistory(header Header) *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	header.Version = FormatVersion
	return &History{Header: header, Events: sortEvents(slices.Clone(r.events))}
}

func sortEvents(events []*Event) []*Event {
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
	return events
}

// Encode writes the history in the file format.
func (h *History) Encode(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	err := encoder.Encode(h.Header)
	for index := 0; err == nil && index < len(h.Events); index++ {
		err = encoder.Encode(h.Events[index])
	}
	return cmp.Or(err, buffered.Flush())
}

// Decode reads a history in the file format.
func Decode(input io.Reader) (*History, error) {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	decoded := &History{}
	if err := decoder.Decode(&decoded.Header); err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if decoded.Version != FormatVersion {
		return nil, fmt.Errorf("version=%d, expected %d", decoded.Version, FormatVersion)
	}
	for line := 2; ; line++ {
		event := &Event{}
		err := decoder.Decode(event)
		if errors.Is(err, io.EOF) {
			sortEvents(decoded.Events)
			return decoded, nil
		}
		if err = cmp.Or(err, event.validate()); err != nil {
			return nil, fmt.Errorf("decode event: line=%d: %w", line, err)
		}
		decoded.Events = append(decoded.Events, event)
	}
}

func (e *Event) validate() error {
	switch {
	case e.Start <= 0 || e.End < e.Start:
		return fmt.Errorf("start=%d and end=%d, expected 0 < start <= end", e.Start, e.End)
	case e.Kind == InjectFault && e.Fault == nil:
		return fmt.Errorf("kind=%s lacks the field fault", e.Kind)
	case e.Kind == GetVaultStatus && e.Outcome == OK && e.Vault == nil:
		return fmt.Errorf("kind=%s lacks the field vault", e.Kind)
	}
	return nil
}

// Merge combines histories whose clocks differ by at most clockError, pairwise. Each request's interval
// grows by half of that at each end and each fault's shrinks, so that the merged order implies the real one.
func Merge(histories []*History, clockError time.Duration) (*History, error) {
	merged := &History{Header: Header{Version: FormatVersion}}
	margin := (clockError + 1) / 2
	for _, part := range histories {
		for _, recorder := range part.Recorders {
			if slices.Contains(merged.Recorders, recorder) {
				return nil, fmt.Errorf("recorder=%s appears in two histories", recorder)
			}
			merged.Recorders = append(merged.Recorders, recorder)
		}
		merged.Seed, merged.Duration = cmp.Or(merged.Seed, part.Seed), max(merged.Duration, part.Duration)
		merged.Gateways, merged.VaultCopies = mergeNames(merged.Gateways, part.Gateways), mergeNames(merged.VaultCopies, part.VaultCopies)
		for _, original := range part.Events {
			event := *original
			if event.Kind == InjectFault && len(event.Fault.Minority) > 0 {
				event.Start = event.Start.Add(margin)
				event.End = max(event.Start, event.End.Add(-margin))
			} else {
				event.Start, event.End = event.Start.Add(-margin), event.End.Add(margin)
			}
			merged.Events = append(merged.Events, &event)
		}
	}
	sortEvents(merged.Events)
	return merged, nil
}

func mergeNames(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
