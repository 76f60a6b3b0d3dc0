package loadgen

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzBuildModel requires that an accepted state file yields exactly the steps that it lists.
func FuzzBuildModel(f *testing.F) {
	const maxTokenCount = 10_000 // A larger dataset is valid, but slow to allocate.
	f.Add([]byte(`{"version":3,"dataset":{"prefix":"p/","account_count":2,"token_count":4},"position_steps":{"3":7},"account_steps":{"1":2}}`))
	f.Add([]byte(`{"version":3,"dataset":{"account_count":1,"token_count":1},"position_steps":{"-1":4294967295}}`))
	f.Add([]byte(`{"version":3,"dataset":{"account_count":1,"token_count":1},"position_steps":{"0":4294967295}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		var state stateFile
		if json.Unmarshal(content, &state) != nil || state.Dataset.TokenCount > maxTokenCount {
			return
		}
		if model, err := state.buildModel(); err == nil {
			for position, step := range state.PositionSteps {
				require.EqualValues(t, step, model.positions.get(position).step())
			}
		}
	})
}

func FuzzUnmarshalHistogram(f *testing.F) {
	var recorded Histogram
	recorded.record(time.Millisecond)
	seed, err := json.Marshal(&recorded)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`"HISTFAAAAAA="`))
	f.Add([]byte(`"AAAA"`))
	f.Fuzz(func(t *testing.T, content []byte) {
		var decoded, merged Histogram
		if json.Unmarshal(content, &decoded) == nil {
			merged.Merge(decoded)
			require.LessOrEqual(t, merged.PercentileMilliseconds(50), merged.PercentileMilliseconds(100))
		}
	})
}
