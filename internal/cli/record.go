package cli

import (
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
)

// readFlags holds the flags that the read commands have in common.
type readFlags struct {
	allowStale   bool
	documentOnly bool
	limit        uint
	keyRange     client.KeyRange
}

func (f *readFlags) registerAllowStale(command *cobra.Command) {
	command.Flags().BoolVar(&f.allowStale, "allow-stale", false, "accept data up to 2 seconds old, which has no state")
}

func (f *readFlags) registerDocumentOnly(command *cobra.Command) {
	command.Flags().BoolVar(&f.documentOnly, "document", false, "print only the document's bytes, unless --json is set")
}

func (f *readFlags) registerLimit(command *cobra.Command) {
	command.Flags().UintVar(&f.limit, "limit", 0, "list at most this many records (default all)")
}

func (f *readFlags) registerKeyRange(command *cobra.Command) {
	command.Flags().StringVar(&f.keyRange.Prefix, "prefix", "", "only names with this prefix")
	command.Flags().StringVar(&f.keyRange.Start, "start", "", "only names from this `name` on")
	command.Flags().StringVar(&f.keyRange.End, "end", "", "only names before this `name`")
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
}

func (f *readFlags) buildOptions() []client.ReadOption {
	if f.allowStale {
		return []client.ReadOption{client.AllowStale()}
	}
	return nil
}

// printRecord prints the result of a get command.
func (app *application) printRecord(flags *readFlags, output any, document []byte, fields ...field) error {
	return app.printResult(output, func(text io.Writer) {
		switch {
		case !flags.documentOnly:
			printFields(text, append(fields, field{"document", fmt.Sprintf("%d bytes", len(document))})...)
		case isTerminal(app.stdout):
			_, _ = fmt.Fprintln(text, escapeControlsInLines(strings.TrimSuffix(string(document), "\n")))
		default:
			_, _ = text.Write(document)
		}
	})
}

// tableRow is a record of a listing.
type tableRow interface {
	formatCells() []string
}

// printListing prints the result of a list command. It prints nothing until the listing is complete,
// so that a failure cannot be mistaken for a shorter list.
func printListing[Record any, Output tableRow](
	app *application, flags *readFlags, key string, header []string, records iter.Seq2[Record, error], convert func(Record) Output,
) error {
	outputs := []Output{}
	for record, err := range records {
		if err != nil {
			return err
		}
		if outputs = append(outputs, convert(record)); uint(len(outputs)) == flags.limit {
			break
		}
	}
	return app.printResult(map[string][]Output{key: outputs}, func(text io.Writer) {
		rows := make([][]string, len(outputs))
		for index, output := range outputs {
			rows[index] = output.formatCells()
		}
		printTable(text, header, rows)
	})
}

func formatState(state client.RecordState) string {
	if state == 0 {
		return ""
	}
	return formatEnum(state, "RECORD_STATE_")
}

func formatSeconds(instant timestamp) string { return time.Time(instant).UTC().Format(time.RFC3339) }

func formatList(values []string) string { return strings.Join(values, " ") }

// replaceNil makes an empty list encode as [] instead of null.
func replaceNil(values []string) []string { return append([]string{}, values...) }
