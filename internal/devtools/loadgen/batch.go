package loadgen

import (
	"iter"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	maxBatchOperationCount = 8_000
	// maxBatchDocumentBytes applies to documents of the mean size.
	maxBatchDocumentBytes = 4 << 20
	// operationOverheadBytes exceeds what an operation takes besides its scopes, audiences and document.
	operationOverheadBytes = 320
)

// splitBatch yields consecutive parts of operations that each fit a batch, with the index of each part's first
// operation. There are several only if varied records are larger than their mean by chance.
func splitBatch(operations []client.Operation) iter.Seq2[int, []client.Operation] {
	return func(yield func(int, []client.Operation) bool) {
		first, partSize := 0, 0
		for index, operation := range operations {
			size := estimateSize(operation)
			if partSize += size; partSize > registry.MaxBatchSize {
				if !yield(first, operations[first:index]) {
					return
				}
				first, partSize = index, size
			}
		}
		yield(first, operations[first:])
	}
}

// estimateSize returns an upper bound for the operations that this package sends in batches.
func estimateSize(operation client.Operation) int {
	size := operationOverheadBytes
	switch operation := operation.(type) {
	case ImportOperation:
		return estimateSize(operation.Operation)
	case client.CreateAccount:
		size += len(operation.Document) + estimateListSize(operation.Scopes)
	case client.IssueToken:
		size += len(operation.Document) + estimateListSize(operation.Scopes) + estimateListSize(operation.Audiences)
	case client.UpdateAccount:
		if operation.Document != nil {
			size += len(*operation.Document)
		}
	case client.UpdateToken:
		size += len(operation.Document)
	}
	return size
}

func estimateListSize(values []string) (size int) {
	const tagAndLengthBytes = 3
	for _, value := range values {
		size += tagAndLengthBytes + len(value)
	}
	return size
}
