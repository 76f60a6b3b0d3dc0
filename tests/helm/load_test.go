//go:build integration && linux

package helm

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

// loadAccountCount is enough to reach every shard.
const loadAccountCount = 48

type tokenPair struct{ valid, revoked string }

// steadyLoad issues, revokes and checks tokens. A failed request or a wrong answer fails the test.
type steadyLoad struct {
	cluster    *testCluster
	registry   *client.Client
	checkCount atomic.Int64

	mutex sync.Mutex
	pairs []tokenPair
}

// startLoad uses the profile of the admin pod.
func (c *testCluster) startLoad() *steadyLoad {
	c.runScript(`mkdir tessaly-admin
kubectl -n tessaly get configmap tessaly-admin -o jsonpath='{.data.client\.toml}' > client.toml`)
	credential, err := c.getSecret("tessaly", "tessaly-admin-tls")
	require.NoError(c.t, err)
	for name, content := range credential.Data {
		c.writeFile("tessaly-admin/"+name, string(content))
	}
	options, err := client.LoadProfile(c.locateFile("client.toml"))
	require.NoError(c.t, err)
	registry, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, registry.Close()) })

	load := &steadyLoad{cluster: c, registry: registry}
	for index := range loadAccountCount {
		_, err := registry.Write(c.ctx, client.CreateAccount{Name: fmt.Sprint("load/", index)})
		require.NoError(c.t, err)
	}
	require.NoError(c.t, load.writePair())
	c.startLoop(50*time.Millisecond, load.writePair)
	c.startLoop(5*time.Millisecond, func() error {
		pairs := load.listPairs()
		return load.checkPair(pairs[len(pairs)-1])
	})
	return load
}

func (l *steadyLoad) listPairs() []tokenPair {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.pairs)
}

func (l *steadyLoad) writePair() error {
	ctx, issuance := l.cluster.ctx, client.IssueToken{Account: fmt.Sprint("load/", len(l.listPairs())%loadAccountCount)}
	valid, firstErr := l.registry.Write(ctx, issuance)
	revoked, secondErr := l.registry.Write(ctx, issuance)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return fmt.Errorf("issue token: %w", err)
	}
	if _, err := l.registry.Write(ctx, client.RevokeToken{TokenID: revoked.TokenID}); err != nil {
		return fmt.Errorf("revoke token: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pairs = append(l.pairs, tokenPair{valid: valid.Token, revoked: revoked.Token})
	return nil
}

func (l *steadyLoad) checkPair(pair tokenPair) error {
	for token, expected := range map[string]bool{pair.valid: true, pair.revoked: false} {
		result, err := l.registry.Check(l.cluster.ctx, token)
		if err != nil {
			return fmt.Errorf("check token: %w", err)
		}
		if result.Valid != expected {
			return fmt.Errorf("check token: valid=%t, expected %t", result.Valid, expected)
		}
		l.checkCount.Add(1)
	}
	return nil
}

// requireAllWrites checks every acknowledged issuance and revocation.
func (l *steadyLoad) requireAllWrites() {
	pairs := l.listPairs()
	l.cluster.t.Logf("write_count=%d check_count=%d", 3*len(pairs), l.checkCount.Load())
	require.Greater(l.cluster.t, len(pairs), loadAccountCount)
	for _, pair := range pairs {
		require.NoError(l.cluster.t, l.checkPair(pair))
	}
}
