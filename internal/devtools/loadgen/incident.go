package loadgen

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/admission/cpushare"
)

const (
	// One token in revocationPeriod is revoked after the target time.
	revocationPeriod = 50
	// deleteBatchSize is the batch of the job that deletes accounts: 10 ms of work at 50,000 per second.
	deleteBatchSize = 500
	// maxInFlightBatches bounds the batches that an Incident has sent and that are not acknowledged.
	maxInFlightBatches = 12
	// maxInFlightDeleteBatches is larger, so that a slow acknowledgement does not lower the delete rate.
	maxInFlightDeleteBatches = 100
	// maxClockSkew is the largest difference between the clocks of shard leaders that the cluster allows.
	maxClockSkew = 100 * time.Millisecond
)

// Incident is a range of accounts and their tokens that is damaged and then restored. It keeps the expected
// state from its own requests and their acknowledgements, and reads nothing from the vault.
//
// Call Prepare, then DeleteAccounts or OverwriteDocuments, restore the prefix to TargetTime, and call Verify.
type Incident struct {
	options     IncidentOptions
	registry    *client.Client
	records     recordSource
	accountUIDs []uint64
	tokens      []incidentToken
	// lateTokens holds the secrets of the tokens issued after the target time, which a restore removes.
	lateTokens []string
	targetTime time.Time

	mutex          sync.Mutex
	lastCommitTime time.Time
	mismatches     Mismatches
}

type incidentToken struct{ secret, tokenID string }

// NewIncident writes nothing. registry needs every permission on the prefix, and no revocation limit.
func NewIncident(registry *client.Client, options IncidentOptions) *Incident {
	return &Incident{
		options: options, registry: registry, records: options.getRecords(),
		accountUIDs: make([]uint64, options.AccountCount), tokens: make([]incidentToken, options.CountTokens()),
	}
}

// TargetTime returns the commit time of the last write that a restore must keep.
func (i *Incident) TargetTime() time.Time { return i.targetTime }

// LastCommitTime returns the latest commit time of the incident's writes so far.
func (i *Incident) LastCommitTime() time.Time {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.lastCommitTime
}

// Prepare creates the records, which fixes the target time. It then revokes some tokens and issues others, so
// that a restore has later revocations to keep and later tokens to remove.
func (i *Incident) Prepare(ctx context.Context) error {
	documentBytes := i.options.DocumentBytes
	if err := i.writeAll(ctx, batchPlan{count: len(i.accountUIDs), documentBytes: documentBytes}, func(index int) client.Operation {
		return client.CreateAccount{
			Name: i.records.buildAccountName(index), Scopes: i.records.buildAccountScopes(index, 0), Document: i.options.buildDocument(index, accountDocument, documentBytes),
		}
	}, func(index int, result client.WriteResult) { i.accountUIDs[index] = result.AccountUID }); err != nil {
		return fmt.Errorf("create accounts: %w", err)
	}
	if err := i.writeAll(ctx, batchPlan{count: len(i.tokens), documentBytes: documentBytes}, func(index int) client.Operation {
		expected := i.options.buildToken(index)
		return client.IssueToken{
			Account: i.records.buildAccountName(expected.account), TTL: DatasetLifetime, Scopes: expected.scopes, Audiences: expected.audiences,
			Document: i.options.buildDocument(index, tokenDocument, documentBytes),
		}
	}, func(index int, result client.WriteResult) {
		i.tokens[index] = incidentToken{result.Token, result.TokenID}
	}); err != nil {
		return fmt.Errorf("issue tokens: %w", err)
	}
	i.targetTime = i.LastCommitTime()
	// A write through another gateway may otherwise get an earlier commit time on another shard.
	time.Sleep(maxClockSkew)

	i.lateTokens = make([]string, i.countRevokedTokens())
	if err := i.writeAll(ctx, batchPlan{count: len(i.lateTokens)}, func(index int) client.Operation {
		return client.IssueToken{Account: i.records.buildAccountName(i.options.buildToken(index * revocationPeriod).account), TTL: DatasetLifetime}
	}, func(index int, result client.WriteResult) { i.lateTokens[index] = result.Token }); err != nil {
		return fmt.Errorf("issue tokens after the target time: %w", err)
	}
	return i.revokeTokens(ctx, 0)
}

// DeleteAccounts deletes every account at ratePerSecond, and returns the time until the last acknowledgement.
// It then revokes further tokens, whose accounts are deleted at that point.
func (i *Incident) DeleteAccounts(ctx context.Context, ratePerSecond int) (time.Duration, error) {
	startTime := time.Now()
	if err := i.writeAll(ctx, batchPlan{count: len(i.accountUIDs), ratePerSecond: ratePerSecond}, func(index int) client.Operation {
		return client.DeleteAccount{Name: i.records.buildAccountName(index)}
	}, nil); err != nil {
		return 0, fmt.Errorf("delete accounts: %w", err)
	}
	return time.Since(startTime), i.revokeTokens(ctx, 1)
}

// OverwriteDocuments replaces every document with one of documentBytes, and then revokes further tokens.
func (i *Incident) OverwriteDocuments(ctx context.Context, documentBytes int) error {
	if err := i.writeAll(ctx, batchPlan{count: 2 * len(i.accountUIDs), documentBytes: documentBytes}, func(index int) client.Operation {
		if account := index / 2; index%2 == 0 {
			return client.UpdateAccount{Name: i.records.buildAccountName(account), Document: new(i.options.buildDocument(account, damagedAccountDocument, documentBytes))}
		}
		return client.UpdateToken{TokenID: i.tokens[index/2].tokenID, Document: i.options.buildDocument(index/2, damagedTokenDocument, documentBytes)}
	}, nil); err != nil {
		return fmt.Errorf("overwrite documents: %w", err)
	}
	return i.revokeTokens(ctx, 1)
}

func (i *Incident) countRevokedTokens() int {
	return divideRoundingUp(len(i.tokens), revocationPeriod)
}

// revokeTokens revokes the even (parity 0) or the odd (parity 1) ones among the tokens that get revoked.
func (i *Incident) revokeTokens(ctx context.Context, parity int) error {
	if err := i.writeAll(ctx, batchPlan{count: (i.countRevokedTokens() + 1 - parity) / 2}, func(index int) client.Operation {
		return client.RevokeToken{TokenID: i.tokens[(2*index+parity)*revocationPeriod].tokenID}
	}, nil); err != nil {
		return fmt.Errorf("revoke tokens: %w", err)
	}
	return nil
}

// batchPlan describes the operations with indexes 0 to count-1. A ratePerSecond of zero is unlimited.
type batchPlan struct {
	count, documentBytes, ratePerSecond int
}

// writeAll commits the planned operations in parallel batches, and passes each result to record unless that is nil.
func (i *Incident) writeAll(ctx context.Context, plan batchPlan, build func(index int) client.Operation, record func(index int, result client.WriteResult)) error {
	batchSize, workerCount := min(maxBatchOperationCount, maxBatchDocumentBytes/(plan.documentBytes+1)), maxInFlightBatches
	if plan.ratePerSecond > 0 {
		batchSize, workerCount = deleteBatchSize, maxInFlightDeleteBatches
	}
	// Generating documents on every core would delay the checks that this process times.
	var builders cpushare.Share
	startTime := time.Now()
	return runInParallel(ctx, (plan.count+batchSize-1)/batchSize, workerCount, func(ctx context.Context, batchIndex int) error {
		first := batchIndex * batchSize
		operations := make([]client.Operation, min(batchSize, plan.count-first))
		builders.Acquire()
		for offset := range operations {
			operations[offset] = build(first + offset)
		}
		builders.Release()
		if plan.ratePerSecond > 0 {
			// A batch is sent when its last operation is due, so the rate never exceeds the plan's.
			dueOffset := time.Duration(first+len(operations)) * time.Second / time.Duration(plan.ratePerSecond)
			if err := SleepUntil(ctx, startTime.Add(dueOffset)); err != nil {
				return err
			}
		}
		var results []client.BatchResult
		for offset, part := range splitBatch(operations) {
			partResults, err := i.registry.WriteBatch(ctx, part)
			if err != nil {
				return fmt.Errorf("first_index=%d: %w", first+offset, err)
			}
			results = append(results, partResults...)
		}
		i.mutex.Lock()
		defer i.mutex.Unlock()
		for offset, result := range results {
			if result.CommitTime.After(i.lastCommitTime) {
				i.lastCommitTime = result.CommitTime
			}
			if record != nil {
				record(first+offset, result.WriteResult)
			}
		}
		return nil
	})
}

// runInParallel calls run for the indexes 0 to count-1, in order of their start, until one call fails.
func runInParallel(ctx context.Context, count, workerCount int, run func(ctx context.Context, index int) error) error {
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, count) {
		group.Go(func() error {
			for index := int(startedCount.Add(1) - 1); index < count; index = int(startedCount.Add(1) - 1) {
				if err := run(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// SleepUntil returns ctx.Err() if ctx ends before deadline.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
