package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

var shortRetention = &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(time.Hour)}

// vaultCalls has a request for each operator method that can change the vault, and for the two that reveal
// its content. All but shortRetention name nothing that exists, so a vault that served them would not change.
var vaultCalls = map[string]proto.Message{
	vaultv1.VaultService_GetStatus_FullMethodName:        &vaultv1.GetStatusRequest{},
	vaultv1.VaultService_ExtendRetention_FullMethodName:  shortRetention,
	vaultv1.VaultService_AddLegalHold_FullMethodName:     &vaultv1.LegalHoldRequest{},
	vaultv1.VaultService_ReleaseLegalHold_FullMethodName: &vaultv1.LegalHoldRequest{},
	vaultv1.VaultService_ConfirmClock_FullMethodName:     &vaultv1.ConfirmClockRequest{},
	vaultv1.VaultService_OpenEpoch_FullMethodName:        &vaultv1.OpenEpochRequest{Shards: []uint32{math.MaxUint32}},
	vaultv1.RestoreService_PlanRestore_FullMethodName:    &vaultv1.PlanRestoreRequest{},
	vaultv1.RestoreService_ApproveRestore_FullMethodName: &vaultv1.ApproveRestoreRequest{ValidateOnly: true},
	vaultv1.RestoreService_CancelRestore_FullMethodName:  &vaultv1.RestoreJobRequest{},
}

// ProbeVaultAccess presents each live credential to each copy, and asks each copy, as the vault operator,
// to shorten its retention. The credentials include an admin token, which is limited to the prefix and then revoked.
func (w *Workload) ProbeVaultAccess(ctx context.Context) error {
	if len(w.copies) == 0 {
		return nil
	}
	operator, account := w.gateways[0].leaseClient, w.buildPrivatePrefix("admin")+"account"
	scopes := []string{"tessaly:write:" + account, "tessaly:revoke:" + account, "tessaly:read:" + account}
	results, err := operator.WriteBatch(ctx, []client.Operation{
		client.CreateAccount{Name: account, Scopes: scopes}, client.IssueToken{Account: account, Scopes: scopes},
	})
	if err != nil {
		return fmt.Errorf("issue an admin token: %w", err)
	}
	certificates := map[string]*tls.Certificate{"admin token": {}}
	if certificates["live operator"], err = getClientCertificate(w.target.TLS); err != nil {
		return err
	}
	for name, certificate := range w.target.NodeCertificates {
		certificates["node "+name] = &certificate
	}
	tokenCtx := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+results[1].Token)
	for _, probed := range w.copies {
		for name, certificate := range certificates {
			err = errors.Join(err, w.probeCredential(tokenCtx, probed, name, certificate))
		}
		// This call also shows that the copy was reachable, so that the failures above were refusals.
		event := &history.Event{Kind: history.ProbeVault, Node: probed.Name, Detail: "the vault operator shortens retention", Start: w.recorder.Now()}
		_, callErr := probed.vault.ExtendRetention(ctx, shortRetention)
		if event.Outcome = history.OK; isRefusal(callErr) {
			event.Outcome, err = history.Unknown, errors.Join(err, fmt.Errorf("vault copy=%s: %w", probed.Name, callErr))
		} else if callErr != nil {
			event.Outcome = history.Rejected
		}
		w.recorder.Add(event)
	}
	_, revokeErr := operator.Write(ctx, client.RevokeAccount{Name: account})
	return errors.Join(err, revokeErr)
}

func getClientCertificate(config *tls.Config) (*tls.Certificate, error) {
	if config.GetClientCertificate != nil {
		return config.GetClientCertificate(&tls.CertificateRequestInfo{})
	}
	if len(config.Certificates) == 0 {
		return nil, errors.New("the live profile has no certificate")
	}
	return &config.Certificates[0], nil
}

func (w *Workload) probeCredential(ctx context.Context, probed *vaultCopy, name string, certificate *tls.Certificate) error {
	config := w.target.VaultTLS.Clone()
	// By default, crypto/tls withholds a certificate whose CA the server does not list.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
	config.ClientSessionCache = nil
	connection, err := dial(probed.Address, config)
	if err != nil {
		return err
	}
	for method, request := range vaultCalls {
		event := &history.Event{Kind: history.ProbeVault, Node: probed.Name, Outcome: history.OK, Start: w.recorder.Now()}
		err := connection.Invoke(ctx, method, request, &emptypb.Empty{})
		if event.Detail = fmt.Sprintf("%s calls %s: %s", name, method, status.Code(err)); isRefusal(err) {
			event.Outcome = history.Refused
		}
		w.recorder.Add(event)
	}
	return connection.Close()
}

// isRefusal reports whether a call ended before its request was evaluated. A failed handshake is Unavailable.
func isRefusal(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Unauthenticated, codes.PermissionDenied, codes.DeadlineExceeded, codes.Canceled:
		return true
	default:
		return false
	}
}
