package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Stores 0 and 2 charge, and hear of each other only through store 1.
func TestConcurrentChargesOfTwoStoresAddUp(t *testing.T) {
	var tables [3]debtTable
	allowedCount := 0
	for now := time.Duration(0); now < 2*time.Minute; now += minDebtReportInterval {
		var reports [3]debtSelection
		for index := range tables {
			if index != 1 {
				isAllowed, err := tables[index].chargeCount(now, "client:a", 600, 1)
				if require.NoError(t, err); isAllowed {
					allowedCount++
				}
			}
			if reports[index] = tables[index].listDebts(now + debtReportTimeout); now%debtReportTimeout != 0 {
				reports[index] = tables[index].takeUnreportedDebts(now)
			}
		}
		for _, link := range [][2]int{{0, 1}, {2, 1}, {1, 0}, {1, 2}} {
			tables[link[1]].raiseDebts(now, reports[link[0]].seconds, reports[link[0]].charges)
		}
	}
	require.InDelta(t, 3*600, allowedCount, 12)
}

func TestGainedShardBringsOnlyItsFractionOfAByteDebt(t *testing.T) {
	var debts rateDebts
	debts.peerBytes.raiseDebts(0, map[string]float64{"token:a": 80}, nil)
	debts.adoptByteDebts(0, 0.125)
	require.EqualValues(t, 10, debts.bytes.getSeconds(0, "token:a"))
}

func TestDelayedEchoOfADebtAddsNothing(t *testing.T) {
	var table debtTable
	_, err := table.chargeCount(0, "principal", 60, 30)
	require.NoError(t, err)
	echo := table.listDebts(0)
	table.raiseDebts(time.Second, echo.seconds, echo.charges)
	require.InDelta(t, 29, table.getSeconds(time.Second, "principal"), 0.001)
}
