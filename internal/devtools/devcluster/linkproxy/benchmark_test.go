package linkproxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// BenchmarkDelay measures the one-way latency of small messages between three nodes over 30
// connections with a delay of 1 ms, and the proxy's CPU use. One more connection carries bulk data.
// One iteration is a millisecond of traffic.
func BenchmarkDelay(b *testing.B) {
	for _, load := range []struct{ messagesPerSecond, megabytesPerSecond int }{{0, 0}, {600, 0}, {60_000, 0}, {6_000, 200}, {6_000, 800}} {
		b.Run(fmt.Sprintf("messages=%d/bulk_mb=%d", load.messagesPerSecond, load.megabytesPerSecond), func(b *testing.B) {
			listener := listenLoopback(b)
			process, addresses := startProxyProcess(b, listener.Addr().String())
			ctx, cancel := context.WithCancel(b.Context())
			var workers sync.WaitGroup
			if load.megabytesPerSecond > 0 {
				const messageBytes = 50_000
				source, destination := convertToBlocking(b, dialAddress(b, addresses[0])), convertToBlocking(b, acceptConnection(b, listener))
				workers.Go(func() { sendPaced(ctx, []io.Writer{source}, messageBytes, load.megabytesPerSecond*1e6/messageBytes) })
				workers.Go(func() { receiveLatencies(destination, messageBytes) })
			}
			const connectionsPerRoute, messageBytes = 5, 64
			latencies := make([][]time.Duration, len(addresses)*connectionsPerRoute)
			for routeIndex, address := range addresses {
				sources := make([]io.Writer, connectionsPerRoute)
				for index := range sources {
					sources[index] = dialAddress(b, address)
					destination := acceptConnection(b, listener)
					workers.Go(func() { latencies[routeIndex*connectionsPerRoute+index] = receiveLatencies(destination, messageBytes) })
				}
				if load.messagesPerSecond > 0 {
					workers.Go(func() { sendPaced(ctx, sources, messageBytes, load.messagesPerSecond/len(addresses)) })
				}
			}
			for b.Loop() {
				time.Sleep(time.Millisecond)
			}
			cancel()
			require.NoError(b, process.Process.Kill())
			require.Error(b, process.Wait())
			workers.Wait()
			cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
			b.ReportMetric(cpuTime.Seconds()/b.Elapsed().Seconds(), "proxy-cores")
			reportLatencies(b, slices.Concat(latencies...))
		})
	}
}

// convertToBlocking takes connection out of the Go poller. A goroutine that the poller wakes and that
// then stays busy leaves the other connections unpolled for up to 10 ms.
func convertToBlocking(b *testing.B, connection net.Conn) *os.File {
	socket, err := duplicateDescriptor(connection.(*net.TCPConn))
	require.NoError(b, err)
	require.NoError(b, errors.Join(connection.Close(), unix.SetNonblock(socket, false)))
	file := os.NewFile(uintptr(socket), "socket")
	b.Cleanup(func() { _ = file.Close() })
	return file
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "messages/s")
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"min-µs": 0, "p50-µs": 0.5, "p90-µs": 0.9, "p99-µs": 0.99} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), unit)
	}
}

// startProxyProcess returns the address of a route for each ordered pair of three nodes.
func startProxyProcess(b *testing.B, destinationAddress string) (process *exec.Cmd, listenAddresses []string) {
	var routes []Route
	var settings []Setting
	for _, direction := range []Direction{{"a", "b"}, {"a", "c"}, {"b", "a"}, {"b", "c"}, {"c", "a"}, {"c", "b"}} {
		routes = append(routes, Route{direction, destinationAddress})
		settings = append(settings, Setting{direction, Condition{Delay: time.Millisecond}})
	}
	input, err := json.Marshal(routes)
	require.NoError(b, err)
	process = exec.CommandContext(b.Context(), os.Args[0])
	process.Env, process.Stdin = append(os.Environ(), serveVariable+"=1"), bytes.NewReader(input)
	output, err := process.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, process.Start())
	var addresses Addresses
	require.NoError(b, json.NewDecoder(output).Decode(&addresses))
	require.NoError(b, SendSettings(addresses.ControlAddress, settings))
	return process, addresses.ListenAddresses
}

// sendPaced writes messages at a fixed rate to each of connections in turn, until ctx is canceled or
// a write fails. Each message starts with its send time.
func sendPaced(ctx context.Context, connections []io.Writer, messageBytes, messagesPerSecond int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	minimizeTimerSlack()
	message := make([]byte, messageBytes)
	for index, startTime := 0, readClock(); ctx.Err() == nil; index++ {
		dueTime := startTime + time.Duration(index)*time.Second/time.Duration(messagesPerSecond)
		for readClock() < dueTime {
			_ = waitForEvents(nil, dueTime) // An interrupted wait is repeated.
		}
		binary.LittleEndian.PutUint64(message, uint64(readClock()))
		if _, err := connections[index%len(connections)].Write(message); err != nil {
			return
		}
	}
}

// receiveLatencies returns the latency of each message of sendPaced, once connection has ended.
func receiveLatencies(connection io.Reader, messageBytes int) (latencies []time.Duration) {
	message := make([]byte, messageBytes)
	for {
		if _, err := io.ReadFull(connection, message); err != nil {
			return latencies
		}
		latencies = append(latencies, readClock()-time.Duration(binary.LittleEndian.Uint64(message)))
	}
}
