package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Stores 0 and 2 charge, and hear of each other only through store 1.
func TestConcurrentChargesOfTwoStoresAddUp(t *testing.T) {
	var tables [3]debtTable
	allowedCount := 0
	for now := time.Duration(0); now < 2*time.Minute; now += MinReportInterval {
		var reports [3]debtSelection
		for index := range tables {
			if index != 1 {
				isAllowed, err := tables[index].chargeCount(now, "client:a", 600, 1)
				if require.NoError(t, err); isAllowed {
					allowedCount++
				}
			}
			if reports[index] = tables[index].listDebts(now + ReportTimeout); now%ReportTimeout != 0 {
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
	var first, second byteDebts
	sendReport := func(from, to *byteDebts) {
		report := from.buildReport(from.listDebts(0))
		to.mergeReport(0, report.seconds, report.charges)
	}
	first.startLeading(0, 0)
	first.startLeading(0, 1)
	for shard, seconds := range []float64{10, 70} {
		first.addDebt(0, "token:a", uint32(shard), seconds)
	}
	sendReport(&first, &second)
	first.startLeading(0, 3)
	first.stopLeading(0, 0)
	second.startLeading(0, 0)
	second.startLeading(0, 2)
	for range 2 {
		require.InDelta(t, 10, second.getSeconds(0, "token:a"), 0.001)
		sendReport(&first, &second)
		sendReport(&second, &first)
		require.InDelta(t, 70, first.getSeconds(0, "token:a"), 0.001)
	}
}

func TestDelayedEchoOfADebtAddsNothing(t *testing.T) {
	var table debtTable
	_, err := table.chargeCount(0, "principal", 60, 30)
	require.NoError(t, err)
	echo := table.listDebts(0)
	table.raiseDebts(time.Second, echo.seconds, echo.charges)
	require.InDelta(t, 29, table.getSeconds(time.Second, "principal"), 0.001)
}

func TestEvenByteDebtStaysTheSameAfterAFailover(t *testing.T) {
	var stores [2]byteDebts
	for index := range stores {
		stores[index].startLeading(0, uint32(index))
		stores[index].addDebt(0, "token:a", uint32(index), 50)
	}
	report := stores[0].buildReport(stores[0].listDebts(0))
	stores[1].mergeReport(0, report.seconds, report.charges)
	stores[1].startLeading(0, 0)
	require.InDelta(t, 50, stores[1].getSeconds(0, "token:a"), 0.001)
}

func TestRevocationBucketRefillsAndIsEvictedOnlyWhenFull(t *testing.T) {
	var limiter debtTable
	charge := func(now time.Duration, count uint32) bool {
		limiter.removeEndedDebts(now)
		isAllowed, err := limiter.chargeCount(now, "client:a", 60, count)
		require.NoError(t, err)
		return isAllowed
	}
	require.True(t, charge(0, 60))
	require.False(t, charge(10*time.Second, 11))
	require.True(t, charge(10*time.Second, 10))
	limiter.removeEndedDebts(70 * time.Second)
	require.Empty(t, limiter.debts)
}
