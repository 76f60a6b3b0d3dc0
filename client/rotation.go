package client

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// maxConcurrentLifetimeReads bounds the reads of one batch of rotations.
const maxConcurrentLifetimeReads = 16

// findOpenRotation returns the operation if it is a rotation that names neither a TTL nor a new token.
func findOpenRotation(operation Operation) (rotation RotateToken, found bool) {
	if pointer, isPointer := operation.(*RotateToken); isPointer {
		operation = *pointer
	}
	rotation, found = operation.(RotateToken)
	return rotation, found && rotation.TTL == 0 && rotation.NewTokenID == ""
}

// getSuppliedTokenID returns the ID of the new token, if the operation's caller has generated one.
func getSuppliedTokenID(operation Operation) string {
	switch operation := operation.(type) {
	case IssueToken:
		return operation.TokenID
	case *IssueToken:
		return operation.TokenID
	case RotateToken:
		return operation.NewTokenID
	case *RotateToken:
		return operation.NewTokenID
	default:
		return ""
	}
}

// fillLifetime gives a rotation that names no lifetime that of its old token. The client needs it before the write,
// because it generates the new token, which contains its expiry. newIDs has the IDs that the batch's caller has generated.
func (c *Client) fillLifetime(ctx context.Context, operation Operation, newIDs map[string]bool) (Operation, error) {
	rotation, found := findOpenRotation(operation)
	if !found {
		return operation, nil
	}
	id, err := parseTokenID(rotation.TokenID)
	if err != nil {
		return nil, err
	}
	var record *tessalyv1.Token
	failure := c.runWithRetries(ctx, func(ctx context.Context, connection *attempt) (err error) {
		connection.useRevocationConnection()
		record, err = tessalyv1.NewRegistryServiceClient(connection).GetToken(ctx, &tessalyv1.GetTokenRequest{TokenId: rotation.TokenID, TimesOnly: true})
		return err
	})
	if failure != nil && failure.Reason != ReasonNotFound {
		failure.Message = "read the old token's lifetime, because the rotation has no TTL: " + failure.Message
		return nil, failure
	}
	rotation.TTL, rotation.NewTokenID = registry.PlanReplacement(id, record, newIDs[rotation.TokenID], time.Now(), 0)
	return rotation, nil
}

// fillLifetimes is fillLifetime for a batch. It does not modify operations.
func (c *Client) fillLifetimes(ctx context.Context, operations []Operation) ([]Operation, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentLifetimeReads)
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	filled, newIDs := slices.Clone(operations), make(map[string]bool)
	for _, operation := range operations {
		if id := getSuppliedTokenID(operation); id != "" {
			newIDs[id] = true
		}
	}
	for index, operation := range operations {
		if _, found := findOpenRotation(operation); found {
			group.Go(func() (err error) {
				filled[index], err = c.fillLifetime(ctx, operation, newIDs)
				return err
			})
		}
	}
	return filled, group.Wait()
}
