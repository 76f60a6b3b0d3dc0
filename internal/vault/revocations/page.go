package revocations

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/workers"
	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// A page ends at either limit. With one more record it stays below the 4 MiB that a client accepts.
	maxPageBytes    = 2 << 20
	maxPageDuration = 2 * time.Second
	// maxPendingRows are read at once, because each may wait for the object store several times.
	maxPendingRows = 64
)

// The phases of a list. The values are in page tokens, and 1 is that of an earlier release.
const (
	phaseNames = 4
	phaseIDs   = 5
	// phaseIDsBeforeWildcards is phaseIDs from the first listed revocation of a wildcard ID on. Without one, the list ends earlier.
	phaseIDsBeforeWildcards = 2
	phaseWildcards          = 3
)

var errPageFull = errors.New("the page is full")

// ErrInvalidPageToken is the error for a page token that ListPage has not returned.
var ErrInvalidPageToken = errors.New("page_token is damaged, or from an earlier release; start the list again")

// pagePosition is the content of a page token.
type pagePosition struct {
	phase byte
	// revocationKey is the row key of the current revocation in phaseNames, and otherwise empty.
	revocationKey []byte
	// row is the history.RowHistory.Position of the last row. In phaseNames, it is empty once the revocation is complete.
	row []byte
}

func (p pagePosition) encodePageToken() []byte {
	if p.phase != phaseNames {
		return append([]byte{p.phase}, p.row...)
	}
	return slices.Concat(binary.BigEndian.AppendUint16([]byte{p.phase}, uint16(len(p.revocationKey))), p.revocationKey, p.row)
}

func decodePageToken(pageToken []byte) (pagePosition, error) {
	const headerSize = 3
	switch {
	case len(pageToken) == 0:
		return pagePosition{phase: phaseNames}, nil
	case pageToken[0] == phaseIDs || pageToken[0] == phaseIDsBeforeWildcards || pageToken[0] == phaseWildcards:
		return pagePosition{phase: pageToken[0], row: pageToken[1:]}, nil
	case pageToken[0] == phaseNames && len(pageToken) > headerSize:
		end := headerSize + int(binary.BigEndian.Uint16(pageToken[1:]))
		if headerSize < end && end <= len(pageToken) && slices.Contains(nameKinds, logentry.KindOf(pageToken[headerSize:])) {
			return pagePosition{phaseNames, pageToken[headerSize:end], pageToken[end:]}, nil
		}
	}
	return pagePosition{}, ErrInvalidPageToken
}

// recordReader returns the record of a row, or nil. Calls run concurrently.
type recordReader func(context.Context) (*vaultv1.RevokedRecord, error)

type pendingRow struct {
	position pagePosition
	read     recordReader
}

// pageBuilder adds the records of scanned rows to a page, in their order.
type pageBuilder struct {
	page      *vaultv1.RevocationPage
	workers   *workers.Pool
	pending   []pendingRow
	byteCount int
	// deadline is zero before the first row, so that every page advances.
	deadline time.Time
}

// addRow takes a nil read for a row without a record. It returns errPageFull once the page has ended.
func (b *pageBuilder) addRow(ctx context.Context, position pagePosition, read recordReader) error {
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(maxPageDuration)
	}
	isLate := time.Now().After(b.deadline)
	if read != nil {
		b.pending = append(b.pending, pendingRow{position, read})
	}
	if !isLate && len(b.pending) < maxPendingRows {
		return nil
	}
	if err := b.readPendingRows(ctx); err != nil || !isLate {
		return err
	}
	b.page.NextPageToken = position.encodePageToken()
	return errPageFull
}

func (b *pageBuilder) readPendingRows(ctx context.Context) error {
	rows, records := b.pending, make([]*vaultv1.RevokedRecord, len(b.pending))
	errs := make([]error, len(rows))
	var reads sync.WaitGroup
	reads.Add(len(rows))
	for index, row := range rows {
		b.workers.Start(func() {
			defer reads.Done()
			records[index], errs[index] = row.read(ctx)
		})
	}
	reads.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	b.pending = rows[:0]
	for index, record := range records {
		if record != nil {
			b.page.Records, b.byteCount = append(b.page.Records, record), b.byteCount+record.SizeVT()
		}
		if b.byteCount >= maxPageBytes {
			b.page.NextPageToken = rows[index].position.encodePageToken()
			return errPageFull
		}
	}
	return nil
}
