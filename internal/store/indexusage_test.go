package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestLeaderWithoutAMeasurementAdmitsLittle(t *testing.T) {
	account := indexAccount{limitBytes: 800}
	account.recordReport(new(nodepb.IndexUsage))
	require.EqualValues(t, 700, account.estimateCapacity().UsedBytes)

	account.recordReport(&nodepb.IndexUsage{ByteCount: 790})
	account.recordReport(new(nodepb.IndexUsage))
	require.EqualValues(t, 790, account.estimateCapacity().UsedBytes)
}
