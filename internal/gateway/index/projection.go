package index

import (
	"bytes"

	"github.com/tessaly/registry/internal/core/logentry"
)

// Project makes record, a result of Lookup, what it would be after the change. It returns false if it cannot tell. It
// knows the changes on which the checks of many tokens depend: an update of an account, and a prefix revocation.
func (c *Change) Project(record *Record) bool {
	facts := &record.Facts
	switch {
	case c.key.Kind == logentry.KindPrefixRevocation:
		return !facts.Exists || !bytes.HasPrefix(record.AccountName, c.key.Name)
	case c.key.Kind == logentry.KindAccount && !c.isDelete && facts.Account.Exists && c.uid == record.AccountUID && bytes.Equal(c.key.Name, record.AccountName):
		record.AccountScopes, facts.Account.Disabled, facts.Account.CreatedSequence = c.scopes, c.disabled, c.sequence
		return true
	default:
		return false
	}
}
