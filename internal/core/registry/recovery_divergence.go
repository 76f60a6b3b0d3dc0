package registry

import (
	"cmp"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
)

// recordCommittedEnds notes in row what its recoveries have lost, by positions that a vault copy or an abandoned replica knows to be
// committed. A source that had started from a backup may have passed those in sequence, term and time, without any observer noticing.
func (t *transaction) recordCommittedEnds(row *logentry.RecoveryRow, ends []*logentry.Position) {
	if len(ends) == 0 {
		return
	}
	var discontinuities logentry.DiscontinuitiesRow
	t.getRow(logentry.SingletonKey(logentry.KindDiscontinuities), &discontinuities)
	recoveries := ListRecoveries(row)
	for _, end := range ends {
		index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return end.GetSequence() < recovery.GetStartSequence() })
		if index < 0 || recoveries[index].GetSourceEnd() == nil {
			continue
		}
		recovery := recoveries[index]
		source := recovery.GetSourceEnd()
		if discontinuities.Excludes(end) {
			shared := discontinuities.FindPositionBefore(end.GetCommitTime())
			source.DivergedSequence = min(cmp.Or(source.GetDivergedSequence(), shared.GetSequence()+1), shared.GetSequence()+1)
			recovery.MissingSince = min(recovery.GetMissingSince(), shared.GetCommitTime())
		} else if end.GetSequence() <= source.GetPosition().GetSequence() && end.GetCommitTime() <= source.GetPosition().GetCommitTime() {
			continue
		}
		// The current quarantine covers the loss, unless an acceptance has come between.
		if !slices.ContainsFunc(recoveries[index:], func(later *logentry.RecoveryRow) bool { return later != row && later.GetAcceptedBy() != "" }) {
			row.Trusted, row.MissingSince = false, min(row.GetMissingSince(), recovery.GetMissingSince())
		}
	}
}
