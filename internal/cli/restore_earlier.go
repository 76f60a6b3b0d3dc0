package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// earlierWritesOutput is what a restore's suspect principals wrote in its range at or before the target time.
type earlierWritesOutput struct {
	Series []earlierSeriesOutput `json:"series"`
	// UndoTime is the target time that undoes these writes too.
	UndoTime      timestamp `json:"undo_time"`
	SearchedSince timestamp `json:"searched_since"`
	// Error is set if the copy could not search, which does not prevent a restore.
	Error string `json:"error,omitempty"`
}

type earlierSeriesOutput struct {
	Principal       string    `json:"principal"`
	Operation       string    `json:"operation"`
	Count           uint64    `json:"count"`
	FirstCommitTime timestamp `json:"first_commit_time"`
}

// findEarlierWrites asks the one copy of vault. It returns nil if the specification names no principal.
func findEarlierWrites(ctx context.Context, source, allCopies *vaultClient, specification *tessalyv1.RestoreSpecification) *earlierWritesOutput {
	if specification.GetChangedByPrincipal() == "" && len(specification.GetBlockedPrincipals()) == 0 {
		return nil
	}
	request := &vaultv1.FindEarlierWritesRequest{Specification: specification}
	result := callRestoreCopies(ctx, source, vaultv1.RestoreServiceClient.FindEarlierWrites, request)[0]
	// Another copy may have what this one lacks.
	if (result.err != nil || result.value.GetSearchedSince() != nil) && len(allCopies.copies) > 1 {
		for _, other := range callRestoreCopies(ctx, allCopies, vaultv1.RestoreServiceClient.FindEarlierWrites, request) {
			if other.err == nil && (result.err != nil || other.value.GetSearchedSince().AsTime().Before(result.value.GetSearchedSince().AsTime())) {
				result = other
			}
		}
	}
	return newEarlierWritesOutput(result.value, result.err)
}

func newEarlierWritesOutput(found *vaultv1.EarlierWrites, err error) *earlierWritesOutput {
	output := &earlierWritesOutput{SearchedSince: convertTimestamp(found.GetSearchedSince())}
	output.Series = convertAll(found.GetSeries(), func(series *vaultv1.EarlierWriteSeries) earlierSeriesOutput {
		return earlierSeriesOutput{series.GetPrincipal(), series.GetOperation(), series.GetCount(), convertTimestamp(series.GetFirstCommitTime())}
	})
	if err != nil {
		output.Error = err.Error()
	} else if len(output.Series) > 0 {
		output.UndoTime = timestamp(time.Time(output.Series[0].FirstCommitTime).Add(-time.Nanosecond))
	}
	return output
}

// printText accepts a nil receiver. formatUndo returns the flags or the command that restore to a time.
func (o *earlierWritesOutput) printText(output io.Writer, reinstatedPrincipals []string, formatUndo func(timestamp) string) {
	if o == nil {
		return
	}
	rowsByReinstatement := map[bool][][]string{}
	for _, series := range o.Series {
		isReinstated := slices.Contains(reinstatedPrincipals, series.Principal)
		row := []string{series.FirstCommitTime.String(), fmt.Sprint(series.Count), series.Operation, series.Principal}
		rowsByReinstatement[isReinstated] = append(rowsByReinstatement[isReinstated], row)
	}
	printRestoreList(output, []string{"EARLIER WRITES THAT COME BACK OR REMAIN, FROM", "COUNT", "OPERATION", "PRINCIPAL"}, 0, rowsByReinstatement[true])
	printRestoreList(output, []string{"EARLIER WRITES THAT STAY, FROM", "COUNT", "OPERATION", "PRINCIPAL"}, 0, rowsByReinstatement[false])
	if len(o.Series) > 0 {
		_, _ = fmt.Fprintf(output, "To undo them too: %s\n", escapeControls(formatUndo(o.UndoTime)))
	}
	if o.Error != "" {
		_, _ = fmt.Fprintf(output, "\nThe search for the principal's earlier writes failed: %s\n", escapeControls(o.Error))
	} else if !time.Time(o.SearchedSince).IsZero() {
		_, _ = fmt.Fprintf(output, "\nThe search for the principal's earlier writes ended at %s; a plan to an earlier time searches on.\n", o.SearchedSince)
	}
}
