package loadgen

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/client"
)

// maxVerifiedImports is the size of the sample that Migration.Verify checks.
const maxVerifiedImports = 100_000

// Migration is the tokens of another system, on accounts of their own. Call CreateAccounts, give the output of WriteCSV
// to `tessaly token import`, and call Verify.
type Migration struct {
	dataset Dataset
	records recordSource
}

// NewMigration writes nothing. No other writer may use the dataset's prefix.
func NewMigration(dataset Dataset) *Migration {
	return &Migration{dataset: dataset, records: dataset.getRecords()}
}

// CreateAccounts creates the accounts of all tokens, and returns when they are committed.
func (m *Migration) CreateAccounts(ctx context.Context, registry *client.Client) error {
	write := func(ctx context.Context, operations []client.Operation) error {
		return WriteOperations(ctx, registry, operations...)
	}
	loader := preloader{options: PreloadOptions{Writers: []BatchWriteFunc{write, write, write}}, documents: newDocumentSource(m.records, 0)}
	return loader.createAccounts(ctx, m.records, m.dataset.AccountCount)
}

// WriteCSV writes every token as PostgreSQL exports it.
func (m *Migration) WriteCSV(output io.Writer) error {
	writer := bufio.NewWriter(output)
	_, err := writer.WriteString("account,sha256,scopes,audiences,expire_time\n")
	expireTime := m.dataset.Expiry.Time().UTC().Format(time.DateTime) + "+00"
	for position := 0; position < m.dataset.TokenCount && err == nil; position++ {
		key, account := tokenKey{position: position}, m.records.getAccount(position, m.dataset.AccountCount)
		_, err = fmt.Fprintf(writer, "%s,\\x%s,%s,%s,%s\n",
			m.records.buildAccountName(account), client.ComputeSHA256(buildImportedSecret(&m.dataset.SecretKey, key)),
			formatArray(m.records.appendTokenScopes(nil, account, key)), formatArray(m.records.appendAudiences(nil, key)), expireTime)
	}
	if err != nil {
		return err
	}
	return writer.Flush()
}

// formatArray returns a CSV cell, which is null for no values.
func formatArray(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return `"{` + strings.Join(values, ",") + `}"`
}

// Verify checks up to maxVerifiedImports evenly spaced secrets. It fails at the first answer that differs from the file.
func (m *Migration) Verify(ctx context.Context, registry *client.Client) error {
	period := divideRoundingUp(m.dataset.TokenCount, maxVerifiedImports)
	return runInParallel(ctx, divideRoundingUp(m.dataset.TokenCount, period), maxInFlightReads, func(ctx context.Context, index int) error {
		key := tokenKey{position: index * period}
		account := m.records.getAccount(key.position, m.dataset.AccountCount)
		name, scopes, audiences := m.records.buildAccountName(account), m.records.appendTokenScopes(nil, account, key), m.records.appendAudiences(nil, key)
		if len(scopes) == 0 {
			scopes = m.records.buildAccountScopes(account, 0)
		}
		result, err := registry.Check(ctx, buildImportedSecret(&m.dataset.SecretKey, key))
		if err == nil && (!result.Valid || result.Account != name || !slices.Equal(result.Scopes, scopes) || !slices.Equal(result.Audiences, audiences)) {
			err = fmt.Errorf("valid=%t reason=%s account=%s scopes=%v audiences=%v, expected valid with %s, %v and %v",
				result.Valid, result.Reason, result.Account, result.Scopes, result.Audiences, name, scopes, audiences)
		}
		if err != nil {
			return fmt.Errorf("check imported token: position=%d: %w", key.position, err)
		}
		return nil
	})
}
