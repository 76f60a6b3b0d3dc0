package importfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace, reader.ReuseRecord = separator, -1, separator != '\t', true
	return reader
}

// findCSVHeader returns the separator with which a line has the column sha256, and the line's columns, or nil.
func findCSVHeader(line []byte) (separator rune, header []string) {
	for _, separator := range csvSeparators {
		header, _ := newCSVReader(bytes.NewReader(line), separator).Read()
		for index, name := range header {
			header[index] = normalizeColumnName(name)
		}
		if slices.Contains(header, tokenFieldNames[fieldSHA256]) {
			return separator, header
		}
	}
	return 0, nil
}

func normalizeColumnName(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(name), "_"))
}

// readCSVTokens starts after the current line, which is the header.
func readCSVTokens(lines *LineReader, separator rune, header []string, yield func(TokenLine) bool) {
	headerNumber, fieldIndexes := lines.Number, make([]int, len(header))
	for column, name := range header {
		var err error
		if fieldIndexes[column] = slices.Index(tokenFieldNames[:], name); name != "" && fieldIndexes[column] < 0 {
			err = newUnknownFieldError("column", name)
		} else if name != "" && slices.Index(header, name) < column {
			err = fmt.Errorf("column %q is repeated", name)
		}
		if err != nil {
			yield(TokenLine{Number: headerNumber, Err: err})
			return
		}
	}
	for reader := newCSVRecordReader(lines, separator, slices.Index(fieldIndexes, fieldDocument)); ; {
		firstNumber := lines.Number + 1
		cells, err := reader.readRecord()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			// The next line starts a record, unless a document follows the cell with the error.
			isRecord := errors.Is(err, csv.ErrBareQuote) && len(cells) >= reader.documentColumn
			if yield(TokenLine{Number: headerNumber + parseErr.StartLine, Err: parseErr.Err, IsRecord: isRecord}) && isRecord {
				continue
			}
		} else if err != nil && !errors.Is(err, io.EOF) {
			yield(TokenLine{Number: firstNumber, Err: err})
		}
		if err != nil {
			return
		}
		isBlank := !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
		if isBlank || slices.EqualFunc(cells, header, func(cell, name string) bool { return len(cell) < 32 && normalizeColumnName(cell) == name }) {
			continue
		}
		number, _ := reader.parser.FieldPos(0)
		fields, err := selectCSVFields(cells, fieldIndexes)
		if last := len(cells) - 1; err == nil && !reader.hasLineEnd() && last < len(header) && header[last] != "" && strings.TrimSpace(cells[last]) == "" {
			err = fmt.Errorf("the file ends where a value of column %q would begin, so it may be truncated; if it is complete, add a line end", header[last])
		}
		if !yield(buildTokenLine(headerNumber+number, &fields, err)) {
			return
		}
	}
}

// selectCSVFields requires a cell for each named column, because a truncated row would otherwise lose its expiry.
func selectCSVFields(cells []string, fieldIndexes []int) (fields tokenFields, err error) {
	for column, index := range fieldIndexes {
		if index >= 0 && column >= len(cells) {
			return fields, fmt.Errorf("the row has %d cells and none for column %q", len(cells), tokenFieldNames[index])
		} else if index >= 0 {
			fields[index] = cells[column]
		}
	}
	for column, cell := range cells {
		if (column >= len(fieldIndexes) || fieldIndexes[column] < 0) && strings.TrimSpace(cell) != "" {
			return fields, fmt.Errorf("cell %d has a value, but its column has no name", column+1)
		}
	}
	return fields, nil
}
