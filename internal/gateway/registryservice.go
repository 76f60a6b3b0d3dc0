package gateway

import (
	"context"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/gateway/write"
)

// registryService adapts the gRPC API to the write path. Its reads are in read.go and list.go.
type registryService struct {
	tessalyv1.UnimplementedRegistryServiceServer
	gateway *Gateway
}

// BeginProtobufBatch is write.Writer.BeginBatch for a gRPC call.
func (g *Gateway) BeginProtobufBatch(ctx context.Context) (context.Context, func(proto.Message, []byte) error) {
	return g.writer.BeginBatch(ctx, write.ProtobufEncoding, g.recognizePrincipal)
}

// BeginJSONBatch is write.Writer.BeginBatch for a call of the JSON API.
func (g *Gateway) BeginJSONBatch(ctx context.Context) (context.Context, func(proto.Message, []byte) error) {
	return g.writer.BeginBatch(ctx, write.JSONEncoding, g.recognizePrincipal)
}

func (s registryService) beginWrite(ctx context.Context) (*write.Request, error) {
	identified, err := s.gateway.identifyGRPCCaller(ctx)
	if err != nil {
		return nil, err
	}
	begun, err := s.gateway.writer.BeginRequest(ctx, identified.bindSendTime(readSendTime(ctx)))
	if err != nil {
		return nil, err
	}
	return begun, s.gateway.admitPrincipal(ctx, begun.GetPrincipal())
}

func (s registryService) WriteStream(stream tessalyv1.RegistryService_WriteStreamServer) error {
	identified, err := s.gateway.identifyGRPCCaller(stream.Context())
	if err != nil {
		return err
	}
	return s.gateway.writer.ServeStream(stream, identified.bindSendTime)
}

func (s registryService) ImportTokens(ctx context.Context, request *tessalyv1.ImportTokensRequest) (*tessalyv1.ImportTokensResponse, error) {
	begun, err := s.beginWrite(ctx)
	if err != nil {
		return nil, err
	}
	return begun.ImportTokens(ctx, request)
}

func (s registryService) BatchWrite(ctx context.Context, request *tessalyv1.BatchWriteRequest) (*tessalyv1.BatchWriteResponse, error) {
	begun, err := s.beginWrite(ctx)
	if err != nil {
		return nil, err
	}
	results, err := begun.WriteBatch(ctx, request)
	return &tessalyv1.BatchWriteResponse{Results: results}, err
}

func (s registryService) runOperation(ctx context.Context, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	begun, err := s.beginWrite(ctx)
	if err != nil {
		return nil, err
	}
	return begun.WriteOne(ctx, operation)
}

func (s registryService) CreateAccount(ctx context.Context, request *tessalyv1.CreateAccountRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}})
}

func (s registryService) UpdateAccount(ctx context.Context, request *tessalyv1.UpdateAccountRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateAccount{UpdateAccount: request}})
}

func (s registryService) DeleteAccount(ctx context.Context, request *tessalyv1.DeleteAccountRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: request}})
}

func (s registryService) RevokeAccount(ctx context.Context, request *tessalyv1.RevokeAccountRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: request}})
}

func (s registryService) IssueToken(ctx context.Context, request *tessalyv1.IssueTokenRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: request}})
}

func (s registryService) RotateToken(ctx context.Context, request *tessalyv1.RotateTokenRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: request}})
}

func (s registryService) UpdateToken(ctx context.Context, request *tessalyv1.UpdateTokenRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateToken{UpdateToken: request}})
}

func (s registryService) DeleteToken(ctx context.Context, request *tessalyv1.DeleteTokenRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteToken{DeleteToken: request}})
}

func (s registryService) RevokeToken(ctx context.Context, request *tessalyv1.RevokeTokenRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: request}})
}

func (s registryService) RevokeAccountTokens(ctx context.Context, request *tessalyv1.RevokeAccountTokensRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccountTokens{RevokeAccountTokens: request}})
}

func (s registryService) RevokePrefix(ctx context.Context, request *tessalyv1.RevokePrefixRequest) (*tessalyv1.WriteResult, error) {
	return s.runOperation(ctx, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: request}})
}
