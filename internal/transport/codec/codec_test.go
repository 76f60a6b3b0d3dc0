package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestDecodedMessageOwnsItsMemory(t *testing.T) {
	for _, size := range []int{0, 10, 40 << 10, 5 << 20} {
		expected := &nodepb.EntryBatch{Entries: [][]byte{bytes.Repeat([]byte{7}, size)}}
		encoded, err := Codec{}.Marshal(expected)
		require.NoError(t, err)
		data := encoded.Materialize()
		encoded.Free()

		decoded := &nodepb.EntryBatch{Entries: [][]byte{[]byte("from an earlier message")}}
		require.NoError(t, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, decoded))
		clear(data)
		require.True(t, proto.Equal(expected, decoded), "size=%d", size)
	}
}

func TestOtherTypes(t *testing.T) {
	encoded, err := Codec{}.Marshal(&grpc_health_v1.HealthCheckRequest{Service: "s"})
	require.NoError(t, err)
	decoded := &grpc_health_v1.HealthCheckRequest{}
	require.NoError(t, Codec{}.Unmarshal(encoded, decoded))
	require.Equal(t, "s", decoded.Service)

	_, err = Codec{}.Marshal("text")
	require.ErrorContains(t, err, "type=string")
	require.ErrorContains(t, Codec{}.Unmarshal(encoded, new(int)), "type=*int")
}

// BenchmarkMarshal compares the codec's buffer pool with gRPC's default for a message just above 32 KiB.
func BenchmarkMarshal(b *testing.B) {
	message := &nodepb.EntryBatch{Entries: [][]byte{make([]byte, 40<<10)}}
	original := pool
	defer func() { pool = original }()
	for name, candidate := range map[string]mem.BufferPool{"tiered": original, "default": mem.DefaultBufferPool()} {
		pool = candidate
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encoded, err := Codec{}.Marshal(message)
				if err != nil {
					b.Fatal(err)
				}
				encoded.Free()
			}
		})
	}
}
