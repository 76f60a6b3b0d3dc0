package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	benchmarkShardCount = 12
	tokensPerAccount    = 15
	batchesInFlight     = 2
)

// BenchmarkBulkLoad loads b.N batches into three stores on disk, and then reads every shard's validity
// snapshot in parallel. Use a fixed count: -benchtime=3200x loads 2 million accounts and 30 million tokens.
func BenchmarkBulkLoad(b *testing.B) {
	directory := b.TempDir()
	cluster := startShardedCluster(b, benchmarkShardCount, func(options *Options) {
		options.FS, options.CacheBytes, options.MemTableBytes, options.Raft.SegmentSize = vfs.Default, 0, 0, 0
		options.DataDirectory = filepath.Join(directory, options.DataDirectory)
		options.Raft.RuntimeDirectory = filepath.Join(directory, options.Raft.RuntimeDirectory)
	})
	for shard := range uint32(benchmarkShardCount) {
		cluster.waitForLeader(shard)
	}
	const accountsPerBatch = registry.MaxBatchOperations / (1 + tokensPerAccount)
	tokenCount := float64(b.N * accountsPerBatch * tokensPerAccount)

	b.ResetTimer()
	var writers errgroup.Group
	for writer := range benchmarkShardCount * batchesInFlight {
		writers.Go(func() error {
			for batch := writer; batch < b.N; batch += benchmarkShardCount * batchesInFlight {
				var operations []*tessalyv1.Operation
				for index := range accountsPerBatch {
					name := fmt.Sprintf("team-%03d/service-%08d", index%100, batch*accountsPerBatch+index)
					operations = append(operations, buildCreateAccount(name, nil))
					for range tokensPerAccount {
						operations = append(operations, buildIssueToken(name))
					}
				}
				request := buildRequest(b, operations...)
				request.Shard, request.RequestId = uint32(writer%benchmarkShardCount), fmt.Sprint("batch-", batch)
				response, err := cluster.writeToLeader(request)
				if err != nil {
					return err
				}
				if rejection := response.GetResults()[len(operations)-1].GetError(); rejection != nil {
					return errors.New(rejection.GetMessage())
				}
			}
			return nil
		})
	}
	require.NoError(b, writers.Wait())
	b.StopTimer()
	b.ReportMetric(tokenCount/b.Elapsed().Seconds(), "tokens/s")
	b.ReportMetric(measureSnapshotRate(b, cluster), "snapshot-rows/s")
	b.ReportMetric(float64(cluster.nodes[0].store.db.GetStatistics().DiskBytes)/tokenCount, "disk-B/token")
}

// writeToLeader repeats a request that a change of leader interrupts.
func (c *testCluster) writeToLeader(request *nodepb.WriteRequest) (*nodepb.WriteResponse, error) {
	for {
		response, err := c.waitForLeader(request.GetShard()).shards.Write(c.t.Context(), request)
		if status.Code(err) != codes.Unavailable {
			return response, err
		}
	}
}

func measureSnapshotRate(b *testing.B, cluster *testCluster) float64 {
	var readers errgroup.Group
	var rowCount atomic.Int64
	startTime := time.Now()
	for shard := range uint32(benchmarkShardCount) {
		node := cluster.waitForLeader(shard)
		readers.Go(func() error {
			stream, err := node.shards.ReadValiditySnapshot(b.Context(), &nodepb.SnapshotRequest{Shard: shard})
			for err == nil {
				var chunk *nodepb.SnapshotChunk
				chunk, err = stream.Recv()
				rowCount.Add(int64(len(chunk.GetRows())))
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		})
	}
	require.NoError(b, readers.Wait())
	return float64(rowCount.Load()) / time.Since(startTime).Seconds()
}
