package linkproxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveVariable makes the test binary a proxy process, so that its CPU time is measured alone.
const serveVariable = "LINKPROXY_TEST_SERVE"

func TestMain(m *testing.M) {
	if os.Getenv(serveVariable) != "" {
		fmt.Fprintln(os.Stderr, Serve(context.Background(), os.Stdin, os.Stdout))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// BenchmarkDelay measures the one-way latency of small messages over a link with a delay of 1 ms,
// and the proxy's CPU use, while a second connection carries bulk data.
func BenchmarkDelay(b *testing.B) {
	for _, load := range []struct{ messagesPerSecond, megabytesPerSecond int }{{500, 0}, {20_000, 0}, {2_000, 200}, {2_000, 800}} {
		b.Run(fmt.Sprintf("messages=%d/bulk_mb=%d", load.messagesPerSecond, load.megabytesPerSecond), func(b *testing.B) {
			listener := listenLoopback(b)
			process, address := startProxyProcess(b, listener.Addr().String())
			ctx, cancel := context.WithCancel(b.Context())
			var senders sync.WaitGroup
			origin := time.Now()
			if load.megabytesPerSecond > 0 {
				const messageBytes = 50_000
				source, destination := dialAddress(b, address), acceptConnection(b, listener)
				senders.Go(func() { sendPaced(ctx, source, origin, messageBytes, load.megabytesPerSecond*1e6/messageBytes) })
				go func() {
					_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{destination}, make([]byte, 1<<20))
				}()
			}
			source, destination := dialAddress(b, address), acceptConnection(b, listener)
			message := make([]byte, 64)
			senders.Go(func() { sendPaced(ctx, source, origin, len(message), load.messagesPerSecond) })

			var latencies []time.Duration
			for b.Loop() {
				_, err := io.ReadFull(destination, message)
				require.NoError(b, err)
				latencies = append(latencies, time.Since(origin)-time.Duration(binary.LittleEndian.Uint64(message)))
			}
			cancel()
			senders.Wait()
			require.NoError(b, process.Process.Kill())
			require.Error(b, process.Wait())
			cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
			b.ReportMetric(cpuTime.Seconds()/time.Since(origin).Seconds(), "proxy-cores")
			slices.Sort(latencies)
			for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p999-µs": 0.999} {
				b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), unit)
			}
		})
	}
}

func startProxyProcess(b *testing.B, destinationAddress string) (process *exec.Cmd, address string) {
	routes, err := json.Marshal([]Route{{Direction: forward, DestinationAddress: destinationAddress}})
	require.NoError(b, err)
	process = exec.CommandContext(b.Context(), os.Args[0])
	process.Env, process.Stdin = append(os.Environ(), serveVariable+"=1"), bytes.NewReader(routes)
	output, err := process.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, process.Start())
	var addresses Addresses
	require.NoError(b, json.NewDecoder(output).Decode(&addresses))
	require.NoError(b, SendSettings(addresses.ControlAddress, []Setting{{forward, Condition{Delay: time.Millisecond}}}))
	return process, addresses.ListenAddresses[0]
}

// sendPaced writes messages at a fixed rate. Each starts with its send time relative to origin.
func sendPaced(ctx context.Context, connection net.Conn, origin time.Time, messageBytes, messagesPerSecond int) {
	timer, err := newPreciseTimer()
	if err != nil {
		return
	}
	defer timer.close()
	message := make([]byte, messageBytes)
	for dueTime := time.Now(); ctx.Err() == nil && err == nil; dueTime = dueTime.Add(time.Second / time.Duration(messagesPerSecond)) {
		if err = timer.sleepUntil(dueTime); err == nil {
			binary.LittleEndian.PutUint64(message, uint64(time.Since(origin)))
			_, err = connection.Write(message)
		}
	}
}
