package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/restore"
)

// maxQuestionPrincipals bounds the principals that a confirmation names.
const maxQuestionPrincipals = 3

// reinstatedWritesOutput is the writes that were undone, and that a restore brings back. Its methods accept a nil receiver.
type reinstatedWritesOutput struct {
	Counts map[string]uint64 `json:"counts"`
	// UndoTime is the last target time that precedes all of them.
	UndoTime timestamp `json:"undo_time"`
}

// newReinstatedWritesOutput returns nil if the plan has no such write.
func newReinstatedWritesOutput(plan *vaultv1.RestorePlan) *reinstatedWritesOutput {
	if len(plan.GetReinstatedWrites()) == 0 {
		return nil
	}
	return &reinstatedWritesOutput{plan.GetReinstatedWrites(), timestamp(plan.GetFirstReinstatedTime().AsTime().Add(-time.Nanosecond))}
}

func (o *reinstatedWritesOutput) listPrincipals() []string {
	if o == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(o.Counts))
}

func (o *reinstatedWritesOutput) printText(output io.Writer) {
	if o == nil {
		return
	}
	rows := convertAll(o.listPrincipals(), func(principal string) []string { return []string{principal, fmt.Sprint(o.Counts[principal])} })
	printRestoreList(output, []string{"PRINCIPAL", "UNDONE WRITES THAT COME BACK"}, 0, rows)
	_, _ = fmt.Fprintf(output, "Warning: these writes were undone, but the target time has them, so they come back with their tokens and scopes.\n"+
		"To keep them undone: --to %s\n", o.UndoTime)
}

// listPossiblyReinstatedPrincipals returns the further principals with earlier writes whose access another one may have removed. The
// vault searches for that only among the blocked principals' writes.
func (o *restorePlanOutput) listPossiblyReinstatedPrincipals() []string {
	if o.EarlierWrites == nil || o.RegrantedAccountCount == 0 {
		return nil
	}
	principals := convertAll(o.EarlierWrites.Series, func(series earlierSeriesOutput) string { return series.Principal })
	slices.Sort(principals)
	laterWriters, reinstated := slices.Collect(maps.Keys(o.UndoneWrites)), o.ReinstatedWrites.listPrincipals()
	return slices.DeleteFunc(slices.Compact(principals), func(principal string) bool {
		hasOtherWriter := slices.ContainsFunc(laterWriters, func(writer string) bool { return writer != principal })
		return !hasOtherWriter || slices.Contains(reinstated, principal)
	})
}

// checkAcceptance anticipates the vault's refusal, so that no job is opened for it.
func (s *restoreSession) checkAcceptance(plan *vaultv1.RestorePlan) error {
	if plan.GetRequiresAcceptance() && !s.acceptsReinstatedWrites {
		return withExitCode(exitFailure, restore.ErrAcceptanceRequired)
	}
	return nil
}

// formatReinstatementClause returns the end of a confirmation's question.
func (o *restorePlanOutput) formatReinstatementClause() string {
	var clauses []string
	if principals := o.ReinstatedWrites.listPrincipals(); len(principals) > 0 {
		clauses = append(clauses, fmt.Sprintf("undone writes of %s come back", formatQuestionPrincipals(principals)))
	}
	if principals := o.listPossiblyReinstatedPrincipals(); len(principals) > 0 {
		clauses = append(clauses, fmt.Sprintf("earlier writes of %s may come back", formatQuestionPrincipals(principals)))
	}
	if len(clauses) == 0 {
		return ""
	}
	return ", although " + strings.Join(clauses, ", and ")
}

func formatQuestionPrincipals(principals []string) string {
	if len(principals) > maxQuestionPrincipals {
		return strings.Join(principals[:maxQuestionPrincipals], ", ") + ", and others"
	}
	return strings.Join(principals, ", ")
}
