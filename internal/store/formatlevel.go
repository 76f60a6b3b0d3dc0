package store

import (
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/topology"
)

// recordFormatLevel raises the shard's KindFormatLevel row to the cluster's level. It follows the evaluation of outcome, and that
// level never falls, so no entry precedes the row of a level that it uses. A rebuild has no other record of the level.
func (l *leader) recordFormatLevel(reader registry.Reader, outcome *registry.Outcome) error {
	if l.recordedFormatLevel >= logentry.FormatLevel {
		return nil
	}
	value, _, err := reader.Get(logentry.SingletonKey(logentry.KindFormatLevel))
	if err != nil {
		return err
	}
	l.recordedFormatLevel = logentry.DecodeFormatLevel(value)
	if level := topology.ComputeFormatLevel(l.options.Topology.Get()); level > l.recordedFormatLevel {
		outcome.Mutations = append(outcome.Mutations, logentry.NewFormatLevelMutation(level))
	}
	return nil
}
