package benchmark

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"
)

const (
	// maxDiskTestBytes bounds what one trial of measureWriteLimit writes.
	maxDiskTestBytes = 1 << 30
	diskWriteBytes   = 1 << 20
	// diskSyncBytes is what a writer writes between two fsyncs.
	diskSyncBytes = 32 << 20
)

// diskWriterCounts has the number of parallel writers of each trial.
var diskWriterCounts = []int{1, 4, 8}

// measureWriteLimit returns the highest rate, in bytes per second, at which a trial wrote and synced about
// byteCount random bytes to new files in directory.
func measureWriteLimit(ctx context.Context, directory string, byteCount int64) (limit float64, err error) {
	block := make([]byte, diskWriteBytes)
	_, _ = rand.Read(block) // It never fails.
	for _, writerCount := range diskWriterCounts {
		rate, err := runWriteTrial(ctx, directory, block, writerCount, int(min(byteCount, maxDiskTestBytes))/writerCount/len(block)+1)
		if err != nil {
			return 0, err
		}
		limit = max(limit, rate)
	}
	return limit, nil
}

// runWriteTrial removes its files after the timed part, because freeing their blocks takes time too.
func runWriteTrial(ctx context.Context, directory string, block []byte, writerCount, blockCount int) (rate float64, err error) {
	trialDirectory, err := os.MkdirTemp(directory, "write-limit-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(trialDirectory)) }()
	startTime, results := time.Now(), make(chan error, writerCount)
	for range writerCount {
		go func() { results <- writeSyncedFile(ctx, trialDirectory, block, blockCount) }()
	}
	for range writerCount {
		err = errors.Join(err, <-results)
	}
	return divide(float64(writerCount*blockCount*len(block)), time.Since(startTime).Seconds()), err
}

func writeSyncedFile(ctx context.Context, directory string, block []byte, blockCount int) error {
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	for writtenCount := 1; writtenCount <= blockCount && err == nil; writtenCount++ {
		if _, err = file.Write(block); err == nil && (writtenCount == blockCount || writtenCount*len(block)%diskSyncBytes == 0) {
			err = errors.Join(file.Sync(), ctx.Err())
		}
	}
	return errors.Join(err, file.Close())
}
