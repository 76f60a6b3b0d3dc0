package tests

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

func TestDenialOfOneStoreHoldsAtEveryMember(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	_, edge := c.startRestrictedGateway("edge-1", c.issueGatewayCertificate("edge-1"))
	edgeAddress := c.waitForGateway("edge-1", func(grpcAddress string) bool { return grpcAddress != "" })
	stolenFiles := c.issueClientCertificate("stolen", "tessaly:read")
	pair, err := tls.LoadX509KeyPair(stolenFiles.CertificateFile, stolenFiles.KeyFile)
	require.NoError(t, err)
	stolen := c.openClient(func(options *client.Options) {
		options.Endpoints = []client.Endpoint{{Address: edgeAddress}}
		options.TLS.Certificates, options.TLS.GetClientCertificate = []tls.Certificate{pair}, nil
	})
	waitForRead := func(reader *client.Client, expectedReason tessalyv1.ErrorReason) {
		c.waitUntil(func() error {
			_, err := reader.GetAccount(c.ctx, ledgerAccount)
			return expectTrue(client.ReasonOf(err) == expectedReason, "error=%v, expected reason=%s", err, expectedReason)
		})
	}
	waitForRead(stolen, client.ReasonOf(nil))

	// The gateway has no deny list, and the other stores have not received the new one.
	c.installNodeFile("a1", "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
	waitForRead(stolen, client.ReasonUnauthenticated)
	waitForRead(edge, client.ReasonOf(nil))
	c.waitForHandshakes(stolenFiles, false)
	c.waitForProblem("b1", "lacks 1 entries of other nodes, such as "+pki.FormatSerial(pair.Leaf))

	c.installNodeFile("a1", "deny-list.txt")
	waitForRead(stolen, client.ReasonOf(nil))
	c.waitForHandshakes(stolenFiles, true)
}

func TestRemovedNodeLosesItsAccessUntilItIsAddedAgain(t *testing.T) {
	const name = "gateway-a1"
	c := startCluster(t, devcluster.Options{ShardCount: 1, GatewaysPerZone: 1})
	secret, removed := c.createAccountWithToken(ledgerAccount).Token, c.openGatewayClient(name)
	countSuccesses := func() (successCount int) {
		for _, call := range []func(context.Context) error{
			func(ctx context.Context) error { _, err := removed.Check(ctx, secret); return err },
			func(ctx context.Context) error { _, err := removed.GetAccount(ctx, ledgerAccount); return err },
			func(ctx context.Context) error {
				_, err := removed.Write(ctx, client.IssueToken{Account: ledgerAccount})
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			if call(ctx) == nil {
				successCount++
			}
			cancel()
		}
		return successCount
	}
	waitForSuccesses := func(expected int) {
		c.waitUntil(func() error {
			actual := countSuccesses()
			return expectTrue(actual == expected, "success_count=%d, expected %d", actual, expected)
		})
	}
	waitForSuccesses(3)

	c.runClusterCommand(exitSuccess, "remove-node", name)
	c.waitForProblem(name, "the node is not a member")
	waitForSuccesses(0)
	require.NoError(t, c.StopNodes(name))
	require.NoError(t, c.WipeData(name))
	c.startNodes(name)
	c.waitForProblem(name, "the node is not a member")
	require.Zero(t, countSuccesses())

	c.runClusterCommand(exitSuccess, "add-node", name, "--address", c.getNode(name).NodeAddress)
	waitForSuccesses(3)
}
