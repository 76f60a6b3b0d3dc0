package topology

import (
	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// IsUpgraded reports whether every member has reached logentry.FormatLevel, so that the cluster may use the rows and
// messages that the previous release would misread.
func IsUpgraded(current *nodepb.Topology) bool {
	return ComputeFormatLevel(current) >= logentry.FormatLevel
}

// RequireUpgraded returns a FAILED_PRECONDITION error that names a member below logentry.FormatLevel, or nil if there is none.
func RequireUpgraded(current *nodepb.Topology) error {
	return RequireFormatLevel(current, logentry.FormatLevel)
}

// RequireFormatLevel returns a FAILED_PRECONDITION error that names a member below level, or nil if there is none.
func RequireFormatLevel(current *nodepb.Topology, level uint32) error {
	for _, node := range current.GetNodes() {
		if node.GetFormatLevel() < level {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION,
				"node=%q has format_level=%d, expected at least %d; upgrade or remove it first",
				node.GetName(), node.GetFormatLevel(), level)
		}
	}
	return nil
}

// ComputeFormatLevel returns the format level that every member has reached, and whose rows the cluster may therefore have.
func ComputeFormatLevel(current *nodepb.Topology) (level uint32) {
	for index, node := range current.GetNodes() {
		if index == 0 || node.GetFormatLevel() < level {
			level = node.GetFormatLevel()
		}
	}
	return level
}

// CheckFormatLevel returns a FAILED_PRECONDITION error if a node with level may neither join the cluster nor connect to it. The
// required level never falls, because every change of the topology passes this check, and each node stores the topology.
func CheckFormatLevel(current *nodepb.Topology, name string, level uint32) error {
	if expected := max(ComputeFormatLevel(current), logentry.MinPeerFormatLevel); level < expected {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION,
			"node=%q has format_level=%d, expected at least %d: its executable is too old for this cluster; upgrade it", name, level, expected)
	}
	return nil
}

// CheckPeerFormatLevel is CheckFormatLevel for a connection. It also refuses the previous release while a member is older still,
// because that release would replicate to the member rows that it misreads.
func CheckPeerFormatLevel(current *nodepb.Topology, name string, level uint32) error {
	if err := CheckFormatLevel(current, name, level); err != nil || level >= logentry.FormatLevel {
		return err
	}
	if err := RequireFormatLevel(current, logentry.MinPeerFormatLevel); err != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION,
			"node=%q has format_level=%d, and its upgrade is incomplete: %v", name, level, err)
	}
	return nil
}
