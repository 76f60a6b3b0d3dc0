package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tessaly/registry/internal/base/watchdog"
)

const (
	// holdTag is on the objects whose legal hold the vault has set.
	holdTag = "tessaly-legal-hold"
	// codeBucketHasNoLock is the error code of GetObjectLockConfiguration for a bucket without Object Lock.
	codeBucketHasNoLock = "ObjectLockConfigurationNotFoundError"
	// codeNeverSet is the error code for the legal hold or the lock of an object that has never had one.
	codeNeverSet = "NoSuchObjectLockConfiguration"
	// maxEmptyBodies consecutive responses without a byte end a read.
	maxEmptyBodies = 3
	progressBytes  = 64 << 10
)

var errShortBody = errors.New("the response ended before the requested range")

// S3 stores objects in a bucket under COMPLIANCE Object Lock, which binds every principal, root included.
//
// A lock protects a version, not a name: anyone with write access can add a newer version or a delete marker. So
// every operation addresses a version, and ignores markers.
type S3 struct {
	client         minio.Core
	bucket, prefix string
	versions       versionCache
}

// NewS3 returns a store for the keys under prefix. It writes nothing, and fails unless the bucket has Object Lock.
func NewS3(ctx context.Context, client *minio.Client, bucket, prefix string) (*S3, error) {
	enabled, _, _, _, err := client.GetObjectLockConfig(ctx, bucket)
	if err != nil && minio.ToErrorResponse(err).Code != codeBucketHasNoLock {
		return nil, fmt.Errorf("open bucket=%s: %w", bucket, err)
	} else if enabled != "Enabled" {
		return nil, fmt.Errorf("open bucket=%s, which must have Object Lock: %w", bucket, cmp.Or(err, errors.ErrUnsupported))
	}
	return &S3{client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

// IsRemote implements Store.
func (s *S3) IsRemote() bool { return true }

// Create implements Store.
func (s *S3) Create(ctx context.Context, name string, source Source, retainUntil time.Time) (string, error) {
	// If-None-Match alone would succeed after a delete marker.
	if _, _, err := s.Stat(ctx, Object{Name: name}); !errors.Is(err, ErrNotFound) {
		return "", fmt.Errorf("create object: name=%s: %w", name, cmp.Or(err, ErrExists))
	}
	file, err := source.FS.Open(source.Path)
	if err != nil {
		return "", fmt.Errorf("create object: name=%s: %w", name, err)
	}
	defer file.Close()
	options := minio.PutObjectOptions{Mode: minio.Compliance, RetainUntilDate: roundUpToSecond(retainUntil), SendContentMd5: true, DisableMultipart: true}
	options.SetMatchETagExcept("*")
	upload, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, io.NewSectionReader(file, 0, source.Size), source.Size, options)
	if err == nil && (upload.VersionID == "" || upload.VersionID == "null") {
		err = errors.New("the bucket assigned no version ID")
	}
	if err != nil {
		return "", fmt.Errorf("create object: name=%s: %w", name, mapS3Error(err))
	}
	return upload.VersionID, nil
}

// ReadAt implements Store.
func (s *S3) ReadAt(ctx context.Context, object Object, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	if err := s.applyToVersion(ctx, object, func(object Object) error {
		return classifyReadError(ctx, s.readRange(ctx, object, buffer, offset))
	}); err != nil {
		return fmt.Errorf("read object: name=%s offset=%d length=%d: %w", object.Name, offset, len(buffer), err)
	}
	return nil
}

// readRange continues a body that ends early. A failed connection ends one anywhere, but a server that verifies its own
// checksums ends every one at the damaged block.
func (s *S3) readRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	for emptyBodyCount := 0; ; {
		count, err := s.readBody(ctx, object, buffer, offset)
		if buffer, offset, emptyBodyCount = buffer[count:], offset+int64(count), emptyBodyCount+1; count > 0 {
			emptyBodyCount = 0
		}
		if !errors.Is(err, errShortBody) || emptyBodyCount == maxEmptyBodies {
			return err
		}
	}
}

// readBody makes one request, and takes truncation from the declared size. A server may answer with other bounds than the
// requested ones, such as those of the whole object (RFC 9110, section 14.2).
func (s *S3) readBody(ctx context.Context, object Object, buffer []byte, offset int64) (count int, err error) {
	options, end := minio.GetObjectOptions{VersionID: object.Version}, offset+int64(len(buffer))
	if err := options.SetRange(offset, end-1); err != nil {
		return 0, err
	}
	body, info, header, err := s.client.GetObject(ctx, s.bucket, s.prefix+object.Name, options)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	start, size := int64(0), info.Size
	if contentRange := header.Get("Content-Range"); contentRange != "" {
		// The size may be "*", which leaves it unknown.
		size = -1
		if fieldCount, _ := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &start, new(int64), &size); fieldCount < 2 || start < 0 || start > offset {
			return 0, fmt.Errorf("the response has content_range=%q, expected one that includes offset=%d", contentRange, offset)
		}
	}
	if size >= 0 && size < end {
		return 0, ErrTruncated
	}
	if _, err = io.CopyN(io.Discard, body, offset-start); err == nil {
		count, err = readParts(ctx, body, buffer)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		err = errShortBody
	}
	return count, err
}

// readParts is io.ReadFull that records progress, because a whole segment can take long on a slow link.
func readParts(ctx context.Context, body io.Reader, buffer []byte) (count int, err error) {
	for part := range slices.Chunk(buffer, progressBytes) {
		partCount, err := io.ReadFull(body, part)
		if count += partCount; err != nil {
			return count, err
		}
		watchdog.RecordProgress(ctx)
	}
	return count, nil
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix, after string, visit func(name string) bool) error {
	for version := range s.listVersions(ctx, prefix, after) {
		if version.Err != nil {
			return fmt.Errorf("list objects: prefix=%s: %w", prefix, version.Err)
		}
		if name := strings.TrimPrefix(version.Key, s.prefix); name > after && !version.IsDeleteMarker {
			if after = name; !visit(name) {
				break
			}
		}
	}
	return ctx.Err()
}

// ExtendLock implements Store. A copied object may have no lock, or one in GOVERNANCE mode.
func (s *S3) ExtendLock(ctx context.Context, object Object, retainUntil time.Time) error {
	if err := s.applyToVersion(ctx, object, func(object Object) error {
		mode, lockTime, err := s.getLock(ctx, object)
		if err != nil || mode == minio.Compliance && !lockTime.Before(retainUntil) {
			return err
		}
		if lockTime.Before(retainUntil) {
			lockTime = retainUntil
		}
		return s.client.PutObjectRetention(ctx, s.bucket, s.prefix+object.Name, minio.PutObjectRetentionOptions{
			Mode: new(minio.Compliance), RetainUntilDate: new(roundUpToSecond(lockTime)), VersionID: object.Version,
			// The server requires this flag, and its permission, even for a change to the stricter mode.
			GovernanceBypass: mode == minio.Governance,
		})
	}); err != nil {
		return fmt.Errorf("extend lock: name=%s: %w", object.Name, err)
	}
	return nil
}

// CheckLock implements Store.
func (s *S3) CheckLock(ctx context.Context, object Object, retainUntil time.Time) error {
	if err := s.applyToVersion(ctx, object, func(object Object) error {
		mode, lockTime, err := s.getLock(ctx, object)
		if err == nil && (mode != minio.Compliance || lockTime.Before(retainUntil)) {
			return ErrUnlocked
		}
		return err
	}); err != nil {
		return fmt.Errorf("check lock: name=%s: %w", object.Name, err)
	}
	return nil
}

// SetLegalHold implements Store. An object has one hold for all parties, so holdTag records that this one set it. The
// tag is written before the hold and removed after it, which makes an interrupted call safe to repeat.
func (s *S3) SetLegalHold(ctx context.Context, object Object, isHeld bool) error {
	change := s.releaseLegalHold
	if isHeld {
		change = s.addLegalHold
	}
	if err := s.applyToVersion(ctx, object, func(object Object) error { return change(ctx, s.prefix+object.Name, object.Version) }); err != nil {
		return fmt.Errorf("set legal hold: name=%s: %w", object.Name, err)
	}
	return nil
}

func (s *S3) addLegalHold(ctx context.Context, key, version string) error {
	status, err := s.client.GetObjectLegalHold(ctx, s.bucket, key, minio.GetObjectLegalHoldOptions{VersionID: version})
	if err != nil && minio.ToErrorResponse(err).Code != codeNeverSet {
		return err
	} else if status != nil && *status == minio.LegalHoldEnabled {
		return nil
	}
	objectTags, err := s.client.GetObjectTagging(ctx, s.bucket, key, minio.GetObjectTaggingOptions{VersionID: version})
	if err == nil {
		err = objectTags.Set(holdTag, "true")
	}
	if err == nil {
		err = s.client.PutObjectTagging(ctx, s.bucket, key, objectTags, minio.PutObjectTaggingOptions{VersionID: version})
	}
	if err != nil {
		return err
	}
	return s.client.PutObjectLegalHold(ctx, s.bucket, key, minio.PutObjectLegalHoldOptions{VersionID: version, Status: new(minio.LegalHoldEnabled)})
}

func (s *S3) releaseLegalHold(ctx context.Context, key, version string) error {
	objectTags, err := s.client.GetObjectTagging(ctx, s.bucket, key, minio.GetObjectTaggingOptions{VersionID: version})
	if err != nil || objectTags.ToMap()[holdTag] == "" {
		return err
	}
	if err := s.client.PutObjectLegalHold(ctx, s.bucket, key, minio.PutObjectLegalHoldOptions{VersionID: version, Status: new(minio.LegalHoldDisabled)}); err != nil {
		return err
	}
	if objectTags.Remove(holdTag); objectTags.Count() == 0 {
		return s.client.RemoveObjectTagging(ctx, s.bucket, key, minio.RemoveObjectTaggingOptions{VersionID: version})
	}
	return s.client.PutObjectTagging(ctx, s.bucket, key, objectTags, minio.PutObjectTaggingOptions{VersionID: version})
}

// DeleteExpired implements Store.
func (s *S3) DeleteExpired(ctx context.Context, object Object) error {
	// The deletion of a version ID that the bucket does not have succeeds.
	resolved, _, err := s.Stat(ctx, object)
	if err == nil {
		object = resolved
		err = s.client.RemoveObject(ctx, s.bucket, s.prefix+object.Name, minio.RemoveObjectOptions{VersionID: object.Version})
	}
	if err == nil || errors.Is(err, ErrNotFound) {
		return nil
	}
	// Servers report a lock with the same codes as a missing permission.
	if _, lockTime, lockErr := s.getLock(ctx, object); lockErr == nil && lockTime.After(time.Now()) {
		err = ErrLocked
	}
	return fmt.Errorf("delete object: name=%s: %w", object.Name, err)
}

// getLock returns zero values for a version without a lock.
func (s *S3) getLock(ctx context.Context, object Object) (minio.RetentionMode, time.Time, error) {
	mode, lockTime, err := s.client.GetObjectRetention(ctx, s.bucket, s.prefix+object.Name, object.Version)
	if err != nil && minio.ToErrorResponse(err).Code != codeNeverSet {
		return "", time.Time{}, err
	} else if mode == nil || lockTime == nil {
		return "", time.Time{}, nil
	}
	return *mode, *lockTime, nil
}

func (s *S3) listVersions(ctx context.Context, prefix, after string) iter.Seq[minio.ObjectInfo] {
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, WithVersions: true}
	if after > prefix {
		options.StartAfter = s.prefix + after
	}
	return s.client.ListObjectsIter(ctx, s.bucket, options)
}

func mapS3Error(err error) error {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed:
		return ErrExists
	case http.StatusRequestedRangeNotSatisfiable:
		return ErrTruncated
	default:
		return err
	}
}

func roundUpToSecond(instant time.Time) time.Time {
	return instant.Add(time.Second - 1).Truncate(time.Second).UTC()
}
