package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7"
)

const maxCachedVersions = 1 << 14

// versionCache maps a name to the version that Stat selected, so that each read of a copied object takes one request.
type versionCache struct {
	mutex    sync.Mutex
	versions map[string]string
}

func (c *versionCache) getVersion(name string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.versions[name]
}

func (c *versionCache) setVersion(name, version string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.versions == nil || len(c.versions) >= maxCachedVersions {
		c.versions = map[string]string{}
	}
	c.versions[name] = version
}

// Stat implements Store. It downloads only the versions of a name that has several.
func (s *S3) Stat(ctx context.Context, object Object) (resolved Object, size int64, err error) {
	candidates, err := s.listCandidates(ctx, object)
	var selected minio.ObjectInfo
	if err == nil {
		selected, err = s.selectVersion(ctx, object, candidates)
	}
	if err != nil {
		return Object{}, 0, fmt.Errorf("stat object: name=%s: %w", object.Name, err)
	}
	object.Version = selected.VersionID
	if object.IsAuthentic != nil {
		s.versions.setVersion(object.Name, object.Version)
	}
	return object, selected.Size, nil
}

// listCandidates returns at least one version of the name: object.Version first, and then the others from the oldest.
func (s *S3) listCandidates(ctx context.Context, object Object) ([]minio.ObjectInfo, error) {
	var preferred, others []minio.ObjectInfo
	// A name's versions are listed newest first, before any longer name.
	for version := range s.listVersions(ctx, object.Name, "") {
		if version.Err != nil {
			return nil, version.Err
		} else if version.Key != s.prefix+object.Name {
			break
		}
		switch {
		case version.IsDeleteMarker:
		case version.VersionID == object.Version:
			preferred = append(preferred, version)
		default:
			others = append(others, version)
		}
	}
	// A cancelled listing ends without an error, and must not look like a missing object.
	if len(preferred)+len(others) == 0 || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), ErrNotFound)
	}
	slices.Reverse(others)
	return append(preferred, others...), nil
}

// selectVersion returns the first authentic candidate. Without one it returns the only one that it could not read, which
// may be authentic, or else the first of all.
func (s *S3) selectVersion(ctx context.Context, object Object, candidates []minio.ObjectInfo) (minio.ObjectInfo, error) {
	if len(candidates) == 1 || object.IsAuthentic == nil {
		return candidates[0], nil
	}
	var unread []minio.ObjectInfo
	for _, candidate := range candidates {
		if candidate.Size == 0 || candidate.Size > object.MaxSize {
			continue
		}
		content := make([]byte, candidate.Size)
		if err := s.readRange(ctx, Object{Name: object.Name, Version: candidate.VersionID}, content, 0); err != nil {
			unread = append(unread, candidate)
		} else if object.IsAuthentic(content) {
			return candidate, nil
		}
	}
	if len(unread) > 1 {
		return minio.ObjectInfo{}, cmp.Or(ctx.Err(), fmt.Errorf("%w: version_count=%d failed to download", ErrUnreadable, len(unread)))
	}
	return append(unread, candidates[0])[0], ctx.Err()
}

// applyToVersion runs operation on the version that the object is expected to have. If that fails, a listing decides,
// because servers differ in their answer to an unknown version ID, and a proxy's 404 looks like a missing object.
func (s *S3) applyToVersion(ctx context.Context, object Object, operation func(Object) error) (err error) {
	if object.Version = cmp.Or(s.versions.getVersion(object.Name), object.Version); object.Version != "" {
		if err = operation(object); err == nil {
			return nil
		}
	}
	resolved, _, statErr := s.Stat(ctx, object)
	if statErr != nil || resolved.Version == object.Version {
		return cmp.Or(statErr, err)
	}
	return operation(resolved)
}

// classifyReadError returns the error of a failed download of a listed version.
func classifyReadError(ctx context.Context, err error) error {
	if err = mapS3Error(err); err == nil || ctx.Err() != nil || errors.Is(err, ErrTruncated) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}
