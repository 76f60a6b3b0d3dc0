package index

import (
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

var updateImage = flag.Bool("update-image", false, "write the image of TestImageOfThisVersionStaysReadable")

func copyThroughImage(t require.TestingT, original *Index) *Index {
	var image bytes.Buffer
	require.NoError(t, original.WriteImage(&image))
	copied, err := ReadImage(&image)
	require.NoError(t, err)
	require.Zero(t, image.Len())
	return copied
}

// The copy must also take later changes, which use the free lists and reference counts that no look-up reads.
func TestIndexContinuesFromItsImage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original, copied := New(token.MaxShardCount), New(token.MaxShardCount)
		defer func() { original.Free(); copied.Free() }()
		rows := &model{map[string]*logentry.AccountRow{}, map[int]*logentry.TokenRow{}, map[int]bool{}, map[logentry.Kind]map[string]uint64{}}
		for step := range 60 {
			copied.Apply(rows.applyRandomChange(t, original, 1+uint64(step)))
			if step%7 == 0 {
				previous := copied
				copied = copyThroughImage(t, previous)
				previous.Free()
			}
			for number := range modelTokenCount {
				var expected, actual Record
				original.Lookup(new(buildID(number)), &expected, new(Storage))
				copied.Lookup(new(buildID(number)), &actual, new(Storage))
				require.Equal(t, expected, actual, "token=%d", number)
			}
		}
	})
}

// buildFullIndex uses every table, and returns the IDs that it has touched.
func buildFullIndex(t *testing.T) (x *timedIndex, ids []token.ID) {
	x = newTimedIndex(t, horizonStartTime)
	t.Cleanup(x.Free)
	ids = []token.ID{x.issue(time.Second), x.issue(time.Hour), x.issue(time.Hour)}
	x.advanceTime(2 * time.Minute)
	x.revoke(ids[1])
	x.revoke(ids[2].Digest().BuildWildcardID())
	x.revoke(ids[0].Digest().ID())
	longName := strings.Repeat("n", 200)
	for uid := range uint64(2 * maxChainedEntries) {
		ids = append(ids, buildID(int(uid)))
		applyPut(t, x.Index, logentry.NameKey(logentry.KindAccount, longName), &logentry.AccountRow{Uid: 1 + uid, CreatedSequence: 1, Scopes: []string{"read"}})
		row := &logentry.TokenRow{CreatedSequence: 9, Audiences: []string{fmt.Sprint("audience", uid)}, RevocationsPerMinute: 5}
		applyPut(t, x.Index, logentry.TokenKey(logentry.KindToken, longName, 1+uid, buildID(int(uid))), row)
	}
	rule, err := (&tessalyv1.FederationRule{Issuer: "issuer", Subject: "subject"}).MarshalVT()
	require.NoError(t, err)
	applyPut(t, x.Index, logentry.TokenKey(logentry.KindToken, "a", 1, buildID(100)), &logentry.TokenRow{CreatedSequence: 9, FederationRule: rule})
	applyPut(t, x.Index, logentry.NameKey(logentry.KindPrefixRevocation, "nn"), &logentry.RevocationRow{Sequence: 8})
	applyPut(t, x.Index, logentry.SingletonKey(logentry.KindWatermark), &logentry.WatermarkRow{Expiry: 7})
	applyPut(t, x.Index, logentry.SingletonKey(logentry.KindRecovery), &logentry.RecoveryRow{Epoch: 3, StartSequence: 4})
	return x, ids
}

func describeIndex(x *Index, ids []token.ID) (description []any) {
	for _, id := range ids {
		var record Record
		x.Lookup(&id, &record, new(Storage))
		description = append(description, record, x.LookupAlias(id.Digest()))
	}
	return append(description, x.AppendRules(nil, ComputeIdentity("issuer", "subject")), x.tokens.horizon, x.tokenCount, x.accountCount, x.epoch)
}

func TestImageHasEveryField(t *testing.T) {
	original, ids := buildFullIndex(t)
	copied := copyThroughImage(t, original.Index)
	defer copied.Free()
	require.Equal(t, describeIndex(original.Index, ids), describeIndex(copied, ids))
	fields := reflect.ValueOf(original.Index).Elem()
	for position := range fields.NumField() {
		require.False(t, fields.Field(position).IsZero(), "buildFullIndex must set field=%s", fields.Type().Field(position).Name)
	}
	for _, x := range []*Index{original.Index, copied} {
		x.accounts.nameStorage, x.profiles.encoded, x.profiles.stored, x.tokens.evictionPartition = Storage{}, nil, nil, 0
		for _, stack := range []*[]uint32{&x.accounts.entries.vacantPages, &x.accounts.nameTails.vacantPages, &x.profiles.cells.vacantPages} {
			require.NotEmpty(t, *stack)
		}
	}
	require.True(t, reflect.DeepEqual(original.Index, copied))
}

func TestTruncatedImageReturnsItsMemory(t *testing.T) {
	original, _ := buildFullIndex(t)
	var image bytes.Buffer
	require.NoError(t, original.WriteImage(&image))
	copyThroughImage(t, original.Index).Free()
	expectedCount := len(tokenBlocks.free)
	for length := 0; length < image.Len(); length += 101 {
		_, err := ReadImage(bytes.NewReader(image.Bytes()[:length]))
		require.Error(t, err, "length=%d", length)
		require.Len(t, tokenBlocks.free, expectedCount, "length=%d", length)
	}
}

// If this fails, increase ImageVersion, and replace the file with -update-image.
func TestImageOfThisVersionStaysReadable(t *testing.T) {
	original, ids := buildFullIndex(t)
	path := fmt.Sprintf("testdata/image-%d.gz", ImageVersion)
	if *updateImage {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		require.NoError(t, original.WriteImage(writer))
		require.NoError(t, writer.Close())
		require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
	}
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	loaded, err := ReadImage(reader)
	require.NoError(t, err)
	defer loaded.Free()
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Empty(t, rest)
	require.Equal(t, describeIndex(original.Index, ids), describeIndex(loaded, ids))
	// This finds the stored account, symbol and profile only if the hash function is the same.
	expectedCounts := []int{loaded.accounts.count, loaded.profiles.chains.count, loaded.profiles.symbols.chains.count}
	applyPut(t, loaded, logentry.TokenKey(logentry.KindToken, "a", 1, buildID(101)), &logentry.TokenRow{CreatedSequence: 9, Scopes: []string{"read"}})
	require.Equal(t, expectedCounts, []int{loaded.accounts.count, loaded.profiles.chains.count, loaded.profiles.symbols.chains.count})
}
