package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
)

// maxPrintedAccounts bounds the text's list of the accounts that regain access, unless all were requested.
const maxPrintedAccounts = 20

type restoreSpecificationOutput struct {
	Prefix            string    `json:"prefix,omitempty"`
	Start             string    `json:"start,omitempty"`
	End               string    `json:"end,omitempty"`
	TargetTime        timestamp `json:"target_time"`
	ChangedBy         string    `json:"changed_by,omitempty"`
	BlockedPrincipals []string  `json:"blocked_principals,omitempty"`
}

type restoreChangesOutput struct {
	AccountsRecreated    uint64 `json:"accounts_recreated"`
	AccountsReverted     uint64 `json:"accounts_reverted"`
	AccountsRemoved      uint64 `json:"accounts_removed"`
	TokensRecreated      uint64 `json:"tokens_recreated"`
	TokensReverted       uint64 `json:"tokens_reverted"`
	TokensRemoved        uint64 `json:"tokens_removed"`
	RestoredBytes        uint64 `json:"restored_bytes"`
	RevocationsReapplied uint64 `json:"revocations_reapplied"`
}

type restorePlanOutput struct {
	// JobID is set if the plan compares the target time with that job's fences, and not with the present.
	JobID string `json:"job_id,omitempty"`
	restoreSpecificationOutput
	restoreChangesOutput
	KeptRevocationCount        uint64            `json:"kept_revocation_count"`
	RegrantedAccountCount      uint64            `json:"regranted_account_count"`
	RegrantedAccounts          []string          `json:"regranted_accounts"`
	RegrantedAdminAccountCount uint64            `json:"regranted_admin_account_count"`
	RegrantedAdminAccounts     []string          `json:"regranted_admin_accounts"`
	UndoneWrites               map[string]uint64 `json:"undone_writes"`
	// DescendantPrincipals maps those of UndoneWrites that descend from a principal of --changed-by or --block to that principal.
	DescendantPrincipals map[string]string `json:"descendant_principals,omitempty"`
	// LegitimateTokensRemoved counts those of RemovedTokens that descend from no principal of --changed-by or --block.
	LegitimateTokensRemoved uint64                  `json:"legitimate_tokens_removed"`
	RemovedTokens           map[string]uint64       `json:"removed_tokens_by_issuer"`
	PrincipalAccounts       accountsByPrincipal     `json:"principal_accounts,omitempty"`
	HistoryIncomplete       bool                    `json:"history_incomplete"`
	StaleSince              timestamp               `json:"stale_since"`
	EarlierWrites           *earlierWritesOutput    `json:"earlier_writes,omitempty"`
	ReinstatedWrites        *reinstatedWritesOutput `json:"reinstated_writes,omitempty"`
	// RequiresAcceptance is set if the vault refuses the job without --accept-reinstated-writes.
	RequiresAcceptance bool `json:"requires_acceptance"`
	// UnknownPrincipals are those of --changed-by and --block that an incomplete or stale plan's history does not confirm.
	UnknownPrincipals []string `json:"unknown_principals,omitempty"`
	// MatchedNothing is set if ChangedBy selects no record.
	MatchedNothing   bool `json:"matched_nothing,omitempty"`
	listsAllAccounts bool
	ignoresJob       bool
}

type restoreOutput struct {
	JobID string `json:"job_id"`
	State string `json:"state"`
	restoreSpecificationOutput
	OpenedBy           string    `json:"opened_by"`
	ApprovedBy         string    `json:"approved_by,omitempty"`
	OpenTime           timestamp `json:"open_time"`
	CloseTime          timestamp `json:"close_time"`
	CancelReason       string    `json:"cancel_reason,omitempty"`
	ShardCount         uint32    `json:"shard_count"`
	FinishedShardCount uint32    `json:"finished_shard_count"`
	restoreChangesOutput
	TokensSkipped        uint64            `json:"tokens_skipped"`
	ConflictCount        uint64            `json:"conflict_count"`
	Conflicts            []string          `json:"conflicts"`
	KeptWriteCount       uint64            `json:"kept_write_count"`
	KeptWrites           []keptWriteOutput `json:"kept_writes"`
	OverriddenWriteCount uint64            `json:"overridden_write_count"`
	OverriddenWrites     []keptWriteOutput `json:"overridden_writes"`
	Problems             []string          `json:"problems,omitempty"`
}

type keptWriteOutput struct {
	Account string `json:"account"`
	TokenID string `json:"token_id,omitempty"`
	Field   string `json:"field"`
}

func newRestoreSpecificationOutput(specification *tessalyv1.RestoreSpecification) restoreSpecificationOutput {
	names := specification.GetRange()
	return restoreSpecificationOutput{
		Prefix: names.GetPrefix(), Start: names.GetStart(), End: names.GetEnd(), TargetTime: convertTimestamp(specification.GetTargetTime()),
		ChangedBy: specification.GetChangedByPrincipal(), BlockedPrincipals: specification.GetBlockedPrincipals(),
	}
}

func (o restoreSpecificationOutput) formatRange() string {
	switch {
	case o.Prefix != "":
		return fmt.Sprintf("accounts with prefix %q", o.Prefix)
	case o.End != "":
		return fmt.Sprintf("accounts in [%q, %q)", o.Start, o.End)
	case o.Start != "":
		return fmt.Sprintf("accounts from %q on", o.Start)
	default:
		return "ALL accounts"
	}
}

func (o restoreSpecificationOutput) String() string {
	if o.ChangedBy != "" {
		return fmt.Sprintf("%s that %s changed, to %s", o.formatRange(), o.ChangedBy, o.TargetTime)
	}
	return fmt.Sprintf("%s to %s", o.formatRange(), o.TargetTime)
}

func (o restoreSpecificationOutput) listFields() []field {
	return []field{{"Range", o.formatRange()}, {"Target time", o.TargetTime.String()}, {"Changed by", o.ChangedBy}, {"Blocked", formatList(o.BlockedPrincipals)}}
}

func newRestoreChangesOutput(report *tessalyv1.RestoreReport) restoreChangesOutput {
	return restoreChangesOutput{
		AccountsRecreated: report.GetAccountsRecreated(), AccountsReverted: report.GetAccountsReverted(), AccountsRemoved: report.GetAccountsRemoved(),
		TokensRecreated: report.GetTokensRecreated(), TokensReverted: report.GetTokensReverted(), TokensRemoved: report.GetTokensRemoved(),
		RestoredBytes: report.GetRestoredBytes(), RevocationsReapplied: report.GetRevocationsReapplied(),
	}
}

func (o restoreChangesOutput) countRecords() uint64 {
	return o.AccountsRecreated + o.AccountsReverted + o.AccountsRemoved + o.TokensRecreated + o.TokensReverted + o.TokensRemoved
}

// listFields formats the counts of accounts and of tokens with a layout for three numbers.
func (o restoreChangesOutput) listFields(layout string) []field {
	return []field{
		{"Accounts", fmt.Sprintf(layout, o.AccountsRecreated, o.AccountsReverted, o.AccountsRemoved)},
		{"Tokens", fmt.Sprintf(layout, o.TokensRecreated, o.TokensReverted, o.TokensRemoved)},
		{"Size", formatRestoredBytes(float64(o.RestoredBytes))},
		{"Revocations from the vault", formatNonzero(o.RevocationsReapplied)},
	}
}

func formatRestoredBytes(count float64) string {
	unit := "B"
	for _, larger := range []string{"kB", "MB", "GB", "TB"} {
		if count >= 1000 {
			count, unit = count/1000, larger
		}
	}
	return fmt.Sprintf("%.4g %s", count, unit)
}

func newRestorePlanOutput(request *vaultv1.PlanRestoreRequest, plan *vaultv1.RestorePlan) *restorePlanOutput {
	output := &restorePlanOutput{
		restoreSpecificationOutput: newRestoreSpecificationOutput(request.GetSpecification()), restoreChangesOutput: newRestoreChangesOutput(plan.GetChanges()),
		RegrantedAccounts: append([]string{}, plan.GetRegrantedAccounts()...), listsAllAccounts: request.GetListAllRegrantedAccounts(),
		KeptRevocationCount: plan.GetKeptRevocationCount(), RegrantedAccountCount: plan.GetRegrantedAccountCount(),
		RegrantedAdminAccountCount: plan.GetRegrantedAdminAccountCount(), RegrantedAdminAccounts: append([]string{}, plan.GetRegrantedAdminAccounts()...),
		UndoneWrites: map[string]uint64{}, HistoryIncomplete: plan.GetHistoryIncomplete(), StaleSince: convertTimestamp(plan.GetStaleSince()),
		ReinstatedWrites: newReinstatedWritesOutput(plan), RemovedTokens: map[string]uint64{}, RequiresAcceptance: plan.GetRequiresAcceptance(),
		DescendantPrincipals: plan.GetDescendantPrincipals(),
	}
	output.JobID, output.ignoresJob = plan.GetJobId(), plan.GetJobId() != request.GetJobId()
	output.MatchedNothing = output.ChangedBy != "" && output.countRecords() == 0
	maps.Copy(output.UndoneWrites, plan.GetUndoneWrites())
	for issuer, count := range plan.GetRemovedTokens() {
		if output.RemovedTokens[issuer] = count; isOtherPrincipal(request.GetSpecification(), issuer) {
			output.LegitimateTokensRemoved += count
		}
	}
	return output
}

func (o *restorePlanOutput) printText(output io.Writer) {
	printFields(output, slices.Concat(o.restoreSpecificationOutput.listFields(), o.restoreChangesOutput.listFields("%d to recreate, %d to revert, %d to remove"), []field{
		{"Legitimate tokens to remove", formatNonzero(o.LegitimateTokensRemoved)},
		{"Revocations that stay", strconv.FormatUint(o.KeptRevocationCount, 10)},
		{"Accounts that regain access", strconv.FormatUint(o.RegrantedAccountCount, 10)},
	})...)
	if o.listsAllAccounts || o.RegrantedAccountCount <= maxPrintedAccounts {
		printRestoreList(output, []string{"ACCOUNT THAT REGAINS ACCESS"}, o.RegrantedAccountCount, convertAll(o.RegrantedAccounts, newSingleCellRow))
	} else {
		_, _ = fmt.Fprintln(output, "\n'tessaly restore plan --list-accounts' lists the accounts that regain access.")
	}
	printRestoreList(output, []string{"ADMIN ACCOUNT THAT REGAINS ACCESS"}, o.RegrantedAdminAccountCount, convertAll(o.RegrantedAdminAccounts, newSingleCellRow))
	principals := slices.SortedFunc(maps.Keys(o.UndoneWrites), func(left, right string) int {
		return cmp.Or(cmp.Compare(o.UndoneWrites[right], o.UndoneWrites[left]), cmp.Compare(left, right))
	})
	printRestoreList(output, []string{"PRINCIPAL", "WRITES TO UNDO"}, uint64(len(principals)), convertAll(principals, func(principal string) []string {
		description := o.PrincipalAccounts.describe(principal)
		if ancestor := o.DescendantPrincipals[principal]; ancestor != "" {
			description += ", which descends from " + ancestor
		}
		return []string{description, strconv.FormatUint(o.UndoneWrites[principal], 10)}
	}))
	o.ReinstatedWrites.printText(output)
	reinstatedPrincipals := append(o.ReinstatedWrites.listPrincipals(), o.listPossiblyReinstatedPrincipals()...)
	o.EarlierWrites.printText(output, reinstatedPrincipals, func(target timestamp) string { return "--to " + target.String() })
	if o.RequiresAcceptance {
		_, _ = fmt.Fprintln(output, "\nUndone writes of a blocked principal come back, or may do so. The approval requires --accept-reinstated-writes.")
	}
	if len(o.UnknownPrincipals) > 0 {
		_, _ = fmt.Fprintf(output, "\nWarning: the vault found neither a write nor a token of %s; check for a typing error.\n", formatList(o.UnknownPrincipals))
	}
	if o.MatchedNothing {
		_, _ = fmt.Fprintln(output, "\nWarning: nothing matched; check the principal, the range and the time.")
	}
	if o.ignoresJob || o.JobID != "" && o.HistoryIncomplete {
		_, _ = fmt.Fprintln(output, "\nThis plan may also count writes after the job's opening, which the job keeps.")
	}
	if o.HistoryIncomplete {
		_, _ = fmt.Fprintln(output, "\nThe vault lacks some entries after the target time, so it may undercount revocations and writes. Every revocation stays.")
	}
	if !time.Time(o.StaleSince).IsZero() {
		_, _ = fmt.Fprintf(output, "\nThe vault cannot reach the live cluster, so this plan omits the writes after %s.\n", o.StaleSince)
	}
}

func newSingleCellRow(cell string) []string { return []string{cell} }

// printRestoreList prints a list that may hold fewer rows than totalCount, or nothing if it is empty.
func printRestoreList(output io.Writer, header []string, totalCount uint64, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	_, _ = fmt.Fprintln(output)
	printTable(output, header, rows)
	if listedCount := uint64(len(rows)); totalCount > listedCount {
		_, _ = fmt.Fprintf(output, "and %d more\n", totalCount-listedCount)
	}
}

func newKeptWriteOutput(write *tessalyv1.KeptWrite) keptWriteOutput {
	return keptWriteOutput{Account: write.GetAccount(), TokenID: write.GetTokenId(), Field: write.GetField()}
}

func (o keptWriteOutput) listCells() []string { return []string{o.Account, o.TokenID, o.Field} }

// newRestoreOutput accepts a nil approval.
func newRestoreOutput(job *client.RestoreStatus, approval *vaultv1.GetApprovalResponse) *restoreOutput {
	report := job.GetReport()
	output := &restoreOutput{
		JobID: job.GetJobId(), State: formatEnum(job.GetState(), "RESTORE_STATE_"), restoreSpecificationOutput: newRestoreSpecificationOutput(job.GetSpecification()),
		OpenedBy: job.GetOpenedBy(), ApprovedBy: approval.GetApproval().GetApprovedBy(),
		OpenTime: convertTimestamp(job.GetOpenTime()), CloseTime: convertTimestamp(job.GetCloseTime()), CancelReason: job.GetCancelReason(),
		ShardCount: job.GetShardCount(), FinishedShardCount: job.GetFinishedShardCount(),
		restoreChangesOutput: newRestoreChangesOutput(report), TokensSkipped: report.GetTokensSkipped(),
		ConflictCount: report.GetConflictCount(), Conflicts: append([]string{}, report.GetConflicts()...), KeptWriteCount: report.GetKeptWriteCount(),
		KeptWrites:           convertAll(report.GetKeptWrites(), newKeptWriteOutput),
		OverriddenWriteCount: report.GetOverriddenWriteCount(), OverriddenWrites: convertAll(report.GetOverriddenWrites(), newKeptWriteOutput),
	}
	if job.GetCloseTime() == nil {
		output.Problems = approval.GetProblems()
	}
	return output
}

func (app *application) printRestore(job *client.RestoreStatus, approval *vaultv1.GetApprovalResponse) error {
	o := newRestoreOutput(job, approval)
	return app.printResult(o, func(output io.Writer) {
		printFields(output, slices.Concat([]field{
			{"Job", o.JobID}, {"State", fmt.Sprintf("%s (%d of %d shards finished)", o.State, o.FinishedShardCount, o.ShardCount)}, {"Reason", o.CancelReason},
		}, o.restoreSpecificationOutput.listFields(), []field{
			{"Opened by", o.OpenedBy}, {"Approved by", o.ApprovedBy}, {"Open time", o.OpenTime.String()}, {"Close time", o.CloseTime.String()},
		}, o.restoreChangesOutput.listFields("%d recreated, %d reverted, %d removed"), []field{{"Tokens skipped", formatNonzero(o.TokensSkipped)}})...)
		printRestoreList(output, []string{"ACCOUNT NOT FULLY RESTORED", "TOKEN", "KEPT"}, o.KeptWriteCount, convertAll(o.KeptWrites, keptWriteOutput.listCells))
		if slices.ContainsFunc(o.KeptWrites, func(write keptWriteOutput) bool { return write.Field == registry.KeptFederationRule }) {
			_, _ = fmt.Fprintln(output, "A federation_rule was not recreated, because another rule may have its name. See 'tessaly federation list'.")
		}
		printRestoreList(output, []string{"ACCOUNT WRITTEN DURING THE RESTORE", "TOKEN", "UNDONE"}, o.OverriddenWriteCount, convertAll(o.OverriddenWrites, keptWriteOutput.listCells))
		printRestoreList(output, []string{"ACCOUNT NOT RESTORED (UID CONFLICT)"}, o.ConflictCount, convertAll(o.Conflicts, newSingleCellRow))
		printRestoreList(output, []string{"PROBLEM"}, 0, convertAll(o.Problems, newSingleCellRow))
	})
}
