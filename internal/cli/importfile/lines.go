package importfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tessaly/registry/internal/core/registry"
)

// MaxLineSize admits the largest document with every byte escaped as \u00XX.
const MaxLineSize = 6*registry.MaxDocumentSize + 1<<20

// LineReader reads lines of a bounded length, and counts them.
type LineReader struct {
	scanner *bufio.Scanner
	// Number is that of the current line, from 1.
	Number int
	// lineEnd is the byte that ends the first line, and so every line. It is zero until that is known.
	lineEnd byte
}

// NewLineReader decodes input like NewTextReader.
func NewLineReader(input io.Reader) *LineReader {
	scanner := bufio.NewScanner(NewTextReader(input))
	scanner.Buffer(make([]byte, 64<<10), MaxLineSize)
	reader := &LineReader{scanner: scanner}
	scanner.Split(reader.splitLine)
	return reader
}

// splitLine keeps a line's end. It applies swapLineEnds.
func (r *LineReader) splitLine(data []byte, atEnd bool) (advance int, line []byte, err error) {
	if r.lineEnd == 0 {
		index := bytes.IndexAny(data, "\r\n")
		if !atEnd && (index < 0 || data[index] == '\r' && index == len(data)-1) {
			return 0, nil, nil
		}
		if r.lineEnd = '\n'; index >= 0 && !bytes.HasPrefix(bytes.TrimLeft(data[index:], "\r"), []byte("\n")) {
			r.lineEnd = '\r'
		}
	}
	if advance = bytes.IndexByte(data, r.lineEnd) + 1; advance == 0 && atEnd {
		advance = len(data)
	}
	if advance == 0 {
		return 0, nil, nil
	}
	if line = data[:advance]; r.lineEnd == '\r' {
		copy(line, r.swapLineEnds(string(line)))
	}
	return advance, line, nil
}

var lineEndSwapper = strings.NewReplacer("\r", "\n", "\n", "\r")

// swapLineEnds exchanges carriage returns and line feeds if lines end with the former, as old spreadsheets write them. A second call undoes it.
func (r *LineReader) swapLineEnds(text string) string {
	if r.lineEnd != '\r' {
		return text
	}
	return lineEndSwapper.Replace(text)
}

// Scan advances to the next line. It returns false at the end of the input, or after an error.
func (r *LineReader) Scan() bool {
	hasLine := r.scanner.Scan()
	if hasLine {
		r.Number++
	}
	return hasLine
}

// getLine omits a byte order mark, which concatenated files have on a later line.
func (r *LineReader) GetLine() []byte {
	return bytes.TrimPrefix(r.scanner.Bytes(), []byte(ByteOrderMark))
}

// GetError returns the error that has ended Scan, if any.
func (r *LineReader) GetError() error {
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("length exceeds the limit of %d bytes", MaxLineSize)
	}
	return r.scanner.Err()
}
