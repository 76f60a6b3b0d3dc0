package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
)

// maxBufferedRows bounds the changed rows of one account that are held in memory. Those of a larger account
// are scanned again for each stage of its steps.
const maxBufferedRows = 8192

// accountChanges is the changed rows of one name.
type accountChanges struct {
	name string
	// row is the change of the account row, or nil.
	row *rowChange
	// rows holds the other changes, unless isTruncated is set.
	rows        []*rowChange
	isTruncated bool
	// writers counts the writes to account and token rows. A write to a document also writes its owner's row.
	writers []history.Writer
	// writerIndexes has each principal's index in writers. Every exchanged token is a principal.
	writerIndexes map[string]int
	// target is the account row at the target time, or nil if the name had none.
	target      *logentry.AccountRow
	blockedUIDs []uint64
	// tokenUID is that of the last token among the changes.
	tokenUID uint64
}

// scanAccounts yields the selected accounts with changes, from the name start on.
func (c *comparison) scanAccounts(ctx context.Context, start string) iter.Seq2[*accountChanges, error] {
	return c.scanAccountRange(ctx, c.names.Intersect(registry.NameRange{Start: start}))
}

// scanAccountRange is scanAccounts for a part of the comparison's range.
func (c *comparison) scanAccountRange(ctx context.Context, names registry.NameRange) iter.Seq2[*accountChanges, error] {
	return history.NewScan(func(emit func(*accountChanges) error) error {
		var account *accountChanges
		emitAccount := func() error {
			if account == nil {
				return nil
			} else if isSelected, err := c.isSelected(ctx, account); !isSelected {
				return err
			}
			if err := c.loadTarget(ctx, account); err != nil {
				return err
			}
			return emit(account)
		}
		for change, err := range c.scan(ctx, names) {
			if err == nil && (account == nil || account.name != string(change.key.Name)) {
				name := string(change.key.Name)
				err, account = emitAccount(), &accountChanges{name: name, blockedUIDs: c.blockedUIDs[name], writerIndexes: map[string]int{}}
			}
			if err != nil {
				return err
			}
			account.addChange(change, c.maxBufferedRows)
		}
		return emitAccount()
	})
}

// isSelected reports whether the restore covers an account with changes. Every copy must give a job the same answer.
func (c *comparison) isSelected(ctx context.Context, account *accountChanges) (bool, error) {
	if len(c.principals) == 0 || slices.ContainsFunc(c.principals, account.hasWriter) {
		return true, nil
	} else if !slices.ContainsFunc(c.principals, registry.CanIssueAdminTokens) {
		return false, nil
	}
	var unknownErr error
	for _, writer := range account.writers {
		if err := c.excludeEarlierTokens(ctx, c.selection, account.name, account.tokenUID, parsePrincipalID(writer.Principal)); err != nil {
			return false, err
		}
		found, err := c.selection.findOrigin(ctx, writer.Principal)
		if err != nil || found.principal != "" {
			return err == nil, err
		} else if found.isUnknown && !c.skipsUnknownOrigins {
			unknownErr = fmt.Errorf("the vault lacks the issuance of principal=%s, or of a token from which it descends", writer.Principal)
		}
	}
	return false, unknownErr
}

func (a *accountChanges) addChange(change *rowChange, maxRows int) {
	switch {
	case change.key.Kind == logentry.KindAccount:
		a.row = change
	case a.isTruncated || len(a.rows) >= maxRows:
		a.rows, a.isTruncated = nil, true
	default:
		a.rows = append(a.rows, change)
	}
	if logentry.IsDocument(change.key.Kind) {
		return
	}
	a.tokenUID = change.key.UID
	for _, writer := range change.writers {
		if index, found := a.writerIndexes[writer.Principal]; found {
			a.writers[index].WriteCount += writer.WriteCount
		} else {
			a.writerIndexes[writer.Principal], a.writers = len(a.writers), append(a.writers, writer)
		}
	}
}

func (a *accountChanges) hasWriter(principal string) bool {
	_, found := a.writerIndexes[principal]
	return found
}

func (c *comparison) loadTarget(ctx context.Context, account *accountChanges) (err error) {
	row := new(logentry.AccountRow)
	if account.row == nil {
		err = c.readRow(ctx, logentry.NameKey(logentry.KindAccount, account.name), c.targetSequence, row)
	} else if account.row.target != nil {
		if err = row.UnmarshalVT(account.row.target.Value); err != nil {
			return fmt.Errorf("%w: decode archived row of account=%q: %w", errPermanent, account.name, err)
		}
	}
	if row.GetUid() != 0 {
		account.target = row
	}
	return err
}

// scanKind yields the account's rows of one kind that differ, in key order.
func (c *comparison) scanKind(ctx context.Context, account *accountChanges, kind logentry.Kind) iter.Seq2[*rowChange, error] {
	return func(yield func(*rowChange, error) bool) {
		visit := func(change *rowChange, err error) bool {
			return err == nil && (change.key.Kind != kind || !change.differs) || yield(change, err)
		}
		if account.isTruncated {
			c.scan(ctx, selectName(account.name))(visit)
			return
		}
		for _, change := range account.rows {
			if !visit(change, nil) {
				return
			}
		}
	}
}

// selectName returns the range of one name, given that none contains a byte below 2.
func selectName(name string) registry.NameRange {
	return registry.NameRange{Start: name, End: name + "\x01"}
}
