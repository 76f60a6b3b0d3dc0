package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
)

// recoverSegments rebuilds the index from the files and returns the next unused segment number.
// Writing always resumes in a new segment, so a torn frame is never overwritten or followed.
func (l *Log) recoverSegments() (uint32, error) {
	fs := l.options.FS
	names, err := fs.List(l.options.Directory)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	var lastNumber uint32
	var buffer []byte
	var unusedPaths []string
	for _, name := range names {
		path := fs.PathJoin(l.options.Directory, name)
		if strings.HasSuffix(name, spareSuffix) {
			unusedPaths = append(unusedPaths, path)
		}
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		lastNumber = uint32(number)
		segmentCount := len(l.segments)
		if buffer, err = l.recoverSegment(path, lastNumber, buffer); err != nil {
			return 0, fmt.Errorf("segment %s: %w", name, err)
		}
		if len(l.segments) == segmentCount {
			unusedPaths = append(unusedPaths, path)
		}
	}
	return lastNumber + 1, l.finishRecovery(unusedPaths)
}

// recoverSegment replays a file and adds it to l.segments unless it has no frame. It reads into
// buffer and returns it for reuse.
func (l *Log) recoverSegment(path string, number uint32, buffer []byte) ([]byte, error) {
	file, err := l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := newSegment(number, 0, file)
	if buffer, err = readWholeFile(file, buffer); err == nil {
		err = l.replaySegment(s, buffer)
	}
	if err != nil || s.isEmpty() {
		return buffer, errors.Join(err, s.close())
	}
	l.segments = append(l.segments, s)
	return buffer, nil
}

func readWholeFile(file vfs.File, buffer []byte) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), buffer)
	return buffer, err
}

func (l *Log) replaySegment(s *segment, contents []byte) error {
	header, err := parseSegmentHeader(contents, s.number)
	if err != nil {
		return err
	}
	s.salt = header.salt
	return scanFrames(contents, header, func(f *frame) error {
		if previous := l.sequence.Swap(f.sequence); previous != 0 && f.sequence != previous+1 {
			return fmt.Errorf("%w: frame_sequence=%d, expected %d", ErrCorrupt, f.sequence, previous+1)
		}
		s.size.Store(int64(header.skipPadding(f.end)))
		for i := range f.records {
			r := &f.records[i]
			if err := l.Group(r.group).applyRecord(r, s.number); err != nil {
				return err
			}
		}
		l.recordRanges(s, f.records)
		return nil
	})
}

func (l *Log) recordRanges(s *segment, records []record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range records {
		if r := &records[i]; r.kind == kindEntry {
			s.extendRange(r.group, r.position.Index)
		}
	}
}

// finishRecovery checks that no entry is missing, and syncs what was recovered: a process that was
// killed may have left its last frame in the page cache only.
func (l *Log) finishRecovery(unusedPaths []string) error {
	for _, g := range l.groups {
		if offset := slices.IndexFunc(g.slots, func(s slot) bool { return s.size == 0 }); offset >= 0 {
			return fmt.Errorf("%w: group=%d has no entry at index=%d", ErrCorrupt, g.id, g.state.truncated.Index+1+uint64(offset))
		}
		g.pending = pendingState{groupState: g.state, metadata: g.metadata}
	}
	if len(l.segments) > 0 {
		if err := l.segments[len(l.segments)-1].file.SyncData(); err != nil {
			return err
		}
	}
	for _, path := range unusedPaths {
		if err := l.options.FS.Remove(path); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(l.options.FS, l.options.Directory)
}
