package write

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// refusingStore fails each write with the result of refuse.
type refusingStore struct {
	routing.LocalStore
	refuse func(*nodepb.WriteRequest) error
}

func (refusingStore) ID() uint64 { return 1 }

func (s refusingStore) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	done(nil, s.refuse(request))
}

// deleteAccount returns the error reason of a write.
func deleteAccount(t *testing.T, writer *testWriter, arrival writeArrival) tessalyv1.ErrorReason {
	_, err := writer.buildRequest(&nodepb.Principal{Operator: true}, arrival).WriteOne(t.Context(),
		&tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "payments"}}})
	return apierror.ReasonOf(err)
}

// emptyState is that of a gateway without an index.
type emptyState struct{ State }

func (emptyState) MeasureIndexUsage(uint32) *nodepb.IndexUsage { return nil }

func (emptyState) ProveAliases(context.Context, []token.Digest) ([]index.Alias, error) {
	return nil, nil
}

func (emptyState) FindDigests(context.Context, []token.Digest) ([]token.ID, error) {
	return nil, routing.ErrNotFresh
}

// fixedCaller is a credential that stays valid.
type fixedCaller struct{ principal *nodepb.Principal }

func (c fixedCaller) Authenticate(context.Context) (*nodepb.Principal, error) {
	return c.principal, nil
}

func (c fixedCaller) TryAuthenticate(context.Context) *nodepb.Principal { return c.principal }

// testWriter has one shard.
type testWriter struct {
	*Writer
	route atomic.Pointer[routing.Route]
}

// buildRefusingWriter returns a writer whose shard's leader fails each write with the result of refuse. With nil it has no leader.
func buildRefusingWriter(refuse func(*nodepb.WriteRequest) error) *testWriter {
	built, clocks, controller := new(testWriter), new(clock.Clock), admit.NewController()
	controller.RefusedRequests = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refused"}, []string{"class"})
	built.Writer = NewWriter(Options{
		Clock: clocks, MajorityTime: clock.NewMajority(clocks), Topology: topology.NewCache(), Admission: controller, State: emptyState{},
		Leaders:       &routing.Router{FindLeader: func(uint32) (*routing.Route, <-chan struct{}, bool) { return built.route.Load(), nil, false }},
		RecordDenials: func(string, int, string) {},
	})
	if built.Start(1); refuse != nil {
		built.setLeader(refusingStore{refuse: refuse})
	}
	return built
}

func (w *testWriter) setLeader(store routing.LocalStore) {
	w.route.Store(routing.NewRoute(routing.NewEndpoint(routing.EndpointOptions{StoreID: store.ID(), LocalStore: store}), 1))
}

func (w *testWriter) advanceTerm() {
	previous := w.route.Load()
	w.route.Store(routing.NewRoute(previous.Endpoint, previous.Term+1))
	previous.Abandon()
}

func (w *testWriter) buildRequest(principal *nodepb.Principal, arrival writeArrival) *Request {
	return &Request{writer: w.Writer, caller: fixedCaller{principal}, arrival: arrival,
		authorization: authorization{principal: principal, startTime: arrival.latestClockTime, monotonicStartTime: arrival.monotonicTime}}
}
