package registry

import (
	"encoding/binary"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

// maxInlineReportSize bounds the report in an open job's row, which each of the job's entries rewrites. Its earlier list
// entries are in numbered parts, which are written once, and return to the row when the job is closed.
const maxInlineReportSize = 2 << 10

func buildReportPartKey(job *logentry.RestoreJobRow, index uint32) []byte {
	return logentry.FencedWriteKey(job.GetFenceSequence(), binary.BigEndian.AppendUint32(logentry.SingletonKey(logentry.KindRestoreJob), index))
}

// readReportParts returns the lists of an open job's parts as one report.
func (r *restorer) readReportParts(job *logentry.RestoreJobRow) (lists *tessalyv1.RestoreReport, partCount uint32) {
	for lists = new(tessalyv1.RestoreReport); ; partCount++ {
		part := new(tessalyv1.RestoreReport)
		if !r.getRow(buildReportPartKey(job, partCount), part) {
			return lists, partCount
		}
		AddRestoreReport(lists, part)
	}
}

// splitLargeReport moves the lists of a report above maxInlineReportSize to a new part, as far as MaxReportEntries allows.
func (r *restorer) splitLargeReport(job *logentry.RestoreJobRow) {
	report := job.GetReport()
	if report.SizeVT() <= maxInlineReportSize {
		return
	}
	stored, partCount := r.readReportParts(job)
	part := &tessalyv1.RestoreReport{
		Conflicts:        appendEntries(stored.GetConflicts(), report.GetConflicts()...)[len(stored.GetConflicts()):],
		KeptWrites:       appendEntries(stored.GetKeptWrites(), report.GetKeptWrites()...)[len(stored.GetKeptWrites()):],
		OverriddenWrites: appendEntries(stored.GetOverriddenWrites(), report.GetOverriddenWrites()...)[len(stored.GetOverriddenWrites()):],
	}
	if report.Conflicts, report.KeptWrites, report.OverriddenWrites = nil, nil, nil; part.SizeVT() > 0 {
		r.putRow(buildReportPartKey(job, partCount), part)
	}
}

// joinReportParts completes the report of job if that is open, and returns job. The row of a job that stays open must not be
// written afterwards.
func (r *restorer) joinReportParts(job *logentry.RestoreJobRow) *logentry.RestoreJobRow {
	if !IsRestoreJobOpen(job) {
		return job
	}
	if report, partCount := r.readReportParts(job); partCount > 0 {
		AddRestoreReport(report, job.GetReport())
		job.Report = report
	}
	return job
}
