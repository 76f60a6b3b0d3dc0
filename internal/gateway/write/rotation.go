package write

import (
	"cmp"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// maxConcurrentLifetimeReads bounds the reads of one batch of rotations.
const maxConcurrentLifetimeReads = 16

// listRotationsWithoutLifetime returns the rotations that have neither a ttl nor a new ID.
func listRotationsWithoutLifetime(operations []*tessalyv1.Operation) (rotations []*tessalyv1.RotateTokenRequest) {
	for _, operation := range operations {
		if rotation := operation.GetRotateToken(); rotation != nil && rotation.GetTtl() == nil && rotation.GetNewTokenId() == "" {
			rotations = append(rotations, rotation)
		}
	}
	return rotations
}

// fillRotationLifetimes gives each rotation the lifetime of its old token. The shard cannot do that, because the new ID
// contains the expiry. A token's times are immutable, so the write needs no condition.
func (c *writeCall) fillRotationLifetimes(rotations []*tessalyv1.RotateTokenRequest) error {
	if len(rotations) == 0 {
		return nil
	}
	// The reads have the priority of revocations, so the rate limit must bound them. A request that is rejected as a whole is not charged.
	for _, step := range [...]func() error{c.validateCopies, c.chargeRevocations} {
		if err := step(); err != nil {
			return err
		}
	}
	writer, principal, newIDs := c.writer, c.principal, make(map[string]bool)
	for _, operation := range c.operations {
		newIDs[cmp.Or(operation.GetIssueToken().GetTokenId(), operation.GetRotateToken().GetNewTokenId())] = true
	}
	c.filledRotations = make(map[*tessalyv1.RotateTokenRequest]bool, len(rotations))
	group, groupContext := errgroup.WithContext(c.ctx)
	group.SetLimit(maxConcurrentLifetimeReads)
	for _, rotation := range rotations {
		c.filledRotations[rotation] = true
		group.Go(func() error {
			id, err := token.ParseID(rotation.GetTokenId())
			if err != nil {
				return nil //nolint:nilerr // PrepareOperation reports it.
			}
			times, err := writer.options.State.ReadTokenTimes(groupContext, principal, id)
			var ttl time.Duration
			ttl, rotation.NewTokenId = registry.PlanReplacement(
				id, times, newIDs[rotation.GetTokenId()], writer.readWriteTime(), writer.options.Topology.GetMaxTokenLifetime())
			if ttl > 0 {
				rotation.Ttl = durationpb.New(ttl)
			}
			return ignoreTokenRejection(err)
		})
	}
	return group.Wait()
}

// ignoreTokenRejection drops an error of ReadTokenTimes for which the shard rejects that token's operation alone.
func ignoreTokenRejection(err error) error {
	if reason := apierror.ReasonOf(err); reason == tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND || reason == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
		return nil
	}
	return err
}
