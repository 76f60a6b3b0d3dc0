package client

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// maxConcurrentLifetimeReads bounds the reads of one batch.
const maxConcurrentLifetimeReads = 16

// findOpenRotation returns the operation if it is a rotation that names neither a TTL nor a new token.
func findOpenRotation(operation Operation) (rotation RotateToken, found bool) {
	if pointer, isPointer := operation.(*RotateToken); isPointer {
		operation = *pointer
	}
	rotation, found = operation.(RotateToken)
	return rotation, found && rotation.TTL == 0 && rotation.NewTokenID == ""
}

// findOpenSecret returns the operation if it issues a client secret, and names neither a TTL nor a token.
func findOpenSecret(operation Operation) (issuance IssueToken, found bool) {
	if pointer, isPointer := operation.(*IssueToken); isPointer {
		operation = *pointer
	}
	issuance, found = operation.(IssueToken)
	return issuance, found && issuance.ClientSecret && issuance.TTL == 0 && issuance.TokenID == ""
}

// fillSecretLifetime gives a client secret its default lifetime, which depends on the cluster's limit.
func (c *Client) fillSecretLifetime(ctx context.Context, issuance IssueToken) (Operation, error) {
	var response *tessalyv1.ListEndpointsResponse
	if failure := c.runWithRetries(ctx, func(ctx context.Context, connection *attempt) (err error) {
		response, err = tessalyv1.NewClusterServiceClient(connection).ListEndpoints(ctx, new(tessalyv1.ListEndpointsRequest))
		return err
	}); failure != nil {
		failure.Message = "read the cluster's longest lifetime, because the client secret has no TTL: " + failure.Message
		return nil, failure
	}
	issuance.TTL = registry.ComputeClientSecretLifetime(time.Duration(response.GetMaxTokenLifetimeSeconds()) * time.Second)
	return issuance, nil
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

// fillLifetime gives a rotation that names no lifetime that of its old token, and a client secret its default. The client needs it
// before the write, because it generates the new token, which contains its expiry. newIDs has the IDs that the batch's caller has generated.
func (c *Client) fillLifetime(ctx context.Context, operation Operation, newIDs map[string]bool) (Operation, error) {
	if issuance, found := findOpenSecret(operation); found {
		return c.fillSecretLifetime(ctx, issuance)
	}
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
		_, isOpenSecret := findOpenSecret(operation)
		if _, isOpenRotation := findOpenRotation(operation); isOpenRotation || isOpenSecret {
			group.Go(func() (err error) {
				filled[index], err = c.fillLifetime(ctx, operation, newIDs)
				return err
			})
		}
	}
	return filled, group.Wait()
}
