package cli

import (
	"context"
	"maps"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// addJobAlternative adds --job to a command of setRestoreAction. It replaces the flags that describe a restore, and calls run
// with the job's specification.
func addJobAlternative(app *application, command *cobra.Command, jobID *string, run func(context.Context, *restoreSession, *tessalyv1.RestoreSpecification) error) {
	command.Flags().StringVar(jobID, "job", "", "the `ID` of an open job, instead of a range, a time and principals")
	delete(command.Flags().Lookup("to").Annotations, cobra.BashCompOneRequiredFlag)
	command.MarkFlagsOneRequired("to", "job")
	for _, name := range []string{"to", "all", "prefix", "start", "end", "changed-by", "block"} {
		command.MarkFlagsMutuallyExclusive(name, "job")
	}
	runWithFlags := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *jobID == "" {
			return runWithFlags(command, args)
		} else if err := validateJobArgument(command, []string{*jobID}); err != nil {
			return err
		}
		return app.runRestoreSession(vaultAuthority, func(s *restoreSession) error {
			job, err := s.getRestore(command.Context(), *jobID)
			if err != nil {
				return err
			}
			return run(command.Context(), s, job.GetSpecification())
		})
	}
}

// confirmFencedPlan returns the plan of a job that has just been opened. The job also undoes the writes since the plan that the
// operator has confirmed, so it asks again if there are any. With --yes nobody has reviewed a plan, and it returns confirmed.
func (s *restoreSession) confirmFencedPlan(ctx context.Context, jobID string, specification *tessalyv1.RestoreSpecification, confirmed *vaultv1.RestorePlan,
) (*vaultv1.RestorePlan, error) {
	if s.app.assumeYes || !isTerminal(s.app.stdin) {
		return confirmed, nil
	}
	plan, output, err := s.reviewRestore(ctx, &vaultv1.PlanRestoreRequest{Specification: specification, JobId: jobID})
	if err != nil || proto.Equal(plan.GetChanges(), confirmed.GetChanges()) && maps.Equal(plan.GetUndoneWrites(), confirmed.GetUndoneWrites()) {
		return plan, err
	}
	s.app.printProgress("The range was written between the plan and the opening. This is what job %s changes:", jobID)
	output.printText(s.app.stderr)
	return plan, s.app.confirm(ctx, "Approve this restore%s?", output.formatReinstatementClause())
}
