package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

type mockTest struct{ failureRecorder }

func (*mockTest) Helper()             {}
func (*mockTest) Logf(string, ...any) {}

func TestOnlyAnAbsentExpectedFailureFailsTheTest(t *testing.T) {
	for _, isFixed := range []bool{false, true} {
		assertions := func(t assert.TestingT) { assert.True(t, isFixed) }
		var deterministicTest, raceTest mockTest
		ExpectFailure(&deterministicTest, assertions)
		assert.Equal(t, isFixed, len(deterministicTest.messages) > 0)
		assert.Equal(t, !isFixed, AllowFailure(&raceTest, assertions))
		assert.Empty(t, raceTest.messages)
	}
}
