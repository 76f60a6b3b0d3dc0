package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
)

func TestHedgeLeavesASilentZone(t *testing.T) {
	cluster := startMockCluster(t, append(slices.Repeat([]string{"a"}, 8), "b")...)
	for _, g := range cluster.gateways[:8] {
		g.setMode(modeSilent)
	}
	// Doubling from this delay, the timeout allows four hedges.
	c := cluster.openClient(t, func(options *client.Options) { options.HedgeDelay = testTimeout / 30 })
	require.Equal(t, "b", checkZone(t, c))
}

func TestCertificateIsRejectedOnlyByMostGateways(t *testing.T) {
	cluster := startMockCluster(t, "a", "b", "c")
	cluster.setReplies(&tessalyv1.Account{})
	for index, expected := range []client.ErrorReason{0, client.ReasonUnauthenticated} {
		for _, g := range cluster.gateways[:1+2*index] {
			g.rejectsCertificates.Store(true)
		}
		_, err := cluster.openClient(t).Check(t.Context(), "valid")
		require.Equal(t, expected, client.ReasonOf(err))
		_, err = cluster.openClient(t).GetAccount(t.Context(), "account")
		require.Equal(t, expected, client.ReasonOf(err))
	}
}

func TestRejectionOfACertificateOnAnOpenConnectionIsNotFinal(t *testing.T) {
	rejection := apierror.New(client.ReasonUnauthenticated, "client certificate: it has expired")
	cluster := startMockCluster(t, "a", "b", "c")
	cluster.setReplies(rejection, &tessalyv1.Account{}, rejection, &tessalyv1.WriteResult{}, rejection)
	c := cluster.openClient(t)
	_, err := c.GetAccount(t.Context(), "account")
	require.NoError(t, err)
	_, err = c.Write(t.Context(), client.CreateAccount{Name: "account"})
	require.NoError(t, err)
	_, err = c.GetAccount(t.Context(), "account")
	require.Equal(t, client.ReasonUnauthenticated, client.ReasonOf(err), "every gateway rejects it")
}
