package workload

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

type (
	registryService = tessalyv1.RegistryServiceClient
	unaryWrite      func(context.Context, registryService) (*tessalyv1.WriteResult, error)
)

func bindRequest[Request any](
	method func(registryService, context.Context, Request, ...grpc.CallOption) (*tessalyv1.WriteResult, error), request Request,
) unaryWrite {
	return func(ctx context.Context, registry registryService) (*tessalyv1.WriteResult, error) {
		return method(registry, ctx, request)
	}
}

// buildOperation returns a write as an element of a batch, and as a call of its own method.
func buildOperation(kind history.Kind, r history.Request) (*tessalyv1.Operation, unaryWrite) {
	operation, document := &tessalyv1.Operation{}, buildDocument(r)
	switch kind {
	case history.CreateAccount:
		request := &tessalyv1.CreateAccountRequest{RequestId: r.ID, Name: r.Account, Scopes: strings.Fields(r.Scope), Document: document}
		operation.Kind = &tessalyv1.Operation_CreateAccount{CreateAccount: request}
		return operation, bindRequest(registryService.CreateAccount, request)
	case history.UpdateAccount:
		request := &tessalyv1.UpdateAccountRequest{RequestId: r.ID, Name: r.Account, ExpectedRevision: r.ExpectedRevision, Disabled: getDisabled(r)}
		if r.Scope != "" {
			request.Scopes = &tessalyv1.ScopeList{Scopes: strings.Fields(r.Scope)}
		}
		if r.Document != "" {
			request.Document = document
		}
		operation.Kind = &tessalyv1.Operation_UpdateAccount{UpdateAccount: request}
		return operation, bindRequest(registryService.UpdateAccount, request)
	case history.DeleteAccount:
		request := &tessalyv1.DeleteAccountRequest{RequestId: r.ID, Name: r.Account, ExpectedRevision: r.ExpectedRevision}
		operation.Kind = &tessalyv1.Operation_DeleteAccount{DeleteAccount: request}
		return operation, bindRequest(registryService.DeleteAccount, request)
	case history.RevokeAccount:
		request := &tessalyv1.RevokeAccountRequest{RequestId: r.ID, Name: r.Account}
		operation.Kind = &tessalyv1.Operation_RevokeAccount{RevokeAccount: request}
		return operation, bindRequest(registryService.RevokeAccount, request)
	case history.IssueToken:
		request := &tessalyv1.IssueTokenRequest{RequestId: r.ID, Account: r.Account, TokenId: r.NewTokenID, Document: document}
		request.Scopes, request.Audiences = strings.Fields(r.Scope), strings.Fields(r.Audience)
		operation.Kind = &tessalyv1.Operation_IssueToken{IssueToken: request}
		return operation, bindRequest(registryService.IssueToken, request)
	case history.RotateToken:
		request := &tessalyv1.RotateTokenRequest{RequestId: r.ID, TokenId: r.TokenID, NewTokenId: r.NewTokenID}
		operation.Kind = &tessalyv1.Operation_RotateToken{RotateToken: request}
		return operation, bindRequest(registryService.RotateToken, request)
	case history.UpdateToken:
		request := &tessalyv1.UpdateTokenRequest{RequestId: r.ID, TokenId: r.TokenID, Document: document}
		operation.Kind = &tessalyv1.Operation_UpdateToken{UpdateToken: request}
		return operation, bindRequest(registryService.UpdateToken, request)
	case history.DeleteToken:
		request := &tessalyv1.DeleteTokenRequest{RequestId: r.ID, TokenId: r.TokenID}
		operation.Kind = &tessalyv1.Operation_DeleteToken{DeleteToken: request}
		return operation, bindRequest(registryService.DeleteToken, request)
	case history.RevokeToken:
		request := &tessalyv1.RevokeTokenRequest{RequestId: r.ID, TokenId: r.TokenID}
		operation.Kind = &tessalyv1.Operation_RevokeToken{RevokeToken: request}
		return operation, bindRequest(registryService.RevokeToken, request)
	case history.RevokeAccountTokens:
		request := &tessalyv1.RevokeAccountTokensRequest{RequestId: r.ID, Account: r.Account}
		operation.Kind = &tessalyv1.Operation_RevokeAccountTokens{RevokeAccountTokens: request}
		return operation, bindRequest(registryService.RevokeAccountTokens, request)
	default:
		request := &tessalyv1.RevokePrefixRequest{RequestId: r.ID, Prefix: r.Prefix}
		operation.Kind = &tessalyv1.Operation_RevokePrefix{RevokePrefix: request}
		return operation, bindRequest(registryService.RevokePrefix, request)
	}
}
