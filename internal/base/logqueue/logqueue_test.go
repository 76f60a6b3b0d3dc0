package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// mockDestination returns one value of results for each write.
type mockDestination struct {
	results chan error
	written bytes.Buffer
}

func (d *mockDestination) Write(data []byte) (int, error) {
	if err := <-d.results; err != nil {
		return 0, err
	}
	return d.written.Write(data)
}

func TestStalledDestinationLosesWholeLinesAndGetsTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 10
		destination := &mockDestination{results: make(chan error)}
		writer := &Writer{Destination: destination}
		writer.ReportDropped = func(writeCount int) { fmt.Fprintln(writer, "dropped", writeCount) }
		fmt.Fprintln(writer, "failed")
		writer.Flush(time.Second)
		var expected strings.Builder
		for index := range maxQueuedBytes/lineBytes + excessCount {
			fmt.Fprintf(writer, "%*d\n", lineBytes-1, index)
			if index < maxQueuedBytes/lineBytes {
				fmt.Fprintf(&expected, "%*d\n", lineBytes-1, index)
			}
		}
		destination.results <- io.ErrClosedPipe
		close(destination.results)
		writer.Flush(time.Second)
		fmt.Fprintln(&expected, "dropped", excessCount+1)
		require.Equal(t, expected.String(), destination.written.String())
	})
}
