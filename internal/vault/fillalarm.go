package vault

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/setup"
)

// listFillAlarms returns an alarm if the free space or the free inodes would not last for fill_alarm_horizon.
func (s *Server) listFillAlarms() []*vaultv1.Alarm {
	messages := slices.Concat(s.describeByteShortage(), s.describeInodeShortage())
	if len(messages) == 0 {
		return nil
	}
	return []*vaultv1.Alarm{{Type: vaultv1.AlarmType_ALARM_TYPE_FILLING, Node: s.config.Name, Message: strings.Join(messages, "; ")}}
}

func (s *Server) describeInodeShortage() []string {
	objectCount := uint64(len(s.archive.ListShards())) * uint64(s.config.FillAlarmHorizon.Seconds()/history.ObjectInterval.Seconds())
	if inodeCount := s.config.CountUsableObjectInodes(); inodeCount < objectCount {
		return []string{fmt.Sprintf("usable_inodes=%d last less than %s, in which the shards add %d files", inodeCount, s.config.FillAlarmHorizon, objectCount)}
	}
	return nil
}

// describeByteShortage names the principal that wrote most. The stores refuse no rate that the vault's size sustains, so only an
// operator can stop such a principal.
func (s *Server) describeByteShortage() []string {
	growth := s.archive.MeasureGrowth()
	expectedBytes := float64(growth.ByteCount) * s.config.FillAlarmHorizon.Seconds() / history.GrowthWindow.Seconds()
	if s.config.Storage.S3 != (setup.S3Storage{}) {
		expectedBytes /= setup.EntryBytesPerLocalIndexByte
	}
	freeBytes := math.Inf(1)
	for _, directory := range []string{s.config.DataDirectory, s.config.Storage.Directory} {
		if usage, err := vfs.Default.GetDiskUsage(directory); err == nil {
			freeBytes = min(freeBytes, max(float64(usage.AvailBytes)-float64(s.archive.ComputeRequiredFreeBytes()), 0))
		}
	}
	if expectedBytes <= freeBytes {
		return nil
	}
	return []string{fmt.Sprintf(
		"at the last hour's rate, usable_bytes=%.0f last less than %s; principal=%s wrote %d of that hour's %d bytes",
		freeBytes, s.config.FillAlarmHorizon, cmp.Or(growth.TopPrincipal, "(the shards)"), growth.TopByteCount, growth.ByteCount)}
}
