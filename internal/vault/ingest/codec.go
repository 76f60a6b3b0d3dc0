package ingest

import (
	"bytes"

	"google.golang.org/grpc/mem"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport/codec"
)

// batchCodec decodes an EntryBatch with one copy and one allocation, which its entries share. They are all
// released together, with their frame.
type batchCodec struct{ codec.Codec }

// Unmarshal implements encoding.CodecV2.
func (c batchCodec) Unmarshal(data mem.BufferSlice, value any) error {
	batch, isBatch := value.(*nodepb.EntryBatch)
	if !isBatch {
		return c.Codec.Unmarshal(data, value)
	}
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	batch.Reset()
	// Unlike data.Materialize, bytes.Join does not zero its result first.
	return batch.UnmarshalVTUnsafe(bytes.Join(parts, nil))
}
