package revocations

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

const (
	// A page ends at either limit. With one more record it stays below the 4 MiB that a client accepts.
	maxPageBytes    = 2 << 20
	maxPageDuration = 2 * time.Second
	// maxPendingRows are read at once, because each may wait for the object store several times.
	maxPendingRows = 64
)

var errPageFull = errors.New("the page is full")

// recordReader returns the record of a row, or nil. Calls run concurrently.
type recordReader func(context.Context) (*vaultv1.RevokedRecord, error)

type pendingRow struct {
	// pageToken continues after the row.
	pageToken []byte
	read      recordReader
}

// pageBuilder adds the records of scanned rows to a page, in their order.
type pageBuilder struct {
	page      *vaultv1.RevocationPage
	pending   []pendingRow
	byteCount int
	// deadline is zero before the first row, so that every page advances.
	deadline time.Time
}

// addRow takes a nil read for a row without a record. It returns errPageFull once the page has ended.
func (b *pageBuilder) addRow(ctx context.Context, phase byte, position []byte, read recordReader) error {
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(maxPageDuration)
	}
	isLate := time.Now().After(b.deadline)
	if read != nil {
		b.pending = append(b.pending, pendingRow{append([]byte{phase}, position...), read})
	}
	if !isLate && len(b.pending) < maxPendingRows {
		return nil
	}
	if err := b.readPendingRows(ctx); err != nil || !isLate {
		return err
	}
	b.page.NextPageToken = append([]byte{phase}, position...)
	return errPageFull
}

func (b *pageBuilder) readPendingRows(ctx context.Context) error {
	rows, records := b.pending, make([]*vaultv1.RevokedRecord, len(b.pending))
	var group errgroup.Group
	for index, row := range rows {
		group.Go(func() (err error) {
			records[index], err = row.read(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	b.pending = rows[:0]
	for index, record := range records {
		if record != nil {
			b.page.Records, b.byteCount = append(b.page.Records, record), b.byteCount+record.SizeVT()
		}
		if b.byteCount >= maxPageBytes {
			b.page.NextPageToken = rows[index].pageToken
			return errPageFull
		}
	}
	return nil
}
