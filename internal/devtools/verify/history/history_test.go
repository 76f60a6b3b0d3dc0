package history

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildHistory(recorder string) *History {
	return &History{Header: Header{Version: FormatVersion, Seed: 7, Recorders: []string{recorder}, Gateways: []string{"a1"}}, Events: []*Event{
		{Kind: Check, Start: 100, End: 200, Request: Request{Account: "a", TokenID: "t"}, Outcome: OK, Result: Result{AccountUID: 1<<64 - 1}},
		{Kind: InjectFault, Start: 300, End: 400, Fault: &Fault{Name: "partition", Minority: []string{"a1"}}},
	}}
}

func TestEncodeAndDecode(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, buildHistory("r").Encode(&file))
	actual, err := Decode(&file)
	require.NoError(t, err)
	require.Equal(t, buildHistory("r"), actual)
}

func TestDecodeRejectsInvalidFiles(t *testing.T) {
	for content, expected := range map[string]string{
		``:                               "decode header",
		`{"version": 2}`:                 "version=2, expected 1",
		`{"version": 1} {"kind": "chec`:  "line=2",
		`{"version": 1} {"minority": 1}`: "unknown field",
		`{"version": 1} {"kind": "check", "start": 2, "end": 1}`: "start=2 and end=1",
		`{"version": 1} {"kind": "fault", "start": 1, "end": 2}`: "lacks the field fault",
	} {
		_, err := Decode(strings.NewReader(content))
		require.ErrorContains(t, err, expected)
	}
}

func TestMergeWidensRequestsAndNarrowsPartitions(t *testing.T) {
	merged, err := Merge([]*History{buildHistory("r"), buildHistory("s")}, 20)
	require.NoError(t, err)
	var actual []Interval
	for _, event := range merged.Events {
		actual = append(actual, Interval{event.Start, event.End})
	}
	require.Equal(t, []Interval{{90, 210}, {90, 210}, {310, 390}, {310, 390}}, actual)
	require.Equal(t, []string{"a1"}, merged.Gateways)

	_, err = Merge([]*History{buildHistory("r"), buildHistory("r")}, 0)
	require.ErrorContains(t, err, "recorder=r appears in two histories")
}
