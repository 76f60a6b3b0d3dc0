package importfile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"slices"
	"unicode"
)

// csvRecordReader reads the records after a CSV header, and keeps the bytes of one column's documents exact. By itself, a
// csv.Reader drops a carriage return before every line feed, and the spaces before every cell or none.
type csvRecordReader struct {
	lines        *LineReader
	parser       *csv.Reader
	headerNumber int
	// documentColumn is negative if there is none.
	documentColumn int
	// isPadded is set if the header has a space before that column, so that those before a document are not part of it.
	isPadded bool
	// record holds the lines of the current record, and unread the part of it that Read has not returned.
	record, unread []byte
	isInsideQuotes bool
}

// newCSVRecordReader starts after the current line, which is the header.
func newCSVRecordReader(lines *LineReader, separator rune, documentColumn int) *csvRecordReader {
	r := &csvRecordReader{lines: lines, headerNumber: lines.Number, documentColumn: documentColumn}
	r.parser = newCSVReader(r, separator)
	header := newCSVReader(bytes.NewReader(lines.GetLine()), separator)
	if _, err := header.Read(); err == nil && documentColumn >= 0 {
		padding, _ := findPadding(header, documentColumn, lines.GetLine(), 1)
		r.isPadded = padding != ""
	}
	return r
}

// readRecord is csv.Reader.Read.
func (r *csvRecordReader) readRecord() ([]string, error) {
	r.record, r.isInsideQuotes = r.record[:0], false
	firstLine := r.lines.Number - r.headerNumber + 1
	cells, err := r.parser.Read()
	if err != nil || r.documentColumn < 0 || r.documentColumn >= len(cells) {
		return cells, err
	}
	document := cells[r.documentColumn]
	if padding, isQuoted := findPadding(r.parser, r.documentColumn, r.record, firstLine); !isQuoted && !r.isPadded {
		document = padding + document
	}
	cells[r.documentColumn] = r.lines.swapLineEnds(document)
	return cells, nil
}

// findPadding returns the white space that parser has dropped before a cell of its last record, whose text starts at its line firstLine.
func findPadding(parser *csv.Reader, cellIndex int, record []byte, firstLine int) (padding string, isQuoted bool) {
	if !parser.TrimLeadingSpace {
		return "", false
	}
	lineNumber, column := parser.FieldPos(cellIndex)
	rest := bytes.SplitN(record, []byte("\n"), lineNumber-firstLine+1)[lineNumber-firstLine]
	before := rest[:column-1]
	return string(before[len(bytes.TrimRightFunc(before, unicode.IsSpace)):]), bytes.HasPrefix(rest[column-1:], []byte(`"`))
}

func (r *csvRecordReader) hasLineEnd() bool { return bytes.HasSuffix(r.record, []byte("\n")) }

// hasByteOrderMarkInDocument reports whether the current line starts with one that belongs to an unquoted document, and not to a
// concatenated file.
func (r *csvRecordReader) hasByteOrderMarkInDocument() bool {
	line, hasMark := bytes.CutPrefix(r.lines.scanner.Bytes(), []byte(ByteOrderMark))
	if !hasMark || r.documentColumn != 0 || len(bytes.TrimSpace(line)) == 0 || line[0] == '"' {
		return false
	}
	_, header := findCSVHeader(line)
	return header == nil
}

// Read gives the parser one line at a time, so that it reads none of the next record.
func (r *csvRecordReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if !r.lines.Scan() {
			return 0, cmp.Or(r.lines.GetError(), io.EOF)
		}
		line, start := r.lines.GetLine(), len(r.record)
		if r.isInsideQuotes || r.hasByteOrderMarkInDocument() {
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
