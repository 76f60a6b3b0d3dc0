package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
)

func TestVoterWithoutTheMajoritysTimeRefusesProbes(t *testing.T) {
	voter := newProbeVoter()
	voter.hub.options.MajorityTime = clock.NewMajority(new(clock.Clock))
	require.Empty(t, voter.appendAndProbe("two", 1, 5).GetVoters())
}
