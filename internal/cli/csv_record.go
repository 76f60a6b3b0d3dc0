package cli

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"slices"
	"strings"
)

// csvRecordReader reads the records after a CSV header, and keeps the bytes of one column's documents exact. By itself, a
// csv.Reader drops a carriage return before every line feed, and the spaces before every cell or none.
type csvRecordReader struct {
	lines  *lineReader
	parser *csv.Reader
	// documentColumn is negative if there is none.
	documentColumn int
	// isPadded is set if the header has a space before that column, so that those before a document are not part of it.
	isPadded bool
	// record holds the lines of the current record, and unread the part of it that Read has not returned.
	record, unread []byte
	isInsideQuotes bool
}

// newCSVRecordReader starts after the current line, which is the header.
func newCSVRecordReader(lines *lineReader, separator rune, documentColumn int) *csvRecordReader {
	r := &csvRecordReader{lines: lines, documentColumn: documentColumn}
	r.parser = newCSVReader(r, separator)
	name, _ := r.parseDocumentCell(lines.getLine())
	r.isPadded = strings.HasPrefix(name, " ")
	return r
}

// readRecord is csv.Reader.Read.
func (r *csvRecordReader) readRecord() ([]string, error) {
	r.record, r.isInsideQuotes = r.record[:0], false
	cells, err := r.parser.Read()
	if document, found := r.parseDocumentCell(r.record); found && err == nil && !r.isPadded {
		cells[r.documentColumn] = document
	}
	return cells, err
}

// parseDocumentCell keeps the cell's leading spaces. found is false if the record has a space before a quoted cell.
func (r *csvRecordReader) parseDocumentCell(record []byte) (cell string, found bool) {
	if r.documentColumn < 0 {
		return "", false
	}
	parser := newCSVReader(bytes.NewReader(record), r.parser.Comma)
	parser.TrimLeadingSpace = false
	cells, err := parser.Read()
	if err != nil || r.documentColumn >= len(cells) {
		return "", false
	}
	return cells[r.documentColumn], true
}

func (r *csvRecordReader) hasLineEnd() bool { return bytes.HasSuffix(r.record, []byte("\n")) }

// Read gives the parser one line at a time, so that it reads none of the next record.
func (r *csvRecordReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if !r.lines.scan() {
			return 0, cmp.Or(r.lines.getError(), io.EOF)
		}
		line, start := r.lines.getLine(), len(r.record)
		if r.isInsideQuotes {
			line = r.lines.scanner.Bytes()
		}
		r.record, r.isInsideQuotes = append(r.record, line...), r.isInsideQuotes != (bytes.Count(line, []byte(`"`))%2 == 1)
		if r.isInsideQuotes && bytes.HasSuffix(line, []byte("\r\n")) {
			// The parser drops this one.
			r.record = slices.Insert(r.record, len(r.record)-1, '\r')
		}
		r.unread = r.record[start:]
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
