package ingest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// referenceTimeout and maxReferenceWrites bound the entries that lead from one store's image to the other's.
	referenceTimeout   = 10 * time.Second
	maxReferenceWrites = 1 << 18
)

var (
	errNoSecondStore = errors.New("an image needs two reachable stores with a replica, in different zones")
	errImagesDiffer  = status.Error(codes.DataLoss, "the stores have different rows at one position; one of them is damaged or compromised")
)

// pullStoreImage passes store an image on which stores of two zones agree, because no hash chain covers its rows. It returns the
// names of those stores. It tries each pair until one succeeds, and prefers to return history.ErrFork.
func (f *follower) pullStoreImage(ctx context.Context, store imageStoreFunc) (names [2]string, err error) {
	replicas, _ := f.listReplicas()
	for index, first := range replicas {
		for _, second := range replicas[index+1:] {
			if f.options.Stores.shareZone(first.Store, second.Store) {
				continue
			}
			names = [2]string{first.Store.Name, second.Store.Name}
			pairErr := f.pullImageOfPair(ctx, first.Store, second.Store, replicas, store)
			if pairErr == nil {
				return names, nil
			} else if errors.Is(pairErr, errSlowSource) {
				return f.pullStoreImage(ctx, store) // The slow store now ranks later, and is tried again if the others fail.
			}
			if pairErr = fmt.Errorf("take image: stores=%v: %w", names, pairErr); !isSourceFailure(pairErr) {
				return names, pairErr
			} else if err == nil || errors.Is(pairErr, history.ErrFork) {
				err = pairErr
			}
		}
	}
	return names, cmp.Or(err, errNoSecondStore)
}

// storeImage is an open stream of one store's rows.
type storeImage struct {
	store    *Store
	position *logentry.Position
	rows     history.RowBatches
}

// pullImageOfPair does not try two stores that have differed again within ImageInterval, because each attempt leaves locked segments.
func (f *follower) pullImageOfPair(ctx context.Context, first, second *Store, replicas []Replica, store imageStoreFunc) error {
	pair, now := [2]string{min(first.Name, second.Name), max(first.Name, second.Name)}, f.options.Clock.Monotonic()
	if retryTime, found := f.differingStores.Load(pair); found && now < retryTime.(time.Duration) {
		return errImagesDiffer
	}
	err := f.openStoreImage(ctx, first, f.listReplacements(replicas, first, second), func(reference storeImage) error {
		return f.openStoreImage(ctx, second, f.listReplacements(replicas, second, first), func(image storeImage) error {
			if image.position.GetSequence() <= reference.position.GetSequence() {
				image, reference = reference, image
			}
			writes, err := f.readReferenceWrites(ctx, reference, image.position)
			if err != nil {
				return status.Errorf(codes.Unavailable, "store=%s does not confirm sequence=%d: %v", reference.store.Name, image.position.GetSequence(), err)
			}
			return store(ctx, history.ImageContent{Position: image.position, Rows: confirmRows(image.rows, reference.rows, writes), Checked: true})
		})
	})
	if errors.Is(err, errImagesDiffer) {
		f.options.Logger.Error("two stores have different rows", "shard", f.shard.GetNumber(), "stores", pair, "error", err)
		f.differingStores.Store(pair, now+f.options.ImageInterval)
	}
	return err
}

// listReplacements returns the stores after store in replicas that can confirm an image of partner.
func (f *follower) listReplacements(replicas []Replica, store, partner *Store) []sourceID {
	index := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.Store == store })
	return listStoreIDs(replicas[index+1:], func(replica Replica) bool { return !f.options.Stores.shareZone(replica.Store, partner) })
}

func (f *follower) openStoreImage(ctx context.Context, store *Store, alternatives []sourceID, use func(storeImage) error) error {
	return pullImage(ctx, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
		return store.feed.ReadImage(ctx, &nodepb.SnapshotRequest{Shard: f.shard.GetNumber()})
	}, f.meterImage(sourceID{name: store.Name}, alternatives, func(_ context.Context, image history.ImageContent) error {
		return use(storeImage{store, image.Position, image.Rows})
	}))
}

// rowWrites has the SHA-256 of each written row's last value by key, or nil if the row was deleted.
type rowWrites map[string]*[sha256.Size]byte

// readReferenceWrites returns the writes of the reference's own entries from its image to end.
func (f *follower) readReferenceWrites(ctx context.Context, reference storeImage, end *logentry.Position) (rowWrites, error) {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	writes, position := rowWrites{}, reference.position
	err := visitEntries(ctx, entrySource{client: reference.store.feed}, f.shard.GetNumber(), position.GetSequence()+1, end.GetSequence(), func(encoded []byte) error {
		entry, err := logentry.Decode(encoded)
		if err == nil {
			position, err = position.Advance(entry, encoded)
		}
		return cmp.Or(err, writes.addEntry(entry))
	})
	if err == nil && !proto.Equal(position, end) {
		err = fmt.Errorf("its entries lead to sequence=%d hash=%x, expected hash=%x", position.GetSequence(), position.GetHash(), end.GetHash())
	}
	return writes, err
}

// addEntry ignores range deletes, which remove no indexed kind.
func (w rowWrites) addEntry(entry *logentry.Entry) error {
	for _, mutation := range entry.GetMutations() {
		switch mutation.GetType() {
		case logentry.MutationType_MUTATION_TYPE_PUT:
			w[string(mutation.GetKey())] = new(sha256.Sum256(mutation.GetValue()))
		case logentry.MutationType_MUTATION_TYPE_DELETE:
			w[string(mutation.GetKey())] = nil
		default:
		}
	}
	if len(w) > maxReferenceWrites {
		return fmt.Errorf("it is row_count=%d behind, expected at most %d", len(w), maxReferenceWrites)
	}
	return nil
}

func isIndexedKey(key []byte) bool { return len(key) == 0 || history.IsIndexed(logentry.KindOf(key)) }

// rowComparer compares an image, in key order, with the result of applying writes to an earlier one.
type rowComparer struct {
	writes rowWrites
	// nextUnwritten returns the earlier image's next indexed row that writes lacks.
	nextUnwritten func() (*logentry.Row, error, bool)
	lastKey       []byte
	// missingCount is the number of indexed rows in writes that the image has yet to show.
	missingCount int
}

// confirmRows passes on rows, and ends them with errImagesDiffer unless their indexed ones are exactly those of earlierRows after writes.
func confirmRows(rows, earlierRows history.RowBatches, writes rowWrites) history.RowBatches {
	return history.NewScan(func(emit func([]*logentry.Row) error) error {
		next, stop := iter.Pull2(scanUnwrittenRows(earlierRows, writes))
		defer stop()
		comparer := &rowComparer{writes: writes, nextUnwritten: next}
		for key, hash := range writes {
			if hash != nil && isIndexedKey([]byte(key)) {
				comparer.missingCount++
			}
		}
		for batch, err := range rows {
			if err = cmp.Or(err, comparer.compareBatch(batch)); err == nil {
				err = emit(batch)
			}
			if err != nil {
				return err
			}
		}
		_, err, hasMore := next()
		if err == nil && (hasMore || comparer.missingCount > 0) {
			err = fmt.Errorf("a row is missing: %w", errImagesDiffer)
		}
		return err
	})
}

func scanUnwrittenRows(batches history.RowBatches, writes rowWrites) iter.Seq2[*logentry.Row, error] {
	return history.NewScan(func(emit func(*logentry.Row) error) error {
		for batch, err := range batches {
			for _, row := range batch {
				if _, isWritten := writes[string(row.GetKey())]; err == nil && !isWritten && isIndexedKey(row.GetKey()) {
					err = emit(row)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *rowComparer) compareBatch(rows []*logentry.Row) error {
	for _, row := range rows {
		if !isIndexedKey(row.GetKey()) {
			continue
		}
		var isEqual bool
		if hash, isWritten := c.writes[string(row.GetKey())]; isWritten {
			isEqual = hash != nil && *hash == sha256.Sum256(row.GetValue())
			c.missingCount--
		} else {
			expected, err, hasMore := c.nextUnwritten()
			if err != nil {
				return err
			}
			isEqual = hasMore && bytes.Equal(expected.GetKey(), row.GetKey()) && bytes.Equal(expected.GetValue(), row.GetValue())
		}
		if !isEqual || bytes.Compare(row.GetKey(), c.lastKey) <= 0 {
			return fmt.Errorf("key=%x: %w", row.GetKey(), errImagesDiffer)
		}
		c.lastKey = append(c.lastKey[:0], row.GetKey()...)
	}
	return nil
}
