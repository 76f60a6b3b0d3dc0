package tests

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/provision"
)

const (
	loadWriterCount = 3
	// loadStepWriteCount is the number of further writes that waitForProgress requires.
	loadStepWriteCount = 40
)

// steadyLoad writes and checks through a client that fails over, and fails the test if any request fails.
type steadyLoad struct {
	cluster    *testCluster
	histories  []*writeHistory
	writeCount atomic.Int64
	stop       func()
}

func (c *testCluster) startSteadyLoad() *steadyLoad {
	load := &steadyLoad{cluster: c}
	valid := &monitoredToken{WriteResult: c.createAccountWithToken("load/checked")}
	revoked := &monitoredToken{WriteResult: c.commitWrite(client.IssueToken{Account: "load/checked"})}
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})

	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	load.stop = func() {
		cancel()
		goroutines.Wait()
	}
	c.t.Cleanup(load.stop)
	for index := range loadWriterCount {
		history := &writeHistory{account: fmt.Sprint("load/", index)}
		load.histories = append(load.histories, history)
		c.commitWrite(client.CreateAccount{Name: history.account, Document: []byte("0")})
		goroutines.Go(func() {
			if err := history.writeUntilFailure(ctx, c.operator, &load.writeCount); ctx.Err() == nil {
				c.t.Errorf("account=%s: a write failed: %v", history.account, err)
			}
		})
	}
	for _, token := range []*monitoredToken{valid, revoked} {
		goroutines.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(monitorCheckInterval) {
				if result, err := c.operator.Check(ctx, token.Token); ctx.Err() == nil && (err != nil || result.Valid != (token == valid)) {
					c.t.Errorf("check: valid=%t error=%v, expected valid=%t", result.Valid, err, token == valid)
					return
				}
			}
		})
	}
	load.waitForProgress()
	return load
}

func (l *steadyLoad) waitForProgress() {
	l.cluster.t.Helper()
	expected := l.writeCount.Load() + loadStepWriteCount
	l.cluster.waitUntil(func() error {
		if l.cluster.t.Failed() {
			l.cluster.t.FailNow()
		}
		if actual := l.writeCount.Load(); actual < expected {
			return fmt.Errorf("write_count=%d, expected %d", actual, expected)
		}
		return nil
	})
}

// finish stops the load and requires that the named gateway has every acknowledged write.
func (l *steadyLoad) finish(gateway string) {
	l.waitForProgress()
	l.stop()
	registryClient := l.cluster.openGatewayClient(gateway)
	for _, history := range l.histories {
		history.verify(l.cluster, registryClient)
	}
}

// waitUntilHealthy waits until `tessaly cluster status` reports no problem, and only voters as members.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil(func() error {
		var status struct {
			Healthy bool `json:"healthy"`
			Nodes   []struct {
				Problems []string `json:"problems"`
			} `json:"nodes"`
			Shards []struct {
				Voters    []string `json:"voters"`
				Placement []string `json:"placement"`
			} `json:"shards"`
		}
		c.newRunner().decodeJSON(&status, exitSuccess, "--timeout", testTimeout.String(), "cluster", "status")
		for _, shard := range status.Shards {
			status.Healthy = status.Healthy && slices.Equal(shard.Voters, shard.Placement)
		}
		if !status.Healthy {
			return fmt.Errorf("status=%+v, expected a healthy cluster", status)
		}
		return nil
	})
}

// waitForProblem waits until the named node reports a problem that contains text.
func (c *testCluster) waitForProblem(name, text string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, name)
		if !strings.Contains(strings.Join(status.GetProblems(), "; "), text) {
			return fmt.Errorf("node=%s: problems=%q error=%v, expected %q", name, status.GetProblems(), err, text) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}

// waitForNoLeaders waits until every shard has a leader that is not one of names.
func (c *testCluster) waitForNoLeaders(names ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		leaders := c.GetLeaders(c.ctx)
		if slices.ContainsFunc(leaders, func(leader string) bool { return leader == "" || slices.Contains(names, leader) }) {
			return fmt.Errorf("leaders=%q, expected none of %q", leaders, names)
		}
		return nil
	})
}

// waitForExit waits until the named node has exited by itself, and returns the last line of its log.
func (c *testCluster) waitForExit(name string) string {
	c.t.Helper()
	c.waitUntil(func() error {
		if err := c.Refresh(); err != nil || c.getNode(name).Crashed {
			return err
		}
		return fmt.Errorf("node=%s is running, expected it to exit", name)
	})
	lines := strings.Split(strings.TrimSpace(c.readLog(name)), "\n")
	return lines[len(lines)-1]
}

func (c *testCluster) readLog(name string) string {
	content, err := os.ReadFile(c.getNode(name).LogFile)
	require.NoError(c.t, err)
	return string(content)
}

// reconfigureNode restarts a gateway or store with its configuration as changed by adjust.
func (c *testCluster) reconfigureNode(name string, adjust func(*config.Node)) {
	require.NoError(c.t, c.StopNodes(name))
	path := provision.Directory(c.Directory()).NodeConfigFile(name)
	nodeConfig, err := config.LoadNode(path)
	require.NoError(c.t, err)
	adjust(nodeConfig)
	require.NoError(c.t, config.Write(path, nodeConfig))
	c.startNodes(name)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, name))
}
