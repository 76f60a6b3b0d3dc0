package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// A peer holds one row per valid token. Its key is the token's ID, which contains the digest, and its value is
// the account, the effective scopes and the audiences, separated by "|". So a check is one look-up, with no join.

// rowCollector applies the preload's writes.
type rowCollector struct {
	mutex         sync.Mutex
	accountScopes map[string][]string
	rows          map[string]string
}

func (c *rowCollector) applyWrites(_ context.Context, operations []client.Operation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, operation := range operations {
		switch operation := operation.(type) {
		case client.CreateAccount:
			c.accountScopes[operation.Name] = operation.Scopes
		case client.IssueToken:
			scopes := validity.ComputeEffectiveScopes(c.accountScopes[operation.Account], operation.Scopes)
			c.rows[operation.TokenID] = operation.Account + "|" + strings.Join(scopes, " ") + "|" + strings.Join(operation.Audiences, " ")
		case client.RevokeToken:
			delete(c.rows, operation.TokenID)
		default:
			return fmt.Errorf("operation=%T is not part of a preload", operation)
		}
	}
	return nil
}

// exportDataset prints the rows as the input of psql's \copy or of valkey-cli --pipe.
func exportDataset(ctx context.Context, o *options) error {
	collector := &rowCollector{accountScopes: map[string][]string{}, rows: map[string]string{}}
	if _, err := loadgen.Preload(ctx, o.buildDataset(), loadgen.PreloadOptions{Writers: []loadgen.BatchWriteFunc{collector.applyWrites}}); err != nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	for encodedID, value := range collector.rows {
		id, err := token.ParseID(encodedID)
		if err != nil {
			return err
		}
		if o.system == "postgresql" {
			fmt.Fprintf(output, "\\\\x%x\t%s\n", id[:], value)
		} else {
			fmt.Fprintf(output, "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(id), id[:], len(value), value)
		}
	}
	return output.Flush()
}

// buildModel returns the model of the exported dataset. Its expired tokens differ from the exported ones, whose
// expiry depends on the time of the export. They have no row, and so are invalid as the model expects.
func buildModel(ctx context.Context, o *options) (*loadgen.Model, error) {
	if time.Until(time.Unix(o.expiry, 0)) < 0 {
		return nil, errors.New("-expiry must be in the future")
	}
	discardWrites := func(context.Context, []client.Operation) error { return nil }
	return loadgen.Preload(ctx, o.buildDataset(), loadgen.PreloadOptions{Writers: []loadgen.BatchWriteFunc{discardWrites}})
}

// parseRow converts a row's value, or nil for an absent row.
func parseRow(value []byte) loadgen.Answer {
	if value == nil {
		return loadgen.Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID}
	}
	account, lists, _ := strings.Cut(string(value), "|")
	scopes, audiences, _ := strings.Cut(lists, "|")
	return loadgen.Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: account, Scopes: strings.Fields(scopes), Audiences: strings.Fields(audiences)}
}
