package loadgen

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// stormDialTimeout bounds a caller's handshake and first check. It makes no second attempt.
const stormDialTimeout = 10 * time.Second

// Storm describes callers that connect at nearly the same time. Each makes a full TLS handshake and one check.
type Storm struct {
	// Gateways receive equal shares of the callers.
	Gateways []UnaryOptions
	// IsHTTP selects GET /v1/auth instead of the fleet's two kinds of gRPC calls.
	IsHTTP      bool
	CallerCount int
	// Period is the time over which the callers' starts are spread evenly.
	Period time.Duration
}

// StormResult describes the callers of a Storm.
type StormResult struct {
	// Latency lasts from a caller's scheduled start to its first answer or its failure.
	Latency         Histogram
	FailedCount     int
	FailureExamples []string
}

// Run returns when every caller has an answer or has failed. The connections stay open until closeConnections.
func (s Storm) Run(ctx context.Context) (result *StormResult, closeConnections func()) {
	result = new(StormResult)
	var mutex sync.Mutex
	var sockets []net.Conn
	var callers sync.WaitGroup
	startTime := time.Now()
	for index := range s.CallerCount {
		scheduled := startTime.Add(s.Period * time.Duration(index) / time.Duration(s.CallerCount))
		if SleepUntil(ctx, scheduled) != nil {
			break
		}
		callers.Go(func() {
			socket, err := s.connectCaller(ctx, index)
			mutex.Lock()
			defer mutex.Unlock()
			if result.Latency.record(time.Since(scheduled)); err == nil {
				sockets = append(sockets, socket)
			} else {
				result.FailedCount++
				result.FailureExamples = AppendExamples(result.FailureExamples, "connect: "+err.Error())
			}
		})
	}
	callers.Wait()
	return result, func() {
		for _, socket := range sockets {
			_ = socket.Close() // The server may have closed it first.
		}
	}
}

func (s Storm) connectCaller(ctx context.Context, index int) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, stormDialTimeout)
	defer cancel()
	options := &s.Gateways[index%len(s.Gateways)]
	if !s.IsHTTP {
		socket, _, err := dialFleet(ctx, options, newGRPCHeaders(*options), index/len(s.Gateways))
		return socket, err
	}
	socket, session, err := dialHTTP(ctx, options)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	request, err := session.AppendRequests(nil, []*Check{{}})
	if err == nil {
		_, err = socket.Write(request)
	}
	if err == nil {
		_, answer, readErr := session.ReadAnswer()
		err = errors.Join(readErr, answer.Err)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}
