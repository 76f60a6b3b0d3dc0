package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
)

func newRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Roll a range of accounts back to an earlier time",
		Long: `Roll a range of accounts, with their tokens and documents, back to a time in the vault's history while the
cluster serves. No restore undoes a revocation.

A restore takes two authorities: a live operator opens it (--config), and a vault operator approves it
(--vault-config). 'run' does both.`,
		Example: `  tessaly restore plan --prefix payments/ --to '10m ago'
  tessaly restore run --prefix payments/ --to 2027-01-07T14:30:00Z`,
	}
	command.AddCommand(
		newRestorePlanCommand(app),
		newRestoreOpenCommand(app),
		newRestoreApproveCommand(app),
		newRestoreRunCommand(app),
		newRestoreStatusCommand(app),
		newRestoreCancelCommand(app),
	)
	return command
}

// setRestoreAction gives command the flags that describe a restore, and an action on that restore.
func setRestoreAction(app *application, command *cobra.Command, authority restoreAuthority, run func(context.Context, *restoreSession, client.Restore) error) {
	var flags restoreFlags
	flags.register(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		restore, err := flags.buildRestore()
		if err != nil {
			return err
		}
		return app.runRestoreSession(authority, func(s *restoreSession) error { return run(command.Context(), s, restore) })
	}
}

func newRestorePlanCommand(app *application) *cobra.Command {
	var listsAccounts, allowsUncheckedImage bool
	var diffPath, jobID string
	command := &cobra.Command{
		Use:   "plan " + restoreUsage,
		Short: "Show what a restore would change",
		Long: `Show what a restore would change, and write nothing. It needs only the vault operator's profile. With --job instead
of a range and a time, show what that job changes: the difference between its target time and its opening.`,
		Example: `  tessaly restore plan --prefix payments/ --to '10m ago'
  tessaly restore plan --all --to 2027-01-07T14:30:00Z --changed-by client:cleanup --diff-file diff.jsonl`,
	}
	command.Flags().StringVar(&diffPath, "diff-file", "", "create this `file` with one JSON line for each record that changes, and who wrote it")
	command.Flags().BoolVar(&listsAccounts, "list-accounts", false, "list every account that regains access")
	registerUncheckedImageFlag(command, &allowsUncheckedImage)
	printPlan := func(ctx context.Context, s *restoreSession, specification *tessalyv1.RestoreSpecification) error {
		s.allowsUncheckedImage = allowsUncheckedImage
		request := &vaultv1.PlanRestoreRequest{Specification: specification, JobId: jobID, ListAllRegrantedAccounts: listsAccounts}
		var output *restorePlanOutput
		var err error
		if diffPath == "" {
			_, output, err = s.reviewRestore(ctx, request)
		} else {
			output, err = s.reviewRestoreWithDiff(ctx, request, diffPath)
		}
		if err != nil {
			return err
		}
		return app.printResult(output, output.printText)
	}
	setRestoreAction(app, command, vaultAuthority, func(ctx context.Context, s *restoreSession, restore client.Restore) error {
		return printPlan(ctx, s, restore.BuildSpecification())
	})
	addJobAlternative(app, command, &jobID, printPlan)
	return command
}

func newRestoreOpenCommand(app *application) *cobra.Command {
	var jobID string
	command := &cobra.Command{
		Use:   "open " + restoreUsage,
		Short: "Open a restore job, for a vault operator to approve",
		Long: `Open a restore job. It needs only the live operator's profile, and changes no record until a vault operator
approves it. Writes from now on take precedence over the restore.`,
		Example: `  tessaly restore open --prefix payments/ --to 2027-01-07T14:30:00Z --block client:cleanup`,
	}
	command.Flags().StringVar(&jobID, "job", "", "the job's `ID`, which makes the command safe to repeat (default random)")
	setRestoreAction(app, command, liveAuthorityWithHistory, func(ctx context.Context, s *restoreSession, restore client.Restore) error {
		if err := s.completeBlocks(ctx, jobID, &restore); errors.Is(err, errIncompleteBlock) {
			return fmt.Errorf("%w; no job was opened: repeat the command when the vault is current, or omit the vault profile to block only the named principals", err)
		} else if err != nil {
			return err
		}
		if err := app.confirm(ctx, "Open a restore of %s?", newRestoreSpecificationOutput(restore.BuildSpecification())); err != nil {
			return err
		}
		job, err := s.openRestore(ctx, jobID, restore)
		if err != nil {
			return err
		}
		app.printProgress("A vault operator continues with: tessaly restore approve %s", job.GetJobId())
		return app.printRestore(job, nil)
	})
	return command
}

func newRestoreApproveCommand(app *application) *cobra.Command {
	var waits, allowsMissingCopies, allowsUncheckedImage, acceptsReinstatedWrites bool
	command := &cobra.Command{
		Use:   "approve JOB",
		Short: "Approve an open restore job, which the vault then applies",
		Long: `Show the plan of an open job and approve exactly that job. It needs only the vault operator's profile. At a
terminal it asks for confirmation. The vault then applies the job by itself.`,
		Example: `  tessaly restore approve restore-5k2hx7qbm3wz4d6a --wait`,
		Args:    cobra.MatchAll(cobra.ExactArgs(1), validateJobArgument),
		RunE: func(command *cobra.Command, args []string) error {
			return app.runRestoreSession(vaultAuthority, func(s *restoreSession) error {
				s.allowsMissingCopies, s.allowsUncheckedImage, s.acceptsReinstatedWrites = allowsMissingCopies, allowsUncheckedImage, acceptsReinstatedWrites
				if err := s.reviewAndApprove(command.Context(), args[0]); err != nil {
					return err
				}
				return s.reportRestore(command.Context(), args[0], waits)
			})
		},
	}
	registerWaitFlag(command, &waits)
	registerMissingCopiesFlag(command, &allowsMissingCopies)
	registerAcceptanceFlag(command, &acceptsReinstatedWrites)
	registerUncheckedImageFlag(command, &allowsUncheckedImage)
	return command
}

func registerUncheckedImageFlag(command *cobra.Command, allowsUncheckedImage *bool) {
	command.Flags().BoolVar(allowsUncheckedImage, "allow-unchecked-image", false, "accept unverified history, which rests on an earlier release's image and may be wrong")
}

func registerMissingCopiesFlag(command *cobra.Command, allowsMissingCopies *bool) {
	command.Flags().BoolVar(allowsMissingCopies, "allow-missing-copies", false, "continue without an unreachable copy of the revocations that a recovery lost")
}

func registerAcceptanceFlag(command *cobra.Command, acceptsReinstatedWrites *bool) {
	command.Flags().BoolVar(acceptsReinstatedWrites, "accept-reinstated-writes", false, "let undone writes of a --block principal come back, also if the history is incomplete")
}

func (s *restoreSession) reviewAndApprove(ctx context.Context, jobID string) error {
	job, err := s.getRestore(ctx, jobID)
	if err != nil {
		return err
	}
	if err := checkNotCancelled(job); err != nil {
		return err
	}
	plan, output, err := s.reviewRestore(ctx, &vaultv1.PlanRestoreRequest{Specification: job.GetSpecification(), JobId: jobID})
	if err != nil {
		return err
	}
	s.app.printProgress("Job %s was opened by %s at %s.", jobID, job.GetOpenedBy(), convertTimestamp(job.GetOpenTime()))
	output.printText(s.app.stderr)
	// A script that names the job has made the decision already.
	if isTerminal(s.app.stdin) {
		if err := s.app.confirm(ctx, "Approve this restore%s?", output.formatReinstatementClause()); err != nil {
			return err
		}
	}
	return s.approveRestore(ctx, jobID, job.GetSpecification(), plan)
}

func newRestoreRunCommand(app *application) *cobra.Command {
	var allowsMissingCopies, allowsUncheckedImage, acceptsReinstatedWrites bool
	command := &cobra.Command{
		Use:   "run " + restoreUsage,
		Short: "Plan, open and approve a restore, and wait for it",
		Long: `Show the plan, ask for confirmation, open and approve the job, and wait until every shard has finished. It needs
both profiles. An interrupt ends the wait, not the job.

The exit code is 1 if the job failed or was cancelled, or left an account because its name was given to another account
during the restore.`,
		Example: `  tessaly restore run --prefix payments/ --to '10m ago'
  tessaly restore run --start a --end m --to '2027-01-07 15:30:00+01:00' --yes --json`,
	}
	setRestoreAction(app, command, bothAuthorities, func(ctx context.Context, s *restoreSession, restore client.Restore) error {
		s.allowsMissingCopies, s.allowsUncheckedImage, s.acceptsReinstatedWrites = allowsMissingCopies, allowsUncheckedImage, acceptsReinstatedWrites
		return s.runRestore(ctx, restore)
	})
	registerMissingCopiesFlag(command, &allowsMissingCopies)
	registerAcceptanceFlag(command, &acceptsReinstatedWrites)
	registerUncheckedImageFlag(command, &allowsUncheckedImage)
	return command
}

func (s *restoreSession) runRestore(ctx context.Context, restore client.Restore) error {
	// The plan explains an incomplete history in more detail, so its errors come first.
	blockErr := s.blockDescendants(ctx, &restore)
	if blockErr != nil && !errors.Is(blockErr, errIncompleteBlock) {
		return blockErr
	}
	specification := restore.BuildSpecification()
	plan, output, err := s.reviewRestore(ctx, &vaultv1.PlanRestoreRequest{Specification: specification})
	if err != nil {
		return err
	}
	output.printText(s.app.stderr)
	if plan.GetStaleSince() != nil {
		return withExitCode(exitUnavailable, errors.New("no copy of the vault reaches every shard of the live cluster; no job was opened"))
	}
	if blockErr != nil && !s.acceptsReinstatedWrites {
		return fmt.Errorf("%w; no job was opened: repeat the command when the vault is current, or pass --accept-reinstated-writes to accept "+
			"an incomplete history, and the writes of the tokens that it lacks", blockErr)
	} else if blockErr != nil {
		s.app.printProgress("Warning: the job may not block every admin token: %v", blockErr)
	}
	if err := s.checkAcceptance(plan); err != nil {
		return err
	}
	if err := s.app.confirm(ctx, "Restore %s%s?", newRestoreSpecificationOutput(specification), output.formatReinstatementClause()); err != nil {
		return err
	}
	job, err := s.applyRestore(ctx, restore, plan)
	if err != nil {
		return err
	}
	return s.printFinalReport(ctx, job)
}

// applyRestore opens and approves a job, and returns it once it is closed.
func (s *restoreSession) applyRestore(ctx context.Context, restore client.Restore, plan *vaultv1.RestorePlan) (*client.RestoreStatus, error) {
	opened, err := s.openRestore(ctx, "", restore)
	if err != nil {
		return nil, err
	}
	jobID := opened.GetJobId()
	s.app.printProgress("Opened job %s.", jobID)
	if plan, err = s.confirmFencedPlan(ctx, jobID, restore.BuildSpecification(), plan); err != nil {
		s.cancelRefusedRestore(context.WithoutCancel(ctx), jobID)
		return nil, err
	}
	// The approval names the confirmed specification, not the one that the live cluster returned.
	if err := s.approveRestore(ctx, jobID, restore.BuildSpecification(), plan); err != nil {
		if getExitCode(err) != exitUnavailable {
			s.cancelRefusedRestore(ctx, jobID)
		}
		return nil, err
	}
	job, err := s.waitForRestore(ctx, jobID, &vaultv1.RestoreApproval{PlannedChanges: plan.GetChanges()})
	if errors.Is(err, errNoCopyCanApply) {
		s.cancelRefusedRestore(ctx, jobID)
	}
	return job, err
}

func (s *restoreSession) cancelRefusedRestore(ctx context.Context, jobID string) {
	if _, err := s.cancelRestore(ctx, jobID); err != nil {
		s.app.printProgress("Warning: job %s was refused, but is still open: %v", jobID, err)
	} else {
		s.app.printProgress("Cancelled job %s.", jobID)
	}
}

func newRestoreStatusCommand(app *application) *cobra.Command {
	var waits bool
	command := &cobra.Command{
		Use:   "status [JOB]",
		Short: "Show a restore job, or list the open ones",
		Long: `Show a job's state and report, with either profile. The vault operator's adds who approved the job and why it
is stalled, if it is. Without JOB, list the open jobs.`,
		Example: `  tessaly restore status
  tessaly restore status restore-5k2hx7qbm3wz4d6a --wait`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), validateJobArgument),
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) == 1 {
				return app.runRestoreSession(eitherAuthority, func(s *restoreSession) error { return s.reportRestore(command.Context(), args[0], waits) })
			} else if waits {
				return newUsageError("--wait requires JOB")
			}
			return app.runRestoreSession(eitherAuthority, func(s *restoreSession) error { return s.listRestores(command.Context()) })
		},
	}
	registerWaitFlag(command, &waits)
	return command
}

func registerWaitFlag(command *cobra.Command, waits *bool) {
	command.Flags().BoolVar(waits, "wait", false, "wait until the job is closed, and exit as 'restore run' does")
}

func (s *restoreSession) reportRestore(ctx context.Context, jobID string, waits bool) error {
	approval := s.readApproval(ctx, jobID)
	if waits {
		job, err := s.waitForRestore(ctx, jobID, approval.GetApproval())
		if err != nil {
			return err
		}
		return s.printFinalReport(ctx, job)
	}
	job, err := s.getRestore(ctx, jobID)
	if err != nil {
		return err
	}
	return s.app.printRestore(job, approval)
}

func (s *restoreSession) listRestores(ctx context.Context) error {
	jobs, err := s.findOpenRestores(ctx)
	if err != nil {
		return err
	}
	outputs := convertAll(jobs, func(job *client.RestoreStatus) *restoreOutput { return newRestoreOutput(job, nil) })
	return s.app.printResult(map[string]any{"restores": outputs}, func(output io.Writer) {
		printTable(output, []string{"JOB", "STATE", "OPENED BY", "RESTORES"}, convertAll(outputs, func(job *restoreOutput) []string {
			return []string{job.JobID, job.State, job.OpenedBy, job.String()}
		}))
	})
}

func newRestoreCancelCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel JOB",
		Short: "Stop a restore job",
		Long: `Stop a job, with either profile. What it has applied stays; to undo that too, restore the same range to the
job's open time. The exit code is 1 if the job had already finished.`,
		Example: `  tessaly restore cancel restore-5k2hx7qbm3wz4d6a`,
		Args:    cobra.MatchAll(cobra.ExactArgs(1), validateJobArgument),
		RunE: func(command *cobra.Command, args []string) error {
			return app.runRestoreSession(eitherAuthority, func(s *restoreSession) error {
				job, err := s.cancelRestore(command.Context(), args[0])
				if err != nil {
					return err
				}
				if err := app.printRestore(job, nil); err != nil || checkNotCancelled(job) != nil {
					return err
				}
				return fmt.Errorf("restore job=%s had already finished", job.GetJobId())
			})
		},
	}
}
