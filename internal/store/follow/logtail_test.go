package follow

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// decodeName turns data into one entry that writes the account of that name. The entry's hash is the name.
func decodeName(position *logentry.Position, _ uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error) {
	if string(data) == "invalid" {
		return nil, nil, errors.New("invalid proposal")
	}
	entry := &logentry.Entry{
		Sequence: position.GetSequence() + 1, PreviousHash: position.GetHash(),
		Mutations: []*logentry.Mutation{{Key: logentry.NameKey(logentry.KindAccount, "name"), Value: data}},
	}
	return []*logentry.Entry{entry}, &logentry.Position{Sequence: entry.GetSequence(), Hash: data}, nil
}

// newNameLogTail returns a tail of decodeName's entries. One that it does not hash follows the last one that it has decoded.
func newNameLogTail() *LogTail {
	logTail := NewLogTail(decodeName, nil)
	logTail.decodeEntries = func(term uint64, data []byte) ([]*logentry.Entry, error) {
		previous := logTail.position
		if count := len(logTail.decoded); count > 0 {
			previous = logTail.decoded[count-1].position
		}
		entries, _, err := decodeName(previous, term, data)
		return entries, err
	}
	return logTail
}

// probeNames returns the reported names, or nil for a refusal.
func probeNames(t *testing.T, logTail *LogTail, probe freshness.Probe, log multiraft.UnappliedLog) []string {
	reply := new(nodepb.ProbeReply)
	if !logTail.AnswerProbe(probe, log, reply) {
		return nil
	}
	return listNames(t, reply)
}

func listNames(t *testing.T, reply *nodepb.ProbeReply) []string {
	var changes nodepb.ValidityChanges
	require.NoError(t, changes.UnmarshalVT(reply.GetChanges()))
	names := []string{}
	for _, change := range changes.GetChanges() {
		names = append(names, string(change.GetMutations()[0].GetValue()))
	}
	return names
}

func TestProbeReportsTheLogAboveItsBase(t *testing.T) {
	// Index 10 has sequence 1. Index 11 is committed, but the reading of the Raft log still lists it.
	logTail, start := newNameLogTail(), &logentry.Position{Sequence: 1, Hash: []byte("one")}
	logTail.Reset(10, start)
	entries, position, _ := decodeName(start, 0, []byte("two"))
	logTail.Commit(11, 5, entries, position)
	buildLog := func(term uint64, names ...string) multiraft.UnappliedLog {
		log := multiraft.UnappliedLog{AppliedIndex: 10, LastTerm: term, Entries: []multiraft.Entry{{Term: 5, Data: []byte("two")}}}
		for _, name := range names {
			log.Entries = append(log.Entries, multiraft.Entry{Term: term, Data: []byte(name)})
		}
		return log
	}
	buildProbe := func(sequence uint64, name string, received uint64) freshness.Probe {
		return freshness.Probe{Base: freshness.Position{Sequence: sequence, Hash: logentry.ShortenHash([]byte(name))}, Term: 5, Received: received}
	}
	// The cases share the tail's cache, in this order.
	for _, test := range []struct {
		name     string
		probe    freshness.Probe
		log      multiraft.UnappliedLog
		expected []string
	}{
		{"committed and uncommitted", buildProbe(1, "one", 1), buildLog(5, "three", "four"), []string{"two", "three", "four"}},
		{"what was received is omitted", buildProbe(1, "one", 3), buildLog(5, "three", "four"), []string{"four"}},
		{"an uncommitted base", buildProbe(3, "three", 4), buildLog(5, "three", "four"), []string{}},
		{"a later term has replaced the entries", buildProbe(2, "two", 4), buildLog(6, "", "other"), []string{"other"}},
		{"a replaced base", buildProbe(3, "three", 3), buildLog(6, "", "other"), nil},
		{"another history", buildProbe(2, "other", 2), buildLog(5), nil},
		{"a base beyond the log", buildProbe(3, "three", 3), buildLog(5), nil},
		{"a base before the tail", buildProbe(0, "zero", 2), buildLog(5), nil},
		{"an entry that would be skipped", buildProbe(2, "two", 2), buildLog(7, "invalid"), nil},
		{"too many changes", buildProbe(2, "two", 2), buildLog(8, string(make([]byte, maxReplyBytes))), nil},
		{"entries that the tail lacks", buildProbe(2, "two", 2), multiraft.UnappliedLog{AppliedIndex: 12}, nil},
	} {
		require.Equal(t, test.expected, probeNames(t, logTail, test.probe, test.log), test.name)
	}
}

func TestProbeHashesALargeProposalOnlyToCompareItsBase(t *testing.T) {
	logTail, large, hashedCount := newNameLogTail(), strings.Repeat("l", maxHashedBytes+1), 0
	logTail.decode = func(position *logentry.Position, term uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error) {
		hashedCount++
		return decodeName(position, term, data)
	}
	logTail.Reset(0, &logentry.Position{Sequence: 1, Hash: []byte("one")})
	log := multiraft.UnappliedLog{LastTerm: 5, Entries: []multiraft.Entry{{Term: 5, Data: []byte(large)}, {Term: 5}, {Term: 5, Data: []byte("three")}}}
	probeAt := func(sequence uint64, name string) []string {
		base := freshness.Position{Sequence: sequence, Hash: logentry.ShortenHash([]byte(name))}
		return probeNames(t, logTail, freshness.Probe{Base: base, Term: 5, Received: sequence}, log)
	}
	require.Equal(t, []string{large, "three"}, probeAt(1, "one"))
	require.Zero(t, hashedCount)
	require.Nil(t, probeAt(2, "another history"))
	require.Equal(t, []string{"three"}, probeAt(2, large))
	require.Equal(t, []string{}, probeAt(3, "three"))
	require.Equal(t, 2, hashedCount)
}

func TestUnhashedProposalMustContinueTheLog(t *testing.T) {
	start, large := &logentry.Position{Sequence: 1, Hash: []byte("one")}, make([]byte, maxHashedBytes+1)
	log := multiraft.UnappliedLog{LastTerm: 5, Entries: []multiraft.Entry{{Term: 5, Data: large}, {Term: 5, Data: large}}}
	for name, test := range map[string]struct {
		entry      *logentry.Entry
		isAnswered bool
	}{
		"the next entry":   {&logentry.Entry{Sequence: 2, PreviousHash: []byte("one")}, true},
		"another sequence": {&logentry.Entry{Sequence: 3, PreviousHash: []byte("one")}, false},
		"another hash":     {&logentry.Entry{Sequence: 2, PreviousHash: []byte("other")}, false},
	} {
		next := test.entry
		logTail := NewLogTail(nil, func(uint64, []byte) ([]*logentry.Entry, error) {
			defer func() { next = &logentry.Entry{Sequence: 3, PreviousHash: []byte("one")} }()
			return []*logentry.Entry{next}, nil
		})
		logTail.Reset(0, start)
		probe := freshness.Probe{Base: freshness.Position{Sequence: 1}, Term: 5, Received: 1}
		require.Equal(t, test.isAnswered, probeNames(t, logTail, probe, log) != nil, name)

		logTail.Commit(1, 5, nil, start)
		require.Nil(t, probeNames(t, logTail, probe, log), "%s: the second proposal follows one that was skipped", name)
	}
}
