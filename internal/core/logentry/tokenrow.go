package logentry

import (
	"cmp"

	"github.com/tessaly/registry/internal/core/token"
)

// IsFederationRule reports whether the row stands for a rule, and not for a secret.
func (r *TokenRow) IsFederationRule() bool { return len(r.GetFederationRule()) > 0 }

// GetValiditySequence returns the sequence that revocations of names and quarantines are compared with. It is that of an
// ancestor, so a lost revocation that is merged late also covers the tokens that were obtained in the meantime.
func (r *TokenRow) GetValiditySequence() uint64 {
	return cmp.Or(r.GetAncestorSequence(), r.GetCreatedSequence())
}

// ListAncestors returns AncestorIds, of which the parent is the last.
func (r *TokenRow) ListAncestors() []token.ID {
	ids := make([]token.ID, len(r.GetAncestorIds()))
	for index, id := range r.GetAncestorIds() {
		copy(ids[index][:], id)
	}
	return ids
}

// FormatParentID returns "" for a token without a parent.
func (r *TokenRow) FormatParentID() string {
	ids := r.ListAncestors()
	if len(ids) == 0 {
		return ""
	}
	return ids[len(ids)-1].String()
}
