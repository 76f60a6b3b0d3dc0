package write

import (
	"cmp"
	"context"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// Caller is the credential of a request.
type Caller interface {
	// Authenticate decides from state that has every write which was acknowledged before the call. It is called again for a
	// write that waits or is repeated.
	Authenticate(ctx context.Context) (*nodepb.Principal, error)
	// TryAuthenticate is Authenticate that returns nil instead of waiting or failing.
	TryAuthenticate(ctx context.Context) *nodepb.Principal
}

// Request is a call whose caller has been authenticated. It is used for one write.
type Request struct {
	writer *Writer
	caller Caller
	authorization
	arrival writeArrival
}

// BeginRequest dates a unary call, and then authenticates its caller, which may wait.
func (w *Writer) BeginRequest(ctx context.Context, caller Caller) (*Request, error) {
	arrival, err := w.stampUnaryWrite(ctx)
	if err != nil {
		return nil, err
	}
	begun := &Request{writer: w, caller: caller, arrival: arrival}
	if !begun.tryAuthorize(ctx) {
		begun.principal, err = caller.Authenticate(ctx)
	}
	return begun, err
}

// GetPrincipal returns the result of the authentication.
func (r *Request) GetPrincipal() *nodepb.Principal { return r.principal }

// WriteOne runs one operation and turns its rejection into an error.
func (r *Request) WriteOne(ctx context.Context, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	return selectOnlyResult(r.write(ctx, registry.GetRequestID(operation), []*tessalyv1.Operation{operation}))
}

// WriteBatch returns one result for each operation. An error other than UNAVAILABLE means that nothing has changed.
func (r *Request) WriteBatch(ctx context.Context, batch *tessalyv1.BatchWriteRequest) ([]*tessalyv1.WriteResult, error) {
	if err := registry.ValidateBatch(batch); err != nil {
		return nil, cmp.Or(r.confirmAuthorization(ctx), err)
	}
	return r.write(ctx, batch.GetRequestId(), batch.GetOperations())
}

func (r *Request) write(ctx context.Context, requestID string, operations []*tessalyv1.Operation) (results []*tessalyv1.WriteResult, err error) {
	finished := make(chan struct{})
	started := &writeCall{
		writeSender: writeSender{Request: *r}, ctx: ctx, requestID: requestID, operations: operations, mayWait: true,
		done: func(received []*tessalyv1.WriteResult, failure error) {
			results, err = received, failure
			close(finished)
		},
	}
	started.run()
	<-finished
	started.paceRefusal(ctx, results, err)
	return results, err
}

func selectOnlyResult(results []*tessalyv1.WriteResult, err error) (*tessalyv1.WriteResult, error) {
	if err != nil {
		return nil, err
	}
	if err := apierror.FromProto(results[0].GetError()); err != nil {
		return nil, err
	}
	return results[0], nil
}
