package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// frameDataSize keeps a frame in the processor's cache between its checksum and its copy. Only the last frame is shorter.
	frameDataSize = 256 << 10
	// Each frame ends with the CRC-32C of the data of all frames through it.
	checksumSize = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// frameWriter fails once ctx has ended. The caller must finally call flush.
type frameWriter struct {
	ctx      context.Context
	file     io.Writer
	frame    []byte
	checksum uint32
}

func newFrameWriter(ctx context.Context, file io.Writer) *frameWriter {
	return &frameWriter{ctx: ctx, file: file, frame: make([]byte, 0, frameDataSize+checksumSize)}
}

func (w *frameWriter) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		if len(w.frame) == frameDataSize {
			err = w.flush()
		}
		count := min(len(data)-writtenCount, frameDataSize-len(w.frame))
		w.frame, writtenCount = append(w.frame, data[writtenCount:][:count]...), writtenCount+count
	}
	return writtenCount, err
}

func (w *frameWriter) flush() error {
	w.checksum = crc32.Update(w.checksum, castagnoliTable, w.frame)
	_, err := w.file.Write(binary.LittleEndian.AppendUint32(w.frame, w.checksum))
	w.frame = w.frame[:0]
	return errors.Join(err, w.ctx.Err())
}

// frameReader returns no byte before it has verified that byte's frame.
type frameReader struct {
	file          io.Reader
	frame, unread []byte
	checksum      uint32
	frameCount    int
}

func newFrameReader(file io.Reader) *frameReader {
	return &frameReader{file: file, frame: make([]byte, frameDataSize+checksumSize)}
}

func (r *frameReader) Read(data []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	count := copy(data, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *frameReader) readFrame() error {
	size, err := io.ReadFull(r.file, r.frame)
	if err != nil && (size <= checksumSize || !errors.Is(err, io.ErrUnexpectedEOF)) {
		return fmt.Errorf("read frame=%d: %w", r.frameCount, err)
	}
	data := r.frame[:size-checksumSize]
	checksum := crc32.Update(r.checksum, castagnoliTable, data)
	if stored := binary.LittleEndian.Uint32(r.frame[len(data):]); stored != checksum {
		return fmt.Errorf("frame=%d has checksum=%#x, expected %#x", r.frameCount, checksum, stored)
	}
	r.unread, r.checksum, r.frameCount = data, checksum, r.frameCount+1
	return nil
}
