package benchmark

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// FuzzMergeReports requires that a report which is accepted gives figures that can be printed as JSON.
func FuzzMergeReports(f *testing.F) {
	report := &Report{Version: reportVersion, Samples: &Samples{Series: loadgen.Series{{FailedCheckCount: 1}}}}
	report.WorkerIndexes = []int{0}
	seed, err := json.Marshal(report)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"version":1,"worker_indexes":[0],"samples":{"series":[null]}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := new(Report)
		if json.Unmarshal(content, decoded) != nil {
			return
		}
		if merged, err := MergeReports([]*Report{decoded}); err == nil {
			_, err = json.Marshal(merged)
			require.NoError(t, err)
		}
	})
}
