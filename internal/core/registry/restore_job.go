package registry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// The limits of a restore job.
const (
	MaxJobIDLength        = 64
	MaxOpenRestoreJobs    = 16
	MaxBlockedPrincipals  = 64
	MaxPrincipalLength    = 255
	MaxCancelReasonLength = 1024
	// MaxReportEntries bounds each list of a report. The counts are always complete.
	MaxReportEntries = 1000
)

var jobIDAlphabet = alphabet{"a letter, a digit or a hyphen", func(c byte) bool { return isAlphanumeric(c) || c == '-' }}

const restorePrincipalKind = "restore"

// GetRestorePrincipal returns the principal of the entries that apply a job.
func GetRestorePrincipal(jobID string) string { return restorePrincipalKind + ":" + jobID }

// IsRestorePrincipal reports whether principal is a result of GetRestorePrincipal.
func IsRestorePrincipal(principal string) bool {
	_, isRestore := CutRestorePrincipal(principal)
	return isRestore
}

// CutRestorePrincipal reverses GetRestorePrincipal.
func CutRestorePrincipal(principal string) (jobID string, isRestore bool) {
	return strings.CutPrefix(principal, restorePrincipalKind+":")
}

// ValidateJobID checks the ID of a restore job.
func ValidateJobID(jobID string) error {
	return validateText("job_id", jobID, MaxJobIDLength, jobIDAlphabet)
}

// ValidateRestoreSpecification checks a specification and returns its range.
func ValidateRestoreSpecification(specification *tessalyv1.RestoreSpecification) (NameRange, error) {
	if target := specification.GetTargetTime(); !target.IsValid() || target.GetSeconds() <= 0 {
		return NameRange{}, newArgumentError("target_time is missing or invalid")
	}
	principals := specification.GetBlockedPrincipals()
	if len(principals) > MaxBlockedPrincipals {
		return NameRange{}, newArgumentError("blocked_principals: count=%d, expected at most %d", len(principals), MaxBlockedPrincipals)
	}
	if descendants := specification.GetDescendantPrincipals(); len(descendants) > len(principals) ||
		slices.ContainsFunc(descendants, func(principal string) bool { return !slices.Contains(principals, principal) }) {
		return NameRange{}, newArgumentError("descendant_principals: expected a subset of blocked_principals")
	}
	changedBy := ListChangedByPrincipals(specification)
	if len(changedBy) > MaxBlockedPrincipals {
		return NameRange{}, newArgumentError("changed_by_principal: count=%d, expected at most %d", len(changedBy), MaxBlockedPrincipals)
	}
	for _, principal := range slices.Concat(principals, changedBy) {
		if err := ValidatePrincipalName(principal); err != nil {
			return NameRange{}, err
		}
	}
	if prefix := specification.GetRange().GetPrefix(); prefix != "" {
		if err := ValidatePrefixFilter(prefix); err != nil {
			return NameRange{}, err
		}
	}
	return ResolveKeyRange(specification.GetRange())
}

// ListChangedByPrincipals splits changed_by_principal. A node that knows only one principal refuses a list, whereas it
// would ignore a repeated field.
func ListChangedByPrincipals(specification *tessalyv1.RestoreSpecification) []string {
	if specification.GetChangedByPrincipal() == "" {
		return nil
	}
	return strings.Split(specification.GetChangedByPrincipal(), ",")
}

// CutTokenPrincipal returns the token ID of a principal that is a token, and any other text unchanged.
func CutTokenPrincipal(principal string) (tokenID string, isToken bool) {
	return strings.CutPrefix(principal, TokenPrincipalPrefix)
}

// CanIssueAdminTokens reports whether principal is an operator. The tokens of any other write only to their own accounts.
func CanIssueAdminTokens(principal string) bool { return strings.HasPrefix(principal, "operator:") }

// ValidatePrincipalName rejects a name that no principal can have, because it would silently match none.
func ValidatePrincipalName(principal string) error {
	if err := validateText("principal", principal, MaxPrincipalLength, labelAlphabet); err != nil {
		return err
	}
	switch kind, name, _ := strings.Cut(principal, ":"); {
	case kind == "token":
		_, err := ParseTokenID("principal", name)
		return err
	case kind == federationPrincipalKind && strings.Contains(name, ":") && !strings.Contains(name, ","):
		return nil
	case (kind == "operator" || kind == "client" || kind == restorePrincipalKind) && name != "":
		// This catches a list in one value, such as "client:a,client:b".
		return validateText("principal name", name, MaxPrincipalLength, nameAlphabet)
	default:
		return newArgumentError("principal=%q, expected operator:NAME, client:NAME, token:TOKEN_ID, federation:RULE:SUBJECT or restore:JOB_ID", principal)
	}
}

// IsRestoreJobOpen reports whether a shard's job still has its fence.
func IsRestoreJobOpen(job *logentry.RestoreJobRow) bool {
	return job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_OPEN || job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_APPLYING
}

// RestoreOutcome is the content of an entry for a restore job, and the reply to send after its release.
type RestoreOutcome struct {
	Outcome
	Response *nodepb.RestoreJobsResponse
}

// restorer holds the state of one call on a restore job. As in Evaluate, a rejection leaves no mutation
// and is part of the response, and only Reader.Get is used.
type restorer struct {
	transaction
	Environment
	operations []*logentry.OperationRecord
}

func newRestorer(reader Reader, environment Environment) *restorer {
	return &restorer{transaction: transaction{reader: reader}, Environment: environment}
}

func (r *restorer) buildOutcome(rejection error, jobs ...*logentry.RestoreJobRow) (RestoreOutcome, error) {
	if r.err != nil {
		return RestoreOutcome{}, fmt.Errorf("evaluate restore call: sequence=%d: %w", r.Sequence, r.err)
	}
	jobs = slices.DeleteFunc(jobs, func(job *logentry.RestoreJobRow) bool { return job == nil })
	return RestoreOutcome{
		Outcome:  Outcome{Mutations: r.mutations, Operations: r.operations},
		Response: &nodepb.RestoreJobsResponse{Error: apierror.ToProto(rejection), Jobs: jobs},
	}, nil
}

// recordOperation attributes the mutations from firstMutation on to a restore of name.
func (r *restorer) recordOperation(name string, firstMutation int) {
	count := uint32(len(r.mutations) - firstMutation)
	r.operations = append(r.operations, &logentry.OperationRecord{Type: logentry.OperationType_OPERATION_TYPE_RESTORE, Name: name, MutationCount: count})
}

// getReport returns the job's report for updating.
func getReport(job *logentry.RestoreJobRow) *tessalyv1.RestoreReport {
	if job.GetReport() == nil {
		job.Report = new(tessalyv1.RestoreReport)
	}
	return job.GetReport()
}

// getJob returns the shard's row of a job, or nil.
func (t *transaction) getJob(jobID string) *logentry.RestoreJobRow {
	job := new(logentry.RestoreJobRow)
	if !t.getRow(logentry.NameKey(logentry.KindRestoreJob, jobID), job) {
		return nil
	}
	return job
}

func (r *restorer) putJob(job *logentry.RestoreJobRow) {
	r.putRow(logentry.NameKey(logentry.KindRestoreJob, job.GetJobId()), job)
}

// findOpenJob returns a job with its fence. With an error, it returns the job if that exists.
func (r *restorer) findOpenJob(jobID string) (*logentry.RestoreJobRow, *logentry.RestoreFence, error) {
	if err := ValidateJobID(jobID); err != nil {
		return nil, nil, err
	}
	job := r.getJob(jobID)
	if job == nil {
		return nil, nil, apierror.New(reasonNotFound, "restore job=%s does not exist", jobID)
	}
	for _, fence := range r.getFences() {
		if fence.GetJobId() != jobID {
			continue
		}
		// The recovery may have lost applied steps and revocations, of which a sender in progress knows nothing.
		if r.getRecovery().GetStartSequence() > fence.GetSequence() {
			return job, nil, newPreconditionError("the shard was recovered after restore job=%s was opened; run the restore again", jobID)
		}
		return job, fence, nil
	}
	return job, nil, newClosedJobError(job)
}

func newClosedJobError(job *logentry.RestoreJobRow) error {
	if job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_CANCELLED {
		return newPreconditionError("restore job=%s was cancelled: %s", job.GetJobId(), job.GetCancelReason())
	}
	return newPreconditionError("restore job=%s has finished", job.GetJobId())
}

// OpenRestoreJob evaluates the fence entry of a job. A repeat with the same specification changes
// nothing.
func OpenRestoreJob(reader Reader, environment Environment, request *nodepb.OpenRestoreJobRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, rejection := r.openJob(request)
	return r.buildOutcome(rejection, job)
}

func (r *restorer) openJob(request *nodepb.OpenRestoreJobRequest) (*logentry.RestoreJobRow, error) {
	access, jobID, specification := NewAccess(request.GetPrincipal()), request.GetJobId(), request.GetSpecification()
	names, err := ValidateRestoreSpecification(specification)
	if err := cmp.Or(access.RequireOperator("open a restore"), ValidateJobID(jobID), err); err != nil {
		return nil, err
	}
	switch job := r.getJob(jobID); {
	case job == nil:
	case job.GetSpecification() != nil && !proto.Equal(job.GetSpecification(), specification):
		return nil, apierror.New(reasonAlreadyExists, "restore job=%s already exists with another specification", jobID)
	case job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_CANCELLED:
		return nil, newClosedJobError(job)
	default:
		return job, nil
	}
	if target := specification.GetTargetTime().AsTime(); !target.Before(time.Unix(0, r.CommitTime)) {
		return nil, newArgumentError("target_time=%s is in the future", target.Format(time.RFC3339Nano))
	}
	fences := r.getFences()
	for _, fence := range fences {
		if other := getFenceRange(fence); other.Overlaps(names) {
			return nil, newPreconditionError("range %s overlaps range %s of restore job=%s; wait for that job or cancel it", names, other, fence.GetJobId())
		}
	}
	if count := len(fences) + len(r.getBlocks()); count >= MaxOpenRestoreJobs {
		return nil, newPreconditionError("%d restore jobs are open, which is the limit; wait for one or cancel it", count)
	}
	job := &logentry.RestoreJobRow{
		JobId: jobID, Specification: specification, State: tessalyv1.RestoreState_RESTORE_STATE_OPEN,
		OpenedBy: access.principalName, FenceSequence: r.Sequence, FenceTime: r.CommitTime,
	}
	r.putJob(job)
	r.replaceFences(append(fences, &logentry.RestoreFence{
		JobId: jobID, Sequence: r.Sequence, Start: []byte(names.Start), End: []byte(names.End), BlockedPrincipals: specification.GetBlockedPrincipals(),
	}), r.getBlocks())
	return job, nil
}

// GetRestoreJobs returns one job, or all that are open or blocking, in an outcome without mutations.
func GetRestoreJobs(reader Reader, environment Environment, request *nodepb.GetRestoreJobsRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	if jobID := request.GetJobId(); jobID != "" {
		if err := ValidateJobID(jobID); err != nil {
			return r.buildOutcome(err)
		}
		return r.buildOutcome(nil, r.joinReportParts(r.getJob(jobID)))
	}
	var jobs []*logentry.RestoreJobRow
	for _, fence := range slices.Concat(r.getFences(), r.getBlocks()) {
		jobs = append(jobs, r.joinReportParts(r.getJob(fence.GetJobId())))
	}
	return r.buildOutcome(nil, jobs...)
}

// FinishRestoreJob evaluates the end of a job. A repeat changes nothing.
func FinishRestoreJob(reader Reader, environment Environment, request *nodepb.FinishRestoreJobRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, fence, rejection := r.findOpenJob(request.GetJobId())
	if job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_FINISHED {
		return r.buildOutcome(nil, job)
	}
	if rejection == nil {
		if job.Blocking = request.GetKeepBlock() && len(fence.GetBlockedPrincipals()) > 0; job.GetBlocking() {
			// closeJob writes the row.
			r.restoreBlocks = append(r.getBlocks(), fence)
		}
		r.reportPendingWrites(r.joinReportParts(job), fence)
		r.closeJob(job, tessalyv1.RestoreState_RESTORE_STATE_FINISHED)
	}
	return r.buildOutcome(rejection, job)
}

// CancelRestoreJob evaluates the cancellation of a job. A closed job only loses its block, and an unknown
// one is recorded as cancelled, so that a delayed open cannot leave a fence behind.
func CancelRestoreJob(reader Reader, environment Environment, request *nodepb.CancelRestoreJobRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	if err := ValidateJobID(request.GetJobId()); err != nil {
		return r.buildOutcome(err)
	}
	if length := len(request.GetReason()); length > MaxCancelReasonLength {
		return r.buildOutcome(newArgumentError("reason: length=%d, expected at most %d bytes", length, MaxCancelReasonLength))
	}
	job := r.getJob(request.GetJobId())
	if job == nil {
		job = &logentry.RestoreJobRow{JobId: request.GetJobId()}
	} else if !IsRestoreJobOpen(job) {
		if job.GetBlocking() {
			job.Blocking = false
			r.replaceFences(r.getFences(), deleteJobFence(r.getBlocks(), job))
			r.putJob(job)
		}
		return r.buildOutcome(nil, job)
	}
	job.CancelReason, job.AwaitsAuthorizedWrites = request.GetReason(), job.GetChangedAdminAccount()
	r.closeJob(r.joinReportParts(job), tessalyv1.RestoreState_RESTORE_STATE_CANCELLED)
	return r.buildOutcome(nil, job)
}

// CompleteCancellation evaluates the end of a cancelled job's wait for authorized writes. A repeat changes nothing.
func CompleteCancellation(reader Reader, environment Environment, request *nodepb.GetRestoreJobsRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job := r.getJob(request.GetJobId())
	if job.GetAwaitsAuthorizedWrites() {
		job.AwaitsAuthorizedWrites, job.CloseTime = false, r.CommitTime
		r.putJob(job)
	}
	return r.buildOutcome(nil, job)
}

// closeJob takes a job whose report has passed joinReportParts.
func (r *restorer) closeJob(job *logentry.RestoreJobRow, state tessalyv1.RestoreState) {
	if IsRestoreJobOpen(job) {
		r.replaceFences(deleteJobFence(r.getFences(), job), r.getBlocks())
		r.deleteRange(logentry.FencedWriteKey(job.GetFenceSequence(), nil), logentry.FencedWriteKey(job.GetFenceSequence()+1, nil))
	}
	job.State, job.CloseTime = state, r.CommitTime
	r.putJob(job)
}

func deleteJobFence(fences []*logentry.RestoreFence, job *logentry.RestoreJobRow) []*logentry.RestoreFence {
	return slices.DeleteFunc(fences, func(fence *logentry.RestoreFence) bool { return fence.GetJobId() == job.GetJobId() })
}
