package parallel

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countTo yields the numbers below count, and then finalErr if that is set.
func countTo(count int, finalErr error) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		for number := range count {
			if !yield(number, nil) {
				return
			}
		}
		if finalErr != nil {
			yield(0, finalErr)
		}
	}
}

func TestReadAheadKeepsTheOrderAndItsWindow(t *testing.T) {
	for expectedCount, window := range map[int64]Window[int]{
		1: {MaxCount: 1},
		8: {MaxCount: 8},
		3: {MaxCount: 8, MaxBytes: 1000, GetSize: func(int) int64 { return 300 }},
		5: {MaxCount: 5, MaxBytes: 1000, GetSize: func(int) int64 { return 1 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			errInput, errLoad := errors.New("input failed"), errors.New("load failed")
			var startedCount atomic.Int64
			var outputs []int
			var errs []error
			for output, err := range ReadAhead(t.Context(), countTo(20, errInput), window, func(_ context.Context, input int) (int, error) {
				startedCount.Add(1)
				if time.Sleep(time.Duration(20-input) * time.Second); input == 7 {
					return input, errLoad
				}
				return input, nil
			}) {
				synctest.Wait()
				require.Equal(t, min(int64(len(outputs))+expectedCount, 20), startedCount.Load())
				outputs, errs = append(outputs, output), append(errs, err)
			}
			for index := range 20 {
				require.Equal(t, index, outputs[index])
			}
			require.Len(t, errs, 21)
			require.Equal(t, []error{errLoad, errInput}, []error{errs[7], errs[20]})
		})
	}
}

func TestStoppedReadAheadCancelsItsLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int64
		for _, err := range ReadAhead(t.Context(), countTo(20, nil), Window[int]{MaxCount: 4}, func(ctx context.Context, input int) (int, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			if input > 0 {
				<-ctx.Done()
			}
			return input, nil
		}) {
			require.NoError(t, err)
			synctest.Wait()
			break
		}
		require.Zero(t, runningCount.Load())
	})
}
