package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/tessaly/registry/internal/core/token"
)

// jsonTimeLayout always has nine fractional digits, so that times also sort as strings.
const jsonTimeLayout = "2006-01-02T15:04:05.000000000Z07:00"

var tokenPattern = regexp.MustCompile(token.Prefix + `[a-z2-7]{32,}`)

// timestamp is a time that prints as RFC 3339 in UTC with nanoseconds. Its zero value is JSON null.
type timestamp time.Time

func (t timestamp) String() string {
	if time.Time(t).IsZero() {
		return ""
	}
	return time.Time(t).UTC().Format(jsonTimeLayout)
}

// MarshalJSON implements json.Marshaler.
func (t timestamp) MarshalJSON() ([]byte, error) {
	if time.Time(t).IsZero() {
		return []byte("null"), nil
	}
	return json.Marshal(t.String())
}

// printResult prints a command's result on stdout: document with --json, otherwise whatever
// printText writes. A command calls it at most once. It may still return an error afterwards, which
// then sets the exit code and appears only on stderr.
func (app *application) printResult(document any, printText func(output io.Writer)) error {
	if app.jsonOutput {
		return app.printJSON(document)
	}
	output := bufio.NewWriter(app.stdout)
	printText(output)
	if err := output.Flush(); err != nil {
		return newLostResultError(err)
	}
	return nil
}

// newLostResultError keeps a command that has taken effect from passing for a rejected one.
func newLostResultError(cause error) error {
	return withExitCode(exitUnavailable, fmt.Errorf("write to stdout, after the command has run: %w", cause))
}

func (app *application) printJSON(document any) error {
	encoder := json.NewEncoder(app.stdout)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(document); err != nil {
		return newLostResultError(err)
	}
	app.hasPrintedResult = true
	return nil
}

// printProgress prints one line on stderr.
func (app *application) printProgress(format string, args ...any) {
	_, _ = fmt.Fprintln(app.stderr, escapeControlsInLines(fmt.Sprintf(format, args...)))
}

// printTable prints aligned columns under an optional header. An empty cell prints as a hyphen.
// Write errors are left to output, which is the buffer of printResult.
func printTable(output io.Writer, header []string, rows [][]string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(header) > 0 {
		_, _ = fmt.Fprintln(table, strings.Join(header, "\t"))
	}
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			if cells[index] = escapeControls(cell); cell == "" {
				cells[index] = "-"
			}
		}
		_, _ = fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush()
}

// field is one line of printFields.
type field struct{ name, value string }

// printFields prints one aligned "name: value" line for each field that has a value.
func printFields(output io.Writer, fields ...field) {
	var rows [][]string
	for _, line := range fields {
		if line.value != "" {
			rows = append(rows, []string{line.name + ":", line.value})
		}
	}
	printTable(output, nil, rows)
}

// escapeControls replaces non-printing characters with Go escapes, so that stored data cannot
// control the terminal or forge a table row.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeControlsInLines is escapeControls, except that it keeps line feeds.
func escapeControlsInLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeControls(line)
	}
	return strings.Join(lines, "\n")
}

// redactTokens removes token secrets, which reach error messages when one is passed as an argument.
func redactTokens(text string) string {
	return tokenPattern.ReplaceAllString(text, token.Prefix+"[redacted]")
}

// formatEnum returns the name of a protobuf enum value in lower case, without prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
