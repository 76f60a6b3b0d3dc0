package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// DatasetLifetime is the lifetime for the tokens of a new dataset.
	DatasetLifetime = 12 * time.Hour
	// minRemainingLifetime is what a dataset needs at the start of a load, which must not run longer.
	minRemainingLifetime = 2 * time.Hour
	// expiredPoolLifetime must cover the issue of that pool on an idle cluster.
	expiredPoolLifetime = 5 * time.Second

	// batchesPerWriter is the number of batches in flight through each BatchWriteFunc.
	batchesPerWriter = 4
	// documentBatchesPerWriter replaces it for a preload with documents, whose batches have far fewer operations.
	documentBatchesPerWriter = 32
)

// BatchWriteFunc returns nil if every operation is committed.
type BatchWriteFunc func(ctx context.Context, operations []client.Operation) error

// PreloadOptions configures Preload.
type PreloadOptions struct {
	// Writers are used in parallel. There must be at least one.
	Writers []BatchWriteFunc
	// DocumentBytes is the mean size of each account's and token's document. Zero writes none.
	DocumentBytes int
	// ReportProgress, unless nil, is called concurrently with the operation count of each committed batch.
	ReportProgress func(operationCount int)
}

// CountPreloadOperations returns the sum of the counts that Preload reports.
func (d Dataset) CountPreloadOperations() int {
	return d.AccountCount + d.TokenCount + 3*d.invalidPoolSize()
}

// Preload writes a dataset whose accounts do not exist yet, and returns its model.
func Preload(ctx context.Context, dataset Dataset, options PreloadOptions) (*Model, error) {
	if err := dataset.Validate(); err != nil {
		return nil, err
	}
	if options.DocumentBytes < 0 || options.DocumentBytes > MaxDocumentBytes {
		return nil, fmt.Errorf("preload_document_bytes=%d, expected 0 to %d", options.DocumentBytes, MaxDocumentBytes)
	}
	model := newModel(dataset)
	loader := preloader{options: options, seed: dataset.Seed, documents: newDocumentSource(model.records, options.DocumentBytes)}
	if err := loader.createAccounts(ctx, model.records, dataset.AccountCount); err != nil {
		return nil, fmt.Errorf("preload accounts: %w", err)
	}

	model.expiredPoolExpiry = token.ExpiryAt(time.Now().Add(expiredPoolLifetime))
	for _, class := range []tokenClass{classExpired, classRevoked, classPositioned} {
		count := dataset.invalidPoolSize()
		if class == classPositioned {
			count = dataset.TokenCount
		}
		if err := loader.writeAll(ctx, count, func(position int, document []byte) client.Operation {
			if class != classPositioned {
				document = nil
			}
			return model.buildIssue(tokenKey{class: class, position: position}, document)
		}); err != nil {
			return nil, fmt.Errorf("preload %s tokens: %w", class, err)
		}
	}

	if err := loader.writeAll(ctx, dataset.invalidPoolSize(), func(position int, _ []byte) client.Operation {
		return model.buildRevocation(tokenKey{class: classRevoked, position: position})
	}); err != nil {
		return nil, fmt.Errorf("preload revocations: %w", err)
	}
	return model, nil
}

type preloader struct {
	options   PreloadOptions
	seed      uint64
	documents documentSource
}

func (p preloader) createAccounts(ctx context.Context, records recordSource, count int) error {
	return p.writeAll(ctx, count, func(account int, document []byte) client.Operation {
		return client.CreateAccount{Name: records.buildAccountName(account), Scopes: records.buildAccountScopes(account, 0), Document: document}
	})
}

// writeAll commits the operations with indexes 0 to count-1, in parallel batches.
func (p preloader) writeAll(ctx context.Context, count int, buildOperation func(index int, document []byte) client.Operation) error {
	batchSize := min(maxBatchOperationCount, maxBatchDocumentBytes/(p.options.DocumentBytes+1))
	inFlightCount := batchesPerWriter
	if p.options.DocumentBytes > 0 {
		inFlightCount = documentBatchesPerWriter
	}
	var batchCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for workerIndex := range len(p.options.Writers) * inFlightCount {
		group.Go(func() error {
			for {
				first := int(batchCount.Add(1)-1) * batchSize
				if first >= count {
					return nil
				}
				random := rand.New(rand.NewPCG(p.seed, uint64(first)))
				operations := make([]client.Operation, min(batchSize, count-first))
				for offset := range operations {
					operations[offset] = buildOperation(first+offset, p.documents.sampleDocument(random))
				}
				for offset, part := range splitBatch(operations) {
					if err := p.options.Writers[workerIndex%len(p.options.Writers)](ctx, part); err != nil {
						return fmt.Errorf("first_index=%d: %w", first+offset, err)
					}
				}
				if p.options.ReportProgress != nil {
					p.options.ReportProgress(len(operations))
				}
			}
		})
	}
	return group.Wait()
}
