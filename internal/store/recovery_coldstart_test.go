package store

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// coldCluster has restarted after a power loss. Copy "a" has reported a head that no store has.
type coldCluster struct {
	*testCluster
	// archived precedes the restart. lost has the same sequence, and another hash.
	archived, lost *logentry.Position
	// peerReports holds a *nodepb.ProbeResponse by store ID.
	peerReports sync.Map
}

func startColdCluster(t *testing.T) *coldCluster {
	c := new(coldCluster)
	c.testCluster = startCluster(t, func(options *Options) {
		withLease(100 * time.Millisecond)(options)
		options.ArchiveCopyCount = 2
		options.GetPeerReport = func(storeID uint64) *nodepb.ProbeResponse {
			stored, _ := c.peerReports.Load(storeID)
			report, _ := stored.(*nodepb.ProbeResponse)
			return report
		}
	})
	c.archived = c.waitForLeader(0).writeAndProbe("account")
	c.lost = &logentry.Position{Sequence: c.archived.GetSequence(), CommitTime: c.archived.GetCommitTime(), Hash: []byte("other")}
	c.cutPower()
	for _, node := range c.nodes {
		node.setIsolated(true)
		node.start()
		node.reportHead("a", c.lost)
	}
	for _, node := range c.nodes {
		node.setIsolated(false)
	}
	return c
}

func (n *testNode) reportHead(copyName string, head *logentry.Position, otherEpochShards ...uint32) {
	ctx := metadata.AppendToOutgoingContext(newContext(n.cluster.t), copyHeader, copyName)
	_, err := n.feed.AcknowledgeArchive(ctx, &nodepb.AcknowledgeArchiveRequest{
		Heads: map[uint32]*logentry.Position{0: head}, OtherEpochShards: otherEpochShards, CopyCount: 3,
	})
	require.NoError(n.cluster.t, err)
}

func (c *coldCluster) setPeerReport(node *testNode, compared *nodepb.ComparedShards) {
	c.peerReports.Store(node.id, &nodepb.ProbeResponse{Node: &nodepb.Node{FormatLevel: logentry.FormatLevel}, ComparedShards: compared})
}

// requireWaitingLeader also shows that the leader takes writes.
func requireWaitingLeader(t *testing.T, leader *testNode) {
	gateway := subscribe(t, leader, 0)
	// A grant would precede the updates of the later writes.
	for index := range 10 {
		gateway.requestGrant()
		sequence := leader.createAccounts(fmt.Sprint(leader.name, "-", index), 1)
		gateway.receiveUntil(func() bool { return gateway.received >= sequence })
		require.Nil(t, gateway.grant, "rule 18: grant or lease")
	}
	_, logTail := leader.store.readLog(0)
	require.Nil(t, logTail, "rule 18: probe")
	_, err := leader.shards.Read(newContext(t), &nodepb.ReadRequest{Stale: true})
	require.ErrorContains(t, err, "compared with the vault", "rule 18: read")
}

func TestColdStartWaitsUntilEveryCopyHasCompared(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	first := c.waitForLeader(0)
	requireWaitingLeader(t, first)
	leader := c.listOtherNodes(first)[0]
	c.transferLeadership(first, leader)
	leader = c.waitForLeader(0)
	requireWaitingLeader(t, leader)

	waiting := leader.store.getReplica(0)
	leader.reportHead("b", c.archived)
	require.False(t, waiting.mayEndColdStartWait(time.Hour), "rule 18: head that the leader has passed")
	leader.reportHead("a", &logentry.Position{Sequence: 1 << 20, Hash: c.lost.GetHash()})
	require.False(t, waiting.mayEndColdStartWait(time.Hour), "rule 18: head beyond the log")
	c.setPeerReport(first, first.store.DescribeComparedShards())
	require.False(t, waiting.mayEndColdStartWait(time.Hour), "rule 18: verified voter in its wait")
	c.setPeerReport(first, &nodepb.ComparedShards{Incarnation: first.store.GetIncarnation(first.id) - 1, Shards: []uint32{0}})
	require.False(t, waiting.mayEndColdStartWait(time.Hour), "rule 18: voter's earlier incarnation")
	leader.reportHead("a", c.archived)
	require.False(t, waiting.mayEndColdStartWait(0), "rule 18: copy that reports later")
	require.True(t, waiting.mayEndColdStartWait(vaultReportTimeout))
	leader.reportHead("c", c.lost, 0)
	require.True(t, waiting.mayEndColdStartWait(0))

	waitUntil(t, "the wait has ended", func() bool { return !leader.store.isInColdStartWait(0) })
	leader.writeAndProbe("later")
	subscribe(t, leader, 0).obtainLease()
	waitUntil(t, "the other wait is reported", func() bool { return len(first.store.ListOverdueColdStarts()) == 1 })
	c.setPeerReport(leader, leader.store.DescribeComparedShards())
	require.True(t, first.store.getReplica(0).mayEndColdStartWait(0), "a voter that joins a serving one needs no vault")
}

// Each mutant replaces one condition with a constant. One executable has them all, and the environment selects one.
func TestColdStartTestDetectsRemovedRules(t *testing.T) {
	t.Parallel()
	const source = "recovery_coldstart.go"
	mutants := []struct {
		name, file, condition string
		constant              bool
	}{
		{"grant or lease", "follow/subscription.go", "p.hub.options.IsInColdStartWait(p.term.Shard)", false},
		{"probe", "store.go", "found.isInColdStartWait.Load()", false},
		{"read", source, "s.isInColdStartWait(shard)", false},
		{"head that the leader has passed", source, "bytes.Equal(next.GetPreviousHash(), position.GetHash())", true},
		{"head beyond the log", source, "bytes.Equal(committed.GetHash(), position.GetHash())", true},
		{"verified voter in its wait", source, "!r.isInColdStartWait.Load()", true},
		{"voter's earlier incarnation", source, "compared.GetIncarnation() >= r.store.GetIncarnation(storeID)", true},
		{"copy that reports later", source, "waited >= vaultReportTimeout", true},
	}
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(path, content string) {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	const selector = "\nimport \"os\"\nfunc mutate(name string, constant, original bool) bool {\n" +
		"if os.Getenv(\"TESSALY_MUTANT\") == name { return constant }\nreturn original\n}\n"
	writeFile("mutate.go", "package store"+selector)
	writeFile("follow/mutate.go", "package follow"+selector)
	for _, mutant := range mutants {
		content, err := os.ReadFile(cmp.Or(replacements[mutant.file], mutant.file))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), mutant.condition), "occurrences of %q in %s", mutant.condition, mutant.file)
		call := fmt.Sprintf("mutate(%q, %t, %s)", mutant.name, mutant.constant, mutant.condition)
		writeFile(mutant.file, strings.Replace(string(content), mutant.condition, call, 1))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mutants.test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), executable, "-test.run", "^TestColdStartWaitsUntilEveryCopyHasCompared$")
			command.Env = append(os.Environ(), "TESSALY_MUTANT="+mutant.name)
			output, err := command.CombinedOutput()
			require.Error(t, err, "the test passed without the rule")
			require.Contains(t, string(output), "rule 18: ")
		})
	}
}
