// Package knownbug marks the assertions of a test that are expected to fail because of an open bug. README.md lists each
// such test under "Known issues".
package knownbug

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/assert"
)

// TestingT is the part of testing.TB that the markers use.
type TestingT interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, args...))
}

// ExpectFailure runs assertions of the right behavior, and fails t if all of them hold. Only failures that are reported to
// the parameter of assertions are expected, so a set-up error that is reported to t still fails the test.
func ExpectFailure(t TestingT, assertions func(t assert.TestingT)) {
	t.Helper()
	if !AllowFailure(t, assertions) {
		t.Errorf("the known bug did not show; if it is fixed, remove this marker and its line in README.md")
	}
}

// AllowFailure is ExpectFailure for a bug that depends on a race: t also passes if all assertions hold. It reports whether one failed.
func AllowFailure(t TestingT, assertions func(t assert.TestingT)) bool {
	t.Helper()
	var recorder failureRecorder
	assertions(&recorder)
	t.Logf("known bug: failure_count=%d%s", len(recorder.messages), strings.Join(recorder.messages, ""))
	return len(recorder.messages) > 0
}
