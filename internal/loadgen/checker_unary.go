package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	dialTimeout = 30 * time.Second
	// maxConcurrentDials keeps thousands of handshakes from overflowing the listener's backlog.
	maxConcurrentDials = 32
)

var errNoIdleConnection = fmt.Errorf("not sent: no connection was idle within timeout=%s", RequestTimeout)

// UnaryOptions configures a checker that sends one request per check to one gateway.
type UnaryOptions struct {
	Address string
	TLS     *tls.Config
	// AdminToken authenticates gRPC requests if TLS has no client certificate.
	AdminToken      string
	ConnectionCount int
	// OmitSendTime selects the barrier path.
	OmitSendTime bool
}

// unaryConnection is one connection of a UnaryChecker.
type unaryConnection interface {
	check(token string, deadline time.Time) Answer
	Close() error
}

// UnaryChecker passes each check to the worker that has been idle longest, so that the checks spread
// evenly over all connections. Time in its queue counts as latency.
type UnaryChecker struct {
	queue       chan *Check
	connections []unaryConnection
	workersDone sync.WaitGroup
}

// openUnaryChecker opens every connection before it returns, so that no handshake is measured.
func openUnaryChecker(ctx context.Context, connectionCount, workerCount int, dial func(context.Context) (unaryConnection, error)) (*UnaryChecker, error) {
	checker := &UnaryChecker{queue: make(chan *Check, maxInFlightChecks), connections: make([]unaryConnection, connectionCount)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDials)
	for index := range checker.connections {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			connection, err := dial(ctx)
			if err != nil {
				return fmt.Errorf("open connection %d of %d: %w", index+1, connectionCount, err)
			}
			checker.connections[index] = connection
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, checker.Close())
	}
	for index := range workerCount {
		checker.workersDone.Go(func() { checker.runWorker(checker.connections[index%connectionCount]) })
	}
	return checker, nil
}

// StartCheck implements Checker.
func (c *UnaryChecker) StartCheck(check *Check) {
	select {
	case c.queue <- check:
	default:
		check.Complete(Answer{Err: errTooManyChecks})
	}
}

func (c *UnaryChecker) runWorker(connection unaryConnection) {
	for check := range c.queue {
		if deadline := check.Deadline(); time.Until(deadline) > 0 {
			check.Complete(connection.check(check.Token, deadline))
		} else {
			check.Complete(Answer{Err: errNoIdleConnection})
		}
	}
}

// Close closes the connections. The load must have stopped.
func (c *UnaryChecker) Close() error {
	close(c.queue)
	c.workersDone.Wait()
	var err error
	for _, connection := range c.connections {
		if connection != nil {
			err = errors.Join(err, connection.Close())
		}
	}
	return err
}
