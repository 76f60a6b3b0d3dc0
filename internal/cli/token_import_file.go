package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// The fields of a token file, which are its JSON keys or CSV columns.
const (
	fieldAccount = iota
	fieldSHA256
	fieldScopes
	fieldAudiences
	fieldExpireTime
	fieldRevoked
	fieldDocument
	fieldDocumentBase64
	tokenFieldCount
)

var tokenFieldNames = [tokenFieldCount]string{"account", "sha256", "scopes", "audiences", "expire_time", "revoked", "document", "document_base64"}

const (
	csvSeparators = ",;\t|"
	// maxPreambleLines bounds the lines with text above a CSV header, such as a title.
	maxPreambleLines = 10
)

var (
	// timeLayouts are those of RFC 3339 and of PostgreSQL's timestamptz. Each also accepts a fraction of a second.
	timeLayouts = []string{time.RFC3339, "2006-01-02 15:04:05Z07", "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700", "2006-01-02 15:04:05 UTC"}
	// digestPattern finds a record above the header, which must not be taken for a title.
	digestPattern = regexp.MustCompile(`[0-9A-Za-z+/_-]{43}`)
)

// tokenLine is one record of a token file.
type tokenLine struct {
	number    int
	token     client.ImportedToken
	isRevoked bool
	// size is the encoded size of token.
	size int
	// err is set if the record is bad.
	err error
	// isRecord is false for an error after which nothing more is read.
	isRecord bool
}

// tokenFields holds the text of a record's fields. An absent or null one is empty.
type tokenFields [tokenFieldCount]string

// readTokenLines yields the records of JSON Lines or CSV, in UTF-8 or in UTF-16 with a byte order mark.
func readTokenLines(input io.Reader) iter.Seq[tokenLine] {
	return func(yield func(tokenLine) bool) {
		lines := newLineReader(input)
		for textCount := 0; lines.scan(); {
			line := bytes.TrimSpace(lines.getLine())
			if len(line) > 0 && (line[0] == '{' || line[0] == '[') {
				readJSONTokens(lines, yield)
				return
			}
			if separator, header := findCSVHeader(lines.getLine()); header != nil {
				readCSVTokens(lines, separator, header, yield)
				return
			}
			if len(bytes.Trim(line, csvSeparators+` "`)) > 0 {
				textCount++
			}
			if textCount > maxPreambleLines || digestPattern.Match(line) {
				yield(tokenLine{number: lines.number, err: errNoHeader})
				return
			}
		}
		if err := lines.getError(); err != nil {
			yield(tokenLine{number: lines.number + 1, err: err})
		} else {
			// A failed export leaves an empty file, which must not pass for one without revocations.
			yield(tokenLine{number: 1, err: errNoHeader})
		}
	}
}

var errNoHeader = errors.New(`expected a JSON object, or a CSV header with the column "sha256"; export with COPY ... (FORMAT csv, HEADER)`)

// lineReader reads lines of a bounded length, and counts them.
type lineReader struct {
	scanner *bufio.Scanner
	number  int
	// lineEnd is the byte that ends the first line, and so every line. It is zero until that is known.
	lineEnd byte
}

// newTextReader converts input with a byte order mark to UTF-8 without one.
func newTextReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(encoding.Nop.NewDecoder()))
}

func newLineReader(input io.Reader) *lineReader {
	scanner := bufio.NewScanner(newTextReader(input))
	scanner.Buffer(make([]byte, 64<<10), maxImportLineSize)
	reader := &lineReader{scanner: scanner}
	scanner.Split(reader.splitLine)
	return reader
}

// splitLine keeps a line's end. It applies swapLineEnds.
func (r *lineReader) splitLine(data []byte, atEnd bool) (advance int, line []byte, err error) {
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
func (r *lineReader) swapLineEnds(text string) string {
	if r.lineEnd != '\r' {
		return text
	}
	return lineEndSwapper.Replace(text)
}

func (r *lineReader) scan() bool {
	hasLine := r.scanner.Scan()
	if hasLine {
		r.number++
	}
	return hasLine
}

// getLine omits a byte order mark, which concatenated files have on a later line.
func (r *lineReader) getLine() []byte {
	return bytes.TrimPrefix(r.scanner.Bytes(), []byte(byteOrderMark))
}

func (r *lineReader) getError() error {
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("length exceeds the limit of %d bytes", maxImportLineSize)
	}
	return r.scanner.Err()
}

// readJSONTokens starts with the current line.
func readJSONTokens(lines *lineReader, yield func(tokenLine) bool) {
	for hasLine := true; hasLine; hasLine = lines.scan() {
		if line := bytes.TrimSpace(lines.getLine()); len(line) > 0 {
			fields, err := decodeJSONFields(line)
			if !yield(buildTokenLine(lines.number, &fields, err)) {
				return
			}
		}
	}
	if err := lines.getError(); err != nil {
		yield(tokenLine{number: lines.number + 1, err: err})
	}
}

func decodeJSONFields(line []byte) (fields tokenFields, err error) {
	if !jx.Valid(line) || line[0] != '{' {
		return fields, errors.New("expected one complete JSON object per line")
	}
	var isPresent [tokenFieldCount]bool
	var fieldErr, documentErr error
	err = jx.DecodeBytes(line).ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		index := slices.Index(tokenFieldNames[:], string(key))
		switch {
		case index < 0:
			fieldErr = newUnknownFieldError("key", string(key))
		case isPresent[index]:
			fieldErr = fmt.Errorf("key %q is repeated", key)
		default:
			isPresent[index] = true
			if fields[index], fieldErr = decodeJSONField(decoder, index); errors.Is(fieldErr, errDocumentEncoding) {
				fieldErr, documentErr = nil, fieldErr
			}
		}
		return fieldErr
	})
	// A revocation does not use the document, and must not fail because of it.
	if isRevoked, _ := parseRevoked(strings.TrimSpace(fields[fieldRevoked])); isRevoked {
		documentErr = nil
	}
	return fields, cmp.Or(fieldErr, err, documentErr)
}

var errDocumentEncoding = errors.New("document is not UTF-8 or has an unpaired surrogate; use document_base64 for binary documents")

// decodeDocumentString uses protojson, because jx replaces an unpaired surrogate with U+FFFD.
func decodeDocumentString(decoder *jx.Decoder) (string, error) {
	text, err := decoder.Raw()
	var document wrapperspb.StringValue
	if err == nil && protojson.Unmarshal(text, &document) != nil {
		err = errDocumentEncoding
	}
	return document.GetValue(), err
}

func decodeJSONField(decoder *jx.Decoder, index int) (string, error) {
	switch valueType := decoder.Next(); {
	case valueType == jx.Null:
		return "", decoder.Null()
	case valueType == jx.String && index == fieldDocument:
		return decodeDocumentString(decoder)
	case valueType == jx.String:
		return decoder.Str()
	case valueType == jx.Array && (index == fieldScopes || index == fieldAudiences), valueType == jx.Bool && index == fieldRevoked,
		(valueType == jx.Array || valueType == jx.Object) && index == fieldDocument:
		text, err := decoder.Raw()
		return strings.TrimSpace(string(text)), err
	default:
		return "", fmt.Errorf("%s is a JSON %s, expected a string", tokenFieldNames[index], valueType)
	}
}

// newUnknownFieldError refuses what the import would ignore, such as a column "expires_at" or "revoked_at".
func newUnknownFieldError(kind, name string) error {
	return fmt.Errorf("unknown %s %.40q, expected one of %s", kind, name, strings.Join(tokenFieldNames[:], ", "))
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace, reader.ReuseRecord = separator, -1, separator != '\t', true
	return reader
}

// findCSVHeader returns the separator with which a line has the column sha256, and the line's columns, or nil.
func findCSVHeader(line []byte) (separator rune, header []string) {
	for _, separator := range csvSeparators {
		header, _ := newCSVReader(bytes.NewReader(line), separator).Read()
		if header = convertAll(header, normalizeColumnName); slices.Contains(header, tokenFieldNames[fieldSHA256]) {
			return separator, header
		}
	}
	return 0, nil
}

func normalizeColumnName(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(name), "_"))
}

// readCSVTokens starts after the current line, which is the header.
func readCSVTokens(lines *lineReader, separator rune, header []string, yield func(tokenLine) bool) {
	headerNumber, fieldIndexes := lines.number, make([]int, len(header))
	for column, name := range header {
		var err error
		if fieldIndexes[column] = slices.Index(tokenFieldNames[:], name); name != "" && fieldIndexes[column] < 0 {
			err = newUnknownFieldError("column", name)
		} else if name != "" && slices.Index(header, name) < column {
			err = fmt.Errorf("column %q is repeated", name)
		}
		if err != nil {
			yield(tokenLine{number: headerNumber, err: err})
			return
		}
	}
	for reader := newCSVRecordReader(lines, separator, slices.Index(fieldIndexes, fieldDocument)); ; {
		firstNumber := lines.number + 1
		cells, err := reader.readRecord()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			// The next line starts a record, unless a document follows the cell with the error.
			isRecord := errors.Is(err, csv.ErrBareQuote) && len(cells) >= reader.documentColumn
			if yield(tokenLine{number: headerNumber + parseErr.StartLine, err: parseErr.Err, isRecord: isRecord}) && isRecord {
				continue
			}
		} else if err != nil && !errors.Is(err, io.EOF) {
			yield(tokenLine{number: firstNumber, err: err})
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

// buildTokenLine applies the server's validation, because the server rejects a whole batch for one malformed token.
func buildTokenLine(number int, fields *tokenFields, err error) tokenLine {
	line := tokenLine{number: number, err: err, isRecord: true}
	for index, text := range fields {
		if line.err == nil && !utf8.ValidString(text) {
			line.err = fmt.Errorf("%s is not UTF-8", tokenFieldNames[index])
		}
		if index != fieldDocument {
			fields[index] = strings.TrimSpace(text)
		}
	}
	if line.err == nil {
		line.err = line.parseFields(fields)
	}
	return line
}

func (l *tokenLine) parseFields(fields *tokenFields) (err error) {
	l.token.Account, l.token.SHA256 = fields[fieldAccount], fields[fieldSHA256]
	if l.isRevoked, err = parseRevoked(fields[fieldRevoked]); err != nil {
		return err
	} else if l.isRevoked {
		l.size = len(l.token.SHA256)
		_, err = registry.ParseSHA256("sha256", l.token.SHA256)
		return err
	}
	if l.token.Scopes, err = parseList(fields[fieldScopes]); err != nil {
		return fmt.Errorf("scopes: %w", err)
	} else if len(l.token.Scopes) == 0 && fields[fieldScopes] != "" {
		return errors.New("scopes is an empty list, but a token without scopes gets all of its account's: use null for that, or leave the token out")
	}
	if l.token.Audiences, err = parseList(fields[fieldAudiences]); err != nil {
		return fmt.Errorf("audiences: %w", err)
	}
	if l.token.ExpireTime, err = parseExpireTime(fields[fieldExpireTime]); err != nil {
		return err
	}
	if l.token.Document, err = (documentFields{fields[fieldDocument], fields[fieldDocumentBase64]}).decode(); err != nil {
		return err
	} else if size := len(l.token.Document); size > registry.MaxDocumentSize {
		return fmt.Errorf("document size=%d, expected at most %d", size, registry.MaxDocumentSize)
	}
	message := &tessalyv1.ImportedToken{Account: l.token.Account, Sha256: l.token.SHA256, Scopes: l.token.Scopes, Audiences: l.token.Audiences}
	l.size = message.SizeVT() + len(l.token.Document)
	_, err = registry.PrepareImport(message)
	l.token.Scopes, l.token.Audiences = message.GetScopes(), message.GetAudiences()
	return err
}

func parseRevoked(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "t", "true", "1", "yes":
		return true, nil
	case "", "f", "false", "0", "no":
		return false, nil
	default:
		return false, fmt.Errorf("revoked=%.40q, expected true or false", text)
	}
}

// parseList parses a JSON array, a PostgreSQL array, or names separated by spaces.
func parseList(text string) (values []string, err error) {
	switch {
	case text == "" || text == "{}":
		return nil, nil
	case text[0] == '[':
		if json.Unmarshal([]byte(text), &values) != nil {
			return nil, errors.New("expected a JSON array of strings")
		}
		return values, nil
	case text[0] == '{' && text[len(text)-1] == '}':
		// No valid name needs the escapes in which the two formats differ.
		inner := text[1 : len(text)-1]
		if values = strings.Split(inner, ","); strings.Contains(inner, `"`) {
			values, err = newCSVReader(strings.NewReader(inner), ',').Read()
		}
		if values = convertAll(values, strings.TrimSpace); err != nil || slices.Contains(values, "NULL") {
			return nil, errors.New("expected a PostgreSQL array without NULL, such as {read,write}")
		}
		return values, nil
	case strings.ContainsAny(text, ",;{}") || strings.EqualFold(text, "null"):
		return nil, fmt.Errorf(`%.40q is ambiguous, expected {a,b}, ["a","b"], names separated by spaces, or nothing`, text)
	default:
		return strings.Fields(text), nil
	}
}

// parseExpireTime returns zero for no expiry.
func parseExpireTime(text string) (time.Time, error) {
	if text == "" || text == "infinity" {
		return time.Time{}, nil
	}
	for _, layout := range timeLayouts {
		// An earlier time is often a program's zero value, which means no expiry to some and expired to others.
		if instant, err := time.Parse(layout, text); err == nil && instant.Unix() > 0 {
			// The server does the same, but no message holds a time after the year 9999 in UTC.
			if latest := token.NoExpiry.Time(); instant.After(latest) {
				return latest, nil
			}
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("expire_time=%.40q, expected a time after 1970 with a UTC offset, such as 2030-01-31T12:00:00Z, or nothing for no expiry", text)
}
