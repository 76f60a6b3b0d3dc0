package agent

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/adapter"
)

const refusalLogInterval = time.Minute

// checkService forwards checks. The client reads the send time after a check has arrived, so a caller's own is not needed.
type checkService struct {
	tessalyv1.UnimplementedCheckServiceServer
	client *client.Client
	logger *slog.Logger
	// refusalLog limits the log lines about the agent's own credential.
	refusalLog rate.Sometimes
}

func (s *checkService) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	requirement := registry.Requirement{Scope: request.GetScope(), Audience: request.GetAudience()}
	return s.forwardCheck(ctx, request.GetToken(), requirement, new(tessalyv1.CheckResponse))
}

// forwardCheck retains no argument, and returns storage.
func (s *checkService) forwardCheck(ctx context.Context, tokenString string, requirement registry.Requirement,
	storage *tessalyv1.CheckResponse,
) (*tessalyv1.CheckResponse, error) {
	if err := requirement.Validate(); err != nil {
		return nil, err
	}
	// A hedged copy of the check can outlive the call.
	result, err := s.client.Check(ctx, strings.Clone(tokenString))
	return s.convertResult(&result, err, requirement, storage)
}

func (s *checkService) convertResult(result *client.CheckResult, err error, requirement registry.Requirement, storage *tessalyv1.CheckResponse,
) (*tessalyv1.CheckResponse, error) {
	switch reason := client.ReasonOf(err); {
	case reason == client.ReasonUnauthenticated || reason == client.ReasonPermissionDenied:
		// That says nothing about the caller's token, and 401 or 403 would.
		s.refusalLog.Do(func() {
			s.logger.Error("the gateways refuse the agent's credential, so no token can be checked", "error", err)
		})
		return nil, apierror.New(client.ReasonUnavailable, "the gateways refuse the agent's credential: %v", err)
	case err != nil:
		return nil, apierror.New(reason, "%w", err)
	case result.Valid:
		*storage = tessalyv1.CheckResponse{
			Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: result.Account, AccountUid: result.AccountUID,
			Scopes: result.Scopes, Audiences: result.Audiences, ExpireTimeUnixSeconds: result.ExpireTime.Unix(), TokenId: result.TokenID,
		}
	default:
		*storage = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: result.Reason}
	}
	requirement.Apply(storage)
	return storage, nil
}

// probe checks an expired token, which takes an accepted credential and a fresh gateway. A quarantine does not affect it.
func (s *checkService) probe(ctx context.Context) error {
	secret, _ := token.Generate(0, token.ExpiryAt(time.Unix(1, 0)))
	_, err := s.client.Check(ctx, secret)
	return err
}

// httpChecker implements adapter.ConnectionChecker. The agent's credential replaces the caller's.
type httpChecker struct{ *checkService }

func (c httpChecker) Check(ctx context.Context, _, _ []string, tokenString string, _ int64, requirement registry.Requirement,
	storage *tessalyv1.CheckResponse,
) (*tessalyv1.CheckResponse, error) {
	return c.forwardCheck(ctx, tokenString, requirement, storage)
}

func (c httpChecker) StartCheck(_ context.Context, _, _ []string, tokenString string, _ int64, requirement registry.Requirement,
	storage *tessalyv1.CheckResponse, responder adapter.CheckResponder,
) {
	if err := requirement.Validate(); err != nil {
		responder.Respond(nil, err)
		return
	}
	c.client.CheckAsync(strings.Clone(tokenString), client.CheckHandlerFunc(func(result client.CheckResult, err error) {
		checked, err := c.convertResult(&result, err, requirement, storage)
		responder.Post(func() { responder.Respond(checked, err) })
	}))
}
