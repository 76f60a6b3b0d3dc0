package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/callstream"
)

// writeInterval is the shortest average time between two messages of a write stream. Writes that are less
// frequent are sent at once, and so are revocations.
const writeInterval = time.Millisecond

// maxSendWait is how long a write waits for a gateway that is still reading earlier ones. Such a gateway is
// overloaded, but refuses nothing, because the excess never reaches it.
const maxSendWait = 500 * time.Millisecond

// writeStream carries the single writes of one connection.
type writeStream struct {
	*callstream.Client[*tessalyv1.WriteReply]
	// adminToken authenticates every write of the stream. It is nil if a certificate does.
	adminToken *string
}

// newWriteStream takes a sendTimeout of zero for writes that wait until their deadline.
func (c *Client) newWriteStream(connection *grpc.ClientConn, sendTimeout time.Duration) *writeStream {
	adminToken := getPinnedToken(c.pinAdminToken(context.Background()))
	calls := callstream.NewClient(writeInterval, buildStreamOpener(connection, adminToken))
	calls.MaxSendWait = sendTimeout
	return &writeStream{adminToken: adminToken, Client: calls}
}

func buildStreamOpener(connection *grpc.ClientConn, adminToken *string) func(context.Context) (callstream.Stream[*tessalyv1.WriteReply], error) {
	return func(ctx context.Context) (opened callstream.Stream[*tessalyv1.WriteReply], err error) {
		stream, err := tessalyv1.NewRegistryServiceClient(connection).WriteStream(context.WithValue(ctx, pinnedTokenKey{}, adminToken))
		if err != nil {
			return opened, err
		}
		opened.Send, opened.ReceiveAll = stream.SendMsg, func(deliver func([]*tessalyv1.WriteReply)) error {
			for {
				message, err := stream.Recv()
				if err != nil {
					return err
				}
				deliver(message.GetReplies())
			}
		}
		return opened, nil
	}
}

// sendOperation makes one attempt of a write.
func sendOperation(ctx context.Context, connection *attempt, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	g := connection.gateway
	stream := g.writeStreams[connection.ClientConn]
	// A large write would delay the others. One that began before the token was replaced must keep its principal.
	if operation.SizeVT() > callstream.MaxItemBytes || getPinnedToken(ctx) != stream.adminToken {
		return sendUnaryOperation(g.client.attachAttemptTime(ctx), tessalyv1.NewRegistryServiceClient(connection), operation)
	}
	reply, mayHaveArrived, err := stream.Call(ctx, nil, func(callID uint64) callstream.Item {
		return callstream.MarkUrgent(registry.IsRevocation(operation), &tessalyv1.WriteCall{
			CallId: callID, Operation: operation, TimeoutMillis: computeTimeoutMillis(ctx),
			SendTimeUnixNanos: g.client.readSendTime(), AttemptTimeUnixNanos: g.client.readAttemptTime(),
		})
	})
	connection.isSentOnStream = mayHaveArrived
	switch result := reply.GetResult(); {
	case errors.Is(err, callstream.ErrBacklog):
		return nil, newError(ReasonOverloaded, "not sent within %s, because the gateway is still reading earlier writes", maxSendWait)
	case err != nil:
		return nil, err
	case result == nil:
		return nil, newError(ReasonUnavailable, "reply to call_id=%d has no result", reply.GetCallId())
	case result.Error.GetReason() == ReasonUnauthenticated:
		// As a status, it shows convertError whether only this gateway may have rejected the certificate.
		return nil, apierror.FromProto(result.Error)
	case result.Error != nil:
		return nil, convertResultError(result.Error)
	default:
		return result, nil
	}
}

// computeTimeoutMillis returns the time until the deadline that every attempt has, rounded up.
func computeTimeoutMillis(ctx context.Context) uint32 {
	deadline, _ := ctx.Deadline()
	return uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
}

// sendUnaryOperation calls the RPC that corresponds to operation.
func sendUnaryOperation(ctx context.Context, service tessalyv1.RegistryServiceClient, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	switch kind := operation.Kind.(type) {
	case *tessalyv1.Operation_CreateAccount:
		return service.CreateAccount(ctx, kind.CreateAccount)
	case *tessalyv1.Operation_UpdateAccount:
		return service.UpdateAccount(ctx, kind.UpdateAccount)
	case *tessalyv1.Operation_DeleteAccount:
		return service.DeleteAccount(ctx, kind.DeleteAccount)
	case *tessalyv1.Operation_RevokeAccount:
		return service.RevokeAccount(ctx, kind.RevokeAccount)
	case *tessalyv1.Operation_IssueToken:
		return service.IssueToken(ctx, kind.IssueToken)
	case *tessalyv1.Operation_RotateToken:
		return service.RotateToken(ctx, kind.RotateToken)
	case *tessalyv1.Operation_UpdateToken:
		return service.UpdateToken(ctx, kind.UpdateToken)
	case *tessalyv1.Operation_DeleteToken:
		return service.DeleteToken(ctx, kind.DeleteToken)
	case *tessalyv1.Operation_RevokeToken:
		return service.RevokeToken(ctx, kind.RevokeToken)
	case *tessalyv1.Operation_RevokeAccountTokens:
		return service.RevokeAccountTokens(ctx, kind.RevokeAccountTokens)
	case *tessalyv1.Operation_RevokePrefix:
		return service.RevokePrefix(ctx, kind.RevokePrefix)
	default:
		return nil, newError(ReasonInvalidArgument, "operation kind=%T has no RPC", kind)
	}
}

func convertResultError(failure *tessalyv1.Error) *Error {
	return &Error{Reason: cmp.Or(failure.Reason, ReasonUnavailable), Message: failure.Message, isShardOverloaded: failure.Shard != nil}
}
