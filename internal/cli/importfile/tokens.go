// Package importfile reads the files that the command line imports, in the forms in which people save them.
package importfile

import (
	"bytes"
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

// TokenLine is one record of a token file.
type TokenLine struct {
	Number    int
	Token     client.ImportedToken
	IsRevoked bool
	// Size is the encoded size of Token.
	Size int
	// Err is set if the record is bad. IsRevoked and Token.SHA256 then have what could be read.
	Err error
	// IsRecord is false for an error after which nothing more is read.
	IsRecord bool
}

// tokenFields holds the text of a record's fields. An absent or null one is empty.
type tokenFields [tokenFieldCount]string

func (f *tokenFields) isRevoked() bool {
	isRevoked, _ := parseRevoked(strings.TrimSpace(f[fieldRevoked]))
	return isRevoked
}

// isRevocationField reports whether a revoked record reads a field. It must not fail because of any other.
func isRevocationField(index int) bool { return index == fieldSHA256 || index == fieldRevoked }

// ReadTokenLines yields the records of JSON Lines or CSV, in UTF-8 or in UTF-16 with a byte order mark.
func ReadTokenLines(input io.Reader) iter.Seq[TokenLine] {
	return func(yield func(TokenLine) bool) {
		lines := NewLineReader(input)
		for textCount := 0; lines.Scan(); {
			line := bytes.TrimSpace(lines.GetLine())
			if len(line) > 0 && (line[0] == '{' || line[0] == '[') {
				readJSONTokens(lines, yield)
				return
			}
			if separator, header := findCSVHeader(lines.GetLine()); header != nil {
				readCSVTokens(lines, separator, header, yield)
				return
			}
			if len(bytes.Trim(line, csvSeparators+` "`)) > 0 {
				textCount++
			}
			if textCount > maxPreambleLines || digestPattern.Match(line) {
				yield(TokenLine{Number: lines.Number, Err: errNoHeader})
				return
			}
		}
		if err := lines.GetError(); err != nil {
			yield(TokenLine{Number: lines.Number + 1, Err: err})
		} else {
			// A failed export leaves an empty file, which must not pass for one without revocations.
			yield(TokenLine{Number: 1, Err: errNoHeader})
		}
	}
}

var errNoHeader = errors.New(`expected a JSON object, or a CSV header with the column "sha256"; export with COPY ... (FORMAT csv, HEADER)`)

// newUnknownFieldError refuses what the import would ignore, such as a column "expires_at" or "revoked_at".
func newUnknownFieldError(kind, name string) error {
	return fmt.Errorf("unknown %s %.40q, expected one of %s", kind, name, strings.Join(tokenFieldNames[:], ", "))
}

// buildTokenLine applies the server's validation, because the server rejects a whole batch for one malformed token.
func buildTokenLine(number int, fields *tokenFields, err error) TokenLine {
	line := TokenLine{Number: number, Err: err, IsRecord: true, IsRevoked: fields.isRevoked()}
	for index, text := range fields {
		if index == fieldDocument || line.IsRevoked && !isRevocationField(index) {
			continue
		}
		if fields[index] = strings.TrimSpace(text); line.Err == nil && !utf8.ValidString(text) {
			line.Err = fmt.Errorf("%s is not UTF-8 or has an unpaired surrogate", tokenFieldNames[index])
		}
	}
	if line.Token.SHA256 = fields[fieldSHA256]; line.Err == nil {
		line.Err = line.parseFields(fields)
	}
	return line
}

func (l *TokenLine) parseFields(fields *tokenFields) (err error) {
	l.Token.Account = fields[fieldAccount]
	if l.IsRevoked, err = parseRevoked(fields[fieldRevoked]); err != nil {
		return err
	} else if l.IsRevoked {
		l.Size = len(l.Token.SHA256)
		_, err = registry.ParseSHA256("sha256", l.Token.SHA256)
		return err
	}
	if l.Token.Scopes, err = parseList(fields[fieldScopes]); err != nil {
		return fmt.Errorf("scopes: %w", err)
	} else if len(l.Token.Scopes) == 0 && fields[fieldScopes] != "" {
		return errors.New("scopes is an empty list, but a token without scopes gets all of its account's: use null for that, or leave the token out")
	}
	if l.Token.Audiences, err = parseList(fields[fieldAudiences]); err != nil {
		return fmt.Errorf("audiences: %w", err)
	}
	if l.Token.ExpireTime, err = parseExpireTime(fields[fieldExpireTime]); err != nil {
		return err
	}
	if !utf8.ValidString(fields[fieldDocument]) {
		return errDocumentEncoding
	}
	if l.Token.Document, err = (DocumentFields{fields[fieldDocument], fields[fieldDocumentBase64]}).Decode(); err != nil {
		return err
	} else if size := len(l.Token.Document); size > registry.MaxDocumentSize {
		return fmt.Errorf("document size=%d, expected at most %d", size, registry.MaxDocumentSize)
	}
	message := &tessalyv1.ImportedToken{Account: l.Token.Account, Sha256: l.Token.SHA256, Scopes: l.Token.Scopes, Audiences: l.Token.Audiences}
	l.Size = message.SizeVT() + len(l.Token.Document)
	_, err = registry.PrepareImport(message)
	l.Token.Scopes, l.Token.Audiences = message.GetScopes(), message.GetAudiences()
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
		for index, value := range values {
			values[index] = strings.TrimSpace(value)
		}
		if err != nil || slices.Contains(values, "NULL") {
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
