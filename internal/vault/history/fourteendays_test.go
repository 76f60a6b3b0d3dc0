//go:build integration

package history_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
	"github.com/tessaly/registry/internal/vault/revocations"
	"github.com/tessaly/registry/internal/vault/setup"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	emulatedHourCount    = 14 * 24
	segmentsPerHour      = 4
	emulatedAccountCount = 10_000
	writesPerEntry       = 5
	emulatedTokenTTL     = 12 * time.Hour
	// The suspect revokes suspectRevocationCount tokens in hour suspectHour.
	suspectPrincipal       = "client:suspect"
	suspectHour            = emulatedHourCount - 30
	suspectRevocationCount = 500
	bucketDelay            = 20 * time.Millisecond
)

// BenchmarkFourteenDays archives TESSALY_VAULT_WRITES writes of one shard, over 14 emulated days, in MinIO. It then times each
// operation on a restarted node, with empty caches and bucketDelay added to each request. Run it with -benchtime=1x.
func BenchmarkFourteenDays(b *testing.B) {
	writeCount, err := strconv.Atoi(cmp.Or(os.Getenv("TESSALY_VAULT_WRITES"), "150000"))
	require.NoError(b, err)
	bucket := startDelayedBucket(b)
	recent := &recentSegmentStore{Store: bucket.store, segments: map[string][]byte{}}
	h := &emulatedHistory{fixture: newFixture(b, 1, func(options *history.Options) {
		options.FS, options.Directory, options.Store = vfs.Default, b.TempDir(), recent
		options.ManifestsPerIndexFile, options.IndexCacheBytes = segmentsPerHour, 2<<30
		options.Clock.(*historytest.Clock).Jump(time.Since(options.Clock.Now()) - emulatedHourCount*time.Hour)
	})}
	h.head, h.start = h.log.GetHead(), h.clock.Now()
	measure := func(name string, operation func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			bucket.requestCount.Store(0)
			start := readCPUTime(b)
			operation(b)
			b.ReportMetric(float64(bucket.requestCount.Load()), "requests")
			b.ReportMetric((readCPUTime(b) - start).Seconds(), "cpu-s")
		})
	}
	measure("ingest", func(b *testing.B) { h.archiveHistory(writeCount); h.reportSizes(b) })
	h.options.Store, recent.segments = bucket.store, nil
	for _, step := range []struct {
		name      string
		operation func(*testing.B)
	}{
		{"new_node", func(*testing.B) { h.reopen(h.options.Directory); h.appendEntries(1, time.Second, "client:0") }},
		{"restore_last_hour", func(b *testing.B) { h.readRestore(b, history.NameRange{}, h.clock.Now().Add(-time.Hour)) }},
		{"restore_one_account_14_days", func(b *testing.B) {
			h.readRestore(b, history.NameRange{Start: []byte(formatEmulatedName(7)), End: []byte(formatEmulatedName(7) + "\x00")}, h.start.Add(time.Hour))
		}},
		{"timeline", h.sumTimeline},
		{"revocations", h.listRevocations},
		{"verify_tenth", func(b *testing.B) { require.NoError(b, h.shard.VerifyNext(b.Context(), 0.1)) }},
		{"extend_retention", h.extendRetention},
		{"extend_retention_after_restart", h.extendRetention},
	} {
		bucket.isDelayed.Store(false)
		h.reopen()
		bucket.isDelayed.Store(true)
		measure(step.name, step.operation)
	}
}

// delayedBucket is a MinIO bucket behind a proxy that counts requests.
type delayedBucket struct {
	store        objectstore.Store
	isDelayed    atomic.Bool
	requestCount atomic.Int64
}

func startDelayedBucket(b *testing.B) *delayedBucket {
	server, bucket := objectstoretest.StartMinIO(b), new(delayedBucket)
	target, err := url.Parse(server.Endpoint)
	require.NoError(b, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if bucket.requestCount.Add(1); bucket.isDelayed.Load() {
			time.Sleep(bucketDelay)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	b.Cleanup(proxy.Close)
	config := setup.Config{Name: "a", Nodes: []setup.Member{{Name: "a", Zone: "a"}}, Storage: setup.Storage{S3: setup.S3Storage{
		Endpoint: proxy.URL, Region: objectstoretest.Region, Bucket: server.CreateBucket(b), CredentialsFile: server.CredentialsFile,
	}}}
	bucket.store, err = config.OpenObjectStore(b.Context())
	require.NoError(b, err)
	return bucket
}

// recentSegmentStore serves the segments of the last days from memory. Otherwise the daily images would take most of the run.
type recentSegmentStore struct {
	objectstore.Store
	mutex    sync.Mutex
	segments map[string][]byte
	names    []string
}

func (s *recentSegmentStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	content, err := os.ReadFile(source.Path)
	if err != nil || !strings.Contains(name, "/segments/") {
		return s.Store.Create(ctx, name, source, retainUntil)
	}
	s.mutex.Lock()
	if s.segments[name], s.names = content, append(s.names, name); len(s.names) > 26*segmentsPerHour {
		delete(s.segments, s.names[0])
		s.names = s.names[1:]
	}
	s.mutex.Unlock()
	return s.Store.Create(ctx, name, source, retainUntil)
}

func (s *recentSegmentStore) ReadAt(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	s.mutex.Lock()
	content := s.segments[object.Name]
	if s.mutex.Unlock(); content == nil {
		return s.Store.ReadAt(ctx, object, buffer, offset)
	}
	copy(buffer, content[offset:])
	return nil
}

// emulatedHistory writes issuances, revocations, account updates and the sweep's deletions. Documents are tiny, so that the
// disk holds many writes.
type emulatedHistory struct {
	*fixture
	head  *logentry.Position
	start time.Time
	// tokens are the unswept ones, oldest first.
	tokens         []emulatedToken
	operationCount uint64
}

type emulatedToken struct {
	id   token.ID
	name string
}

func formatEmulatedName(index int) string {
	return fmt.Sprintf("team-%02d/prod/%05d", index%100, index)
}

func (h *emulatedHistory) archiveHistory(writeCount int) {
	entryCount := max(writeCount/writesPerEntry/emulatedHourCount/segmentsPerHour, 1)
	for hour := range emulatedHourCount {
		if hour == suspectHour {
			h.appendEntries(suspectRevocationCount/writesPerEntry, time.Second, suspectPrincipal)
		}
		for range segmentsPerHour {
			h.appendEntries(entryCount, time.Hour/segmentsPerHour, "")
			require.NoError(h, h.shard.Finalize(h.Context()))
		}
		if hour%24 == 12 {
			require.NoError(h, h.shard.BuildImage(h.Context()))
		}
		// The last hour stays without a file, which is the worst case for a new node.
		if hour < emulatedHourCount-1 {
			h.maintainIndexFiles()
		}
	}
}

// appendEntries spreads the entries evenly over duration. Without a principal, it chooses among ten.
func (h *emulatedHistory) appendEntries(entryCount int, duration time.Duration, principal string) {
	var entries [][]byte
	for index := range entryCount {
		h.clock.Advance(duration / time.Duration(entryCount))
		entry := &logentry.Entry{
			Sequence: h.head.GetSequence() + 1, PreviousHash: h.head.GetHash(), CommitTime: h.clock.Now().UnixNano(),
			Principal: cmp.Or(principal, fmt.Sprint("client:", h.random.IntN(10))),
		}
		for write := range writesPerEntry {
			if principal == suspectPrincipal {
				h.addRevocation(entry, h.tokens[(index*writesPerEntry+write)*len(h.tokens)/suspectRevocationCount])
			} else {
				h.addWrite(entry)
			}
		}
		encoded := logentry.Encode(entry)
		var err error
		h.head, err = h.head.Advance(entry, encoded)
		require.NoError(h, err)
		entries = append(entries, encoded)
	}
	// The clock stands still meanwhile, so the frames share one segment.
	for frame := range slices.Chunk(entries, 50) {
		require.NoError(h, h.shard.Append(h.Context(), frame))
	}
}

func (h *emulatedHistory) addWrite(entry *logentry.Entry) {
	// The square makes a few accounts much busier than the rest.
	fraction, sequence := h.random.Float64(), entry.GetSequence()
	name := formatEmulatedName(int(fraction * fraction * emulatedAccountCount))
	document := registry.CompressDocument(historytest.GenerateBytes(h.random, 16))
	switch percentile := h.random.IntN(100); {
	case len(h.tokens) > 0 && h.tokens[0].id.Expiry().Time().Before(h.clock.Now()):
		swept := h.tokens[0]
		h.tokens = h.tokens[1:]
		h.addOperation(entry, logentry.OperationType_OPERATION_TYPE_SWEEP, "", map[string][]byte{
			string(logentry.TokenKey(logentry.KindToken, swept.name, 1, swept.id)):         nil,
			string(logentry.TokenKey(logentry.KindTokenDocument, swept.name, 1, swept.id)): nil,
			string(logentry.IDKey(logentry.KindTokenMarker, swept.id)):                     nil,
			string(logentry.IDKey(logentry.KindTokenRevocation, swept.id)):                 nil,
		})
	case percentile < 40 || len(h.tokens) == 0:
		id := token.ID(historytest.GenerateBytes(h.random, token.IDSize))
		binary.BigEndian.PutUint32(id[:], uint32(token.ExpiryAt(h.clock.Now().Add(emulatedTokenTTL))))
		h.tokens = append(h.tokens, emulatedToken{id, name})
		h.addOperation(entry, logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, name, map[string][]byte{
			string(logentry.TokenKey(logentry.KindToken, name, 1, id)):         h.encodeRow(&logentry.TokenRow{CreatedSequence: sequence, Revision: sequence}),
			string(logentry.TokenKey(logentry.KindTokenDocument, name, 1, id)): document,
			string(logentry.IDKey(logentry.KindTokenMarker, id)):               h.encodeRow(&logentry.TokenMarkerRow{Account: name, AccountUid: 1}),
		})
	case percentile < 70:
		h.addRevocation(entry, h.tokens[h.random.IntN(len(h.tokens))])
	default:
		h.addOperation(entry, logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, name, map[string][]byte{
			string(logentry.NameKey(logentry.KindAccount, name)):             h.encodeRow(&logentry.AccountRow{Uid: 1, CreatedSequence: 1, Revision: sequence}),
			string(logentry.OwnerKey(logentry.KindAccountDocument, name, 1)): document,
		})
	}
}

func (h *emulatedHistory) addRevocation(entry *logentry.Entry, revoked emulatedToken) {
	h.addOperation(entry, logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN, revoked.name, map[string][]byte{
		string(logentry.IDKey(logentry.KindTokenRevocation, revoked.id)): h.encodeRow(&logentry.RevocationRow{Sequence: entry.GetSequence()}),
	})
}

func (h *emulatedHistory) encodeRow(row interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := row.MarshalVT()
	require.NoError(h, err)
	return encoded
}

// addOperation deletes the rows whose value is nil.
func (h *emulatedHistory) addOperation(entry *logentry.Entry, operation logentry.OperationType, name string, rows map[string][]byte) {
	h.operationCount++
	entry.Operations = append(entry.Operations, &logentry.OperationRecord{Type: operation, Name: name, MutationCount: uint32(len(rows))})
	for key, value := range rows {
		mutation := &logentry.Mutation{Key: []byte(key), Value: value}
		if value == nil {
			mutation.Type = logentry.MutationType_MUTATION_TYPE_DELETE
		}
		entry.Mutations = append(entry.Mutations, mutation)
	}
}

func (h *emulatedHistory) reportSizes(b *testing.B) {
	for _, kind := range []string{"segments", "index"} {
		var byteCount int64
		for _, path := range h.listFiles(kind) {
			_, size, err := h.options.Store.Stat(b.Context(), objectstore.Object{Name: path[len("/objects/"):]})
			require.NoError(b, err)
			byteCount += size
		}
		b.ReportMetric(float64(byteCount)/1e6, kind+"-MB")
	}
	b.ReportMetric(float64(measureDirectory(b, filepath.Join(h.options.Directory, "index")))/1e6, "local-MB")
	b.ReportMetric(float64(h.operationCount), "writes")
}

// readRestore reads what a restore of names to target writes.
func (h *emulatedHistory) readRestore(b *testing.B, names history.NameRange, target time.Time) {
	from, err := h.shard.ResolveTime(b.Context(), target.UnixNano())
	require.NoError(b, err)
	changes := collect(b, h.shard.ScanChanges(b.Context(), names, from, h.head.GetSequence()))
	for batch := range slices.Chunk(changes, 10_000) {
		var versions []*history.Version
		for _, change := range batch {
			versions = append(versions, change.Before)
		}
		require.NoError(b, h.shard.LoadValues(b.Context(), versions))
	}
	b.ReportMetric(float64(len(changes)), "rows")
}

func (h *emulatedHistory) sumTimeline(b *testing.B) {
	var operationCount uint64
	query := history.ActivityQuery{StartSecond: h.start.Unix(), EndSecond: h.clock.Now().Unix(), BucketSeconds: emulatedHourCount}
	require.NoError(b, h.shard.SumActivity(b.Context(), query, func(activity *vaultpb.Activity) { operationCount += activity.GetOperationCount() }))
	require.Equal(b, h.operationCount, operationCount)
}

func (h *emulatedHistory) listRevocations(b *testing.B) {
	start := h.start.Add(suspectHour*time.Hour - time.Minute)
	request := &vaultv1.ListRevocationsRequest{Principal: suspectPrincipal, StartTime: timestamppb.New(start), EndTime: timestamppb.New(start.Add(time.Hour))}
	recordCount := 0
	for hasMore := true; hasMore; hasMore = len(request.GetPageToken()) > 0 {
		page, err := revocations.ListPage(b.Context(), h.shard, request)
		require.NoError(b, err)
		recordCount, request.PageToken = recordCount+len(page.GetRecords()), page.GetNextPageToken()
	}
	require.Equal(b, suspectRevocationCount, recordCount)
}

func (h *emulatedHistory) extendRetention(b *testing.B) {
	require.NoError(b, h.shard.ExtendRetention(b.Context(), 30*day))
	require.NoError(b, h.shard.EnforceRetention(b.Context()))
}
