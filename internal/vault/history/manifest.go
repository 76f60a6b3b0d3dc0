package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	manifestFormatVersion = 1
	signatureContext      = "tessaly manifest 1\x00"
	maxManifestSize       = 16 << 20
)

// errUnknownKey is damage in the middle of a chain. At its end it more likely means an outdated keyring, and
// recording those manifests as lost would discard intact history.
var errUnknownKey = fmt.Errorf("%w: the manifest names a signing key that the keyring lacks", segment.ErrCorrupt)

// signedManifest is a manifest with the exact bytes of its object.
type signedManifest struct {
	*vaultpb.Manifest
	encoded []byte
}

func (m *signedManifest) computeHash() []byte {
	hash := sha256.Sum256(m.encoded)
	return hash[:]
}

func signManifest(keys *keyring.Keyring, manifest *vaultpb.Manifest) (*signedManifest, error) {
	body := mustMarshal(manifest)
	signature, err := keys.Sign(append([]byte(signatureContext), body...))
	if err != nil {
		return nil, fmt.Errorf("sign manifest: %w", err)
	}
	return &signedManifest{Manifest: manifest, encoded: encodeEnvelope(&vaultpb.SignedManifest{Manifest: body, Signature: signature})}, nil
}

func encodeEnvelope(envelope *vaultpb.SignedManifest) []byte {
	return append([]byte{manifestFormatVersion}, mustMarshal(&vaultpb.SignedManifest{Manifest: envelope.GetManifest(), Signature: envelope.GetSignature()})...)
}

// parseManifest accepts only the exact bytes that signManifest produced for this copy and shard.
func (o *Options) parseManifest(shard uint32, encoded []byte) (*signedManifest, error) {
	envelope, manifest := new(vaultpb.SignedManifest), new(vaultpb.Manifest)
	if len(encoded) == 0 || envelope.UnmarshalVT(encoded[1:]) != nil || !bytes.Equal(encoded, encodeEnvelope(envelope)) {
		return nil, fmt.Errorf("%w: not a manifest of version %d", segment.ErrCorrupt, manifestFormatVersion)
	}
	if o.Keys.Verify(envelope.GetSignature(), append([]byte(signatureContext), envelope.GetManifest()...)) != nil {
		if o.Keys.NamesUnknownKey(envelope.GetSignature()) {
			return nil, errUnknownKey
		}
		return nil, fmt.Errorf("%w: the manifest's signature is invalid", segment.ErrCorrupt)
	}
	if manifest.UnmarshalVT(envelope.GetManifest()) != nil || manifest.GetCopy() != o.Copy || manifest.GetShard() != shard {
		return nil, fmt.Errorf("%w: manifest has copy=%q shard=%d, expected %q and %d", segment.ErrCorrupt, manifest.GetCopy(), manifest.GetShard(), o.Copy, shard)
	}
	return &signedManifest{Manifest: manifest, encoded: encoded}, nil
}

func (o *Options) readManifest(ctx context.Context, shard uint32, number uint64) (*signedManifest, error) {
	encoded, err := readObject(ctx, o.Store, o.locateManifestObject(shard, number))
	if err != nil {
		return nil, err
	}
	manifest, err := o.parseManifest(shard, encoded)
	if err == nil && manifest.GetNumber() != number {
		return nil, fmt.Errorf("%w: manifest has number=%d, expected %d", segment.ErrCorrupt, manifest.GetNumber(), number)
	}
	return manifest, err
}

// chainTail is the end of a manifest chain.
type chainTail struct {
	// newest is the newest valid manifest.
	newest *signedManifest
	// unreadable lists the damaged manifests that directly follow it.
	unreadable []uint64
}

func (t chainTail) getLastNumber() uint64 { return t.newest.GetNumber() + uint64(len(t.unreadable)) }

// findChainTail consults the checkpoint as well as the object store, because a chain cannot show by itself
// that its newest manifests were removed.
func (o *Options) findChainTail(ctx context.Context, shard uint32) (chainTail, error) {
	checkpoint, err := o.readChainCheckpoint(ctx, shard)
	if err != nil {
		return chainTail{}, err
	}
	return o.findTailAfter(ctx, shard, checkpoint)
}

// findTailAfter returns the end of the stored chain, or newest if none follows that. newest may be nil.
func (o *Options) findTailAfter(ctx context.Context, shard uint32, newest *signedManifest) (chainTail, error) {
	var numbers []uint64
	var after uint64
	if newest != nil {
		after = newest.GetNumber()
	} else if newest = o.findFiledManifest(ctx, shard); newest != nil {
		after = newest.GetNumber()
	}
	if err := o.listManifests(ctx, shard, after, func(number uint64) bool { numbers = append(numbers, number); return true }); err != nil {
		return chainTail{}, err
	}
	lastErr := objectstore.ErrNotFound
	for _, number := range slices.Backward(numbers) {
		var manifest *signedManifest
		if manifest, lastErr = o.readManifest(ctx, shard, number); lastErr == nil {
			newest = manifest
			break
		} else if errors.Is(lastErr, objectstore.ErrUnreadable) && !o.AcceptsLostManifests {
			return chainTail{}, fmt.Errorf("%w; check the disk, or start once with --accept-lost-manifests if that object is lost", lastErr)
		} else if !isDamage(lastErr) || errors.Is(lastErr, errUnknownKey) {
			return chainTail{}, fmt.Errorf("object=%s: %w", o.formatManifestName(shard, number), lastErr)
		}
	}
	if newest == nil {
		return chainTail{}, fmt.Errorf("shard=%d has no valid manifest; check the keys and the copy name: %w", shard, lastErr)
	}
	tail := chainTail{newest: newest}
	for _, number := range numbers {
		if number == tail.getLastNumber()+1 {
			tail.unreadable = append(tail.unreadable, number)
		}
	}
	return tail, nil
}

// readCheckpoint returns the local copy of the newest manifest, or nil if there is no valid one.
func (o *Options) readCheckpoint(shard uint32) (checkpoint *signedManifest, err error) {
	if o.Directory != "" {
		encoded, err := readFile(o.FS, o.formatCheckpointPath(shard))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read checkpoint: %w", err)
		}
		checkpoint, _ = o.parseManifest(shard, encoded)
	}
	return checkpoint, nil
}

// isDamage reports whether err concerns one object, which is wrong, missing or unreadable. Any of those may be temporary,
// so RetryLostObjects keeps reading the object. Other errors concern the object store as a whole.
func isDamage(err error) bool {
	return errors.Is(err, segment.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrTruncated) ||
		errors.Is(err, objectstore.ErrUnreadable)
}

func readObject(ctx context.Context, store objectstore.Store, object objectstore.Object) ([]byte, error) {
	defer watchdog.RecordProgress(ctx)
	object, size, err := store.Stat(ctx, object)
	if err != nil {
		return nil, err
	}
	if size == 0 || size > object.MaxSize {
		return nil, fmt.Errorf("%w: object=%s has size=%d, expected 1 to %d", segment.ErrCorrupt, object.Name, size, object.MaxSize)
	}
	content := make([]byte, size)
	return content, store.ReadAt(ctx, object, content, 0)
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(file)
}

// mustMarshal encodes a message whose generated encoder has no failure case.
func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}
