package freshness

// LogState identifies everything of a voter that its reply to a given probe depends on. The zero value is that of a voter
// which cannot vouch for its log.
type LogState struct {
	IsVouched bool
	// LastTerm and LastIndex identify the whole log, and with it the configuration.
	LastTerm, LastIndex     uint64
	ReleasedFloor, Released uint64
}

// StandingProbe is a store's memory of one shard on one Link: the last probe, which every round repeats, and what the
// gateway has been told. The store compares the state in each round before which it may have changed (rule 19).
type StandingProbe struct {
	probe Probe
	// isAnswered is false until the first reply to probe. answered is the state at the last reply, and zero after a refusal.
	isAnswered bool
	answered   LogState
}

// Replace takes a new probe, which gets a reply even if nothing has changed.
func (s *StandingProbe) Replace(probe Probe) {
	if probe.Holder == s.probe.Holder && probe.Term == s.probe.Term {
		probe.Received = max(probe.Received, s.probe.Received)
	}
	*s = StandingProbe{probe: probe}
}

// GetProbe returns the probe to answer. Its Received includes what earlier replies have reported. Otherwise each reply
// would grow with the gateway's lag, and decoding it would add to that lag.
func (s *StandingProbe) GetProbe() Probe { return s.probe }

// IsCurrent reports whether the last reply also describes state.
func (s *StandingProbe) IsCurrent(state LogState) bool { return s.isAnswered && state == s.answered }

// IsRefused reports whether the last reply was a refusal.
func (s *StandingProbe) IsRefused() bool { return s.IsCurrent(LogState{}) }

// RecordReply follows a reply that describes state, whose log ends at lastSequence.
func (s *StandingProbe) RecordReply(state LogState, lastSequence uint64) {
	s.isAnswered, s.answered = true, state
	if state.LastTerm == s.probe.Term {
		s.probe.Received = max(s.probe.Received, lastSequence)
	}
}

// RecordRefusal reports whether the refusal must be sent, because it is not a repetition.
func (s *StandingProbe) RecordRefusal() (isNew bool) {
	isNew = !s.IsRefused()
	s.isAnswered, s.answered = true, LogState{}
	return isNew
}
