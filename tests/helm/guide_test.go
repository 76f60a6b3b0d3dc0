//go:build integration && linux

package helm

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	liveCommand  = "kubectl -n tessaly exec deploy/tessaly-admin -- tessaly "
	vaultCommand = "kubectl -n tessaly-vault exec deploy/tessaly-vault-admin -- tessaly "
	listPodIDs   = "kubectl get pods -A -l statefulset.kubernetes.io/pod-name -o jsonpath='{.items[*].metadata.uid}'"
)

// testValues adapts the charts to one small machine, whose loopback address can have only one agent.
var testValues = fmt.Sprintf(`stopDelaySeconds: %d
store: {settings: {raft.segment_size: 4MiB, store: {minimum_free_space: 16777216}}}
vault: {settings: {minimum_free_space: 16MiB}}
agent:
  nodeSelector: {kubernetes.io/hostname: b1}
`, dnsCacheSeconds)

func listGuideBlocks(t *testing.T, language string) (blocks []string) {
	guide, err := os.ReadFile(repositoryDirectory + "/docs/kubernetes.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(guide, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// TestKubernetesGuide runs the commands of docs/kubernetes.md. After the installation, no request may fail.
func TestKubernetesGuide(t *testing.T) {
	if os.Getenv(imageVariable) == "" {
		_, directory := buildImage(t, repositoryDirectory)
		t.Setenv(imageVariable, directory)
		rerunInNamespaces(t)
		return
	}
	scripts, values := listGuideBlocks(t, "sh"), listGuideBlocks(t, "yaml")[0]+testValues
	require.Len(t, scripts, 5)
	installation, upgrade, addition, removal, enlargement := scripts[0], scripts[1], scripts[2], scripts[3], scripts[4]
	startTime := time.Now()
	logStep := func(name string) { t.Logf("step=%s elapsed=%.0fs", name, time.Since(startTime).Seconds()) }
	c := startCluster(t, loadImage(t, os.Getenv(imageVariable)))
	renewCertificates := c.startIssuer()

	logStep("install")
	c.writeFile("values.yaml", values)
	require.Contains(t, c.runScript(installation), "is bootstrapped: 9 nodes, 12 shards")
	c.runScript("kubectl label namespace tessaly tessaly-vault pod-security.kubernetes.io/enforce=restricted --dry-run=server --warnings-as-errors")
	c.waitUntilHealthy(3)
	load := c.startLoad()

	logStep("renew")
	c.requireRenewal(renewCertificates)

	logStep("evict")
	c.requireEvictionsInOneZone()

	logStep("scale")
	c.writeFile("values.yaml", strings.Replace(values, "tessaly:1", "tessaly:2", 1)+"  enabled: true\n")
	originalPodIDs := c.runScript(listPodIDs)
	c.runScript(addition)
	c.waitUntilHealthy(9)
	c.runScript(removal)
	c.waitUntilHealthy(3)
	c.waitForOutput(liveCommand+"cluster status --json | jq '.nodes | length'", "9")
	require.Subset(t, strings.Fields(c.runScript(listPodIDs)), strings.Fields(originalPodIDs), "a pod restarted without rollingZone")

	logStep("upgrade")
	c.startZoneMonitor()
	c.runScript(upgrade)
	for name, pod := range c.listServerPods() {
		require.Equal(t, "registry.example.com/tessaly:2", pod.Spec.Containers[0].Image, "pod=%s", name)
	}

	logStep("enlarge")
	c.requireEnlargement(enlargement)

	logStep("verify")
	c.waitUntilHealthy(3)
	load.requireAllWrites()
	c.requireAgentStatus(load.listPairs()[0].valid, http.StatusOK)
	c.requireAgentStatus(load.listPairs()[0].revoked, http.StatusUnauthorized)
	c.waitForOutput(vaultCommand+"vault status --json | jq -c '[.copies[] | .archived_through != null and (.gaps | length) == 0]'",
		"[true,true,true]")
}

func (c *testCluster) requireEnlargement(script string) {
	const upgradeChart = "helm upgrade %[1]s deploy/helm/%[1]s -n %[1]s -f values.yaml --set %[2]s"
	originalPodIDs := c.runScript(listPodIDs)
	for chart, key := range map[string]string{"tessaly": "store.storage", "tessaly-vault": "vault.storage"} {
		require.Contains(c.t, c.runScript("! "+fmt.Sprintf(upgradeChart, chart, "image=other,"+key+"=900Gi 2>&1")), "Enlarge the volumes")
	}
	require.NotContains(c.t, c.runScript("kubectl get statefulsets,deployments -A -o jsonpath='{..image}'"), "other")

	c.runScript(script)
	c.runScript(fmt.Sprintf(upgradeChart, "tessaly", "store.storage=204800Mi"))
	c.waitForOutput("kubectl -n tessaly get statefulsets -l app.kubernetes.io/component=store -o jsonpath='{.items[*].status.readyReplicas}'", "2 2 2")
	c.waitForOutput("kubectl -n tessaly get pvc,statefulsets -o jsonpath='{..requests.storage}' | xargs -n 1 | sort -u", "200Gi")
	require.Equal(c.t, originalPodIDs, c.runScript(listPodIDs))
}

func (c *testCluster) waitForOutput(script, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if actual := strings.TrimSpace(c.runScript(script)); actual != expected {
			return fmt.Errorf("%s: output=%q, expected %q", script, actual, expected)
		}
		return nil
	})
}

// waitUntilHealthy also waits until the gateways' Service has gatewayCount endpoints, all ready.
func (c *testCluster) waitUntilHealthy(gatewayCount int) {
	c.t.Helper()
	c.waitForOutput("kubectl -n tessaly get endpointslices -l kubernetes.io/service-name=tessaly -o jsonpath='{..conditions.ready}'",
		strings.TrimSpace(strings.Repeat("true ", gatewayCount)))
	c.runScript(liveCommand + "cluster status --wait")
}

// listServerPods returns the pods of the StatefulSets by name.
func (c *testCluster) listServerPods() map[string]*podObject {
	pods, err := c.listPods()
	require.NoError(c.t, err)
	servers := map[string]*podObject{}
	for _, pod := range pods {
		if name := pod.Metadata.Labels["statefulset.kubernetes.io/pod-name"]; name != "" {
			servers[name] = pod
		}
	}
	return servers
}

// startZoneMonitor fails the test if servers of two zones restart at once. A restart lasts from a pod's deletion until
// its successor is first ready.
func (c *testCluster) startZoneMonitor() {
	servers := c.listServerPods()
	c.startLoop(pollInterval, func() error {
		pods, err := c.listPods()
		if err != nil {
			return err
		}
		unavailable, zones := maps.Clone(servers), map[string]bool{}
		for _, pod := range pods {
			previous, isReady := servers[pod.Metadata.Name], slices.Contains(pod.Status.Conditions, podCondition{"Ready", "True"})
			if previous != nil && pod.Metadata.DeletionTimestamp == "" && (isReady || previous.Metadata.UID == pod.Metadata.UID) {
				servers[pod.Metadata.Name] = pod
				delete(unavailable, pod.Metadata.Name)
			}
		}
		for _, pod := range unavailable {
			zones[pod.Metadata.Labels["tessaly/zone"]] = true
		}
		if len(zones) > 1 {
			return fmt.Errorf("restarting_pods=%v, expected those of one zone", slices.Sorted(maps.Keys(unavailable)))
		}
		return nil
	})
}

// requireRenewal waits until each server presents a new certificate that is valid for the name that callers use.
func (c *testCluster) requireRenewal(renewCertificates func()) {
	previous := map[*podObject]secret{}
	for name, pod := range c.listServerPods() {
		var err error
		previous[pod], err = c.getSecret(pod.Metadata.Namespace, name+"-tls")
		require.NoError(c.t, err)
	}
	require.Len(c.t, previous, 12)
	renewCertificates()
	for pod, credential := range previous {
		host := fmt.Sprintf("%s.%s-nodes.%[2]s.svc.cluster.local", pod.Metadata.Name, pod.Metadata.Namespace)
		settings := &tls.Config{RootCAs: x509.NewCertPool()}
		require.True(c.t, settings.RootCAs.AppendCertsFromPEM(credential.Data["ca.crt"]))
		if strings.Contains(host, "gateway") {
			settings.ServerName = "tessaly.tessaly.svc"
		}
		block, _ := pem.Decode(credential.Data["tls.crt"])
		c.waitUntil(func() error {
			connection, err := tls.Dial("tcp", host+":7401", settings)
			if err != nil {
				return err
			}
			defer connection.Close()
			if bytes.Equal(connection.ConnectionState().PeerCertificates[0].Raw, block.Bytes) {
				return fmt.Errorf("host=%s presents its previous certificate", host)
			}
			return nil
		})
	}
}

// requireEvictionsInOneZone evicts a pod of each kind in zone a. The budgets must then protect zone b.
func (c *testCluster) requireEvictionsInOneZone() {
	const listBudgets = "kubectl get poddisruptionbudgets -A -o jsonpath='{.items[*].status.disruptionsAllowed}'"
	c.waitForOutput(listBudgets, "1 1 1")
	pods := c.listServerPods()
	evictPod := func(name string) error {
		eviction := object{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": object{"name": name}}
		return c.callAPI(http.MethodPost, pods[name].getPath()+"/eviction", eviction, nil)
	}
	prefixes := []string{"tessaly-store", "tessaly-gateway", "tessaly-vault"}
	for _, prefix := range prefixes {
		require.NoError(c.t, evictPod(prefix+"-a-0"))
		require.ErrorContains(c.t, evictPod(prefix+"-b-0"), "disruption budget")
	}
	for _, prefix := range prefixes {
		name := prefix + "-a-0"
		c.waitUntil(func() error {
			if pod := c.listServerPods()[name]; pod == nil || pod.Status.PodIP == "" || pod.Status.PodIP == pods[name].Status.PodIP {
				return fmt.Errorf("pod=%s has no new address", name)
			}
			return nil
		})
	}
	c.waitForOutput(listBudgets, "1 1 1")
}

func (c *testCluster) requireAgentStatus(token string, expected int) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://127.0.0.1:7410/v1/auth", nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := probeClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, expected, response.StatusCode)
}
