//go:build integration && linux

package helm

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// listSelectedComponents returns the components of the pods that the named Service of a rendered chart selects.
func listSelectedComponents(t *testing.T, rendered, serviceName string) (components []string) {
	var selector map[string]any
	var podLabels []map[string]string
	for document := range strings.SplitSeq(rendered, "\n---\n") {
		var resource struct {
			Kind     string
			Metadata struct{ Name string }
			Spec     struct {
				Selector map[string]any
				Template struct {
					Metadata struct{ Labels map[string]string }
				}
			}
		}
		require.NoError(t, yaml.Unmarshal([]byte(document), &resource))
		if resource.Kind == "Service" && resource.Metadata.Name == serviceName {
			selector = resource.Spec.Selector
		}
		podLabels = append(podLabels, resource.Spec.Template.Metadata.Labels)
	}
	require.NotEmpty(t, selector)
	for _, labels := range podLabels {
		isSelected := true
		for key, value := range selector {
			isSelected = isSelected && labels[key] == value
		}
		if isSelected {
			components = append(components, labels["app.kubernetes.io/component"])
		}
	}
	slices.Sort(components)
	return slices.Compact(components)
}

func TestSeedOfEdgeGatewaysResolvesOnlyToStores(t *testing.T) {
	rendered, err := renderChart(t, "tessaly", "agent.enabled=true,edge.minReplicasPerZone=1,edge.maxReplicasPerZone=1")
	require.NoError(t, err, rendered)
	_, seed, _ := strings.Cut(rendered, `seeds = ["`)
	serviceName, _, _ := strings.Cut(seed, ".")
	require.Equal(t, []string{"store"}, listSelectedComponents(t, rendered, serviceName))

	actual := listSelectedComponents(t, rendered, "tessaly-nodes")
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, []string{"edge", "gateway", "store"}, actual) })
}
