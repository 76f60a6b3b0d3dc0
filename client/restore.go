package client

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// restoreJobIDLength is the number of base-32 digits in a generated job ID.
const restoreJobIDLength = 16

// RestoreStatus is the state and the report of a restore job.
type RestoreStatus = tessalyv1.RestoreStatus

// Restore describes a restore job.
type Restore struct {
	Range KeyRange
	// AllowUnboundedRange permits a Range without a Prefix whose Start or End is empty. With neither, it holds every name.
	AllowUnboundedRange bool
	// TargetTime is inclusive: the range returns to the state committed at or before it.
	TargetTime time.Time
	// ChangedBy, unless empty, limits the job to the accounts that this principal changed after TargetTime.
	// Commas separate several principals.
	ChangedBy string
	// BlockedPrincipals may not write in the range while the job is open.
	BlockedPrincipals []string
	// DescendantPrincipals are the tokens in BlockedPrincipals that are there only because they descend from another one since
	// TargetTime. Unlike the account of another blocked token, theirs gets its access back.
	DescendantPrincipals []string
}

// BuildSpecification returns the wire form, which the vault's API takes too.
func (r Restore) BuildSpecification() *tessalyv1.RestoreSpecification {
	return &tessalyv1.RestoreSpecification{
		Range:      &tessalyv1.KeyRange{Prefix: r.Range.Prefix, Start: r.Range.Start, End: r.Range.End},
		TargetTime: timestamppb.New(r.TargetTime), ChangedByPrincipal: r.ChangedBy, BlockedPrincipals: r.BlockedPrincipals,
		DescendantPrincipals: r.DescendantPrincipals,
	}
}

// GenerateRestoreJobID returns a random ID for OpenRestore.
func GenerateRestoreJobID() string {
	return "restore-" + strings.ToLower(rand.Text()[:restoreJobIDLength])
}

// OpenRestore fences the range on every shard. No record changes until a vault operator approves the job. After
// a failure with ReasonUnavailable the job may be open, so repeat the call with the same jobID or cancel the
// job. Like the other restore calls, it requires an operator certificate.
func (c *Client) OpenRestore(ctx context.Context, jobID string, restore Restore) (*RestoreStatus, error) {
	if jobID == "" {
		// The server would generate a new ID for each retry.
		return nil, newError(ReasonInvalidArgument, "job_id is empty, expected an ID such as that of GenerateRestoreJobID")
	}
	request := &tessalyv1.OpenRestoreRequest{JobId: jobID, Specification: restore.BuildSpecification(), AllowUnboundedRange: restore.AllowUnboundedRange}
	return c.getRestoreChangeService().OpenRestore(ctx, request)
}

// GetRestore returns the status of a job, open or closed.
func (c *Client) GetRestore(ctx context.Context, jobID string) (*RestoreStatus, error) {
	return c.getRestoreService().GetRestore(ctx, &tessalyv1.GetRestoreRequest{JobId: jobID})
}

// ListRestores returns the jobs that are open on at least one shard.
func (c *Client) ListRestores(ctx context.Context) ([]*RestoreStatus, error) {
	response, err := c.getRestoreService().ListRestores(ctx, new(tessalyv1.ListRestoresRequest))
	return response.GetRestores(), err
}

// CancelRestore closes a job on every shard that has not finished it. What was applied stays.
func (c *Client) CancelRestore(ctx context.Context, jobID string) (*RestoreStatus, error) {
	return c.getRestoreChangeService().CancelRestore(ctx, &tessalyv1.CancelRestoreRequest{JobId: jobID})
}

func (c *Client) getRestoreService() tessalyv1.RestoreServiceClient {
	return tessalyv1.NewRestoreServiceClient(c.Connection())
}

func (c *Client) getRestoreChangeService() tessalyv1.RestoreServiceClient {
	return tessalyv1.NewRestoreServiceClient(failoverConnection{client: c, hasUnrecordedRejections: true})
}
