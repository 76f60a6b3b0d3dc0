package registry

import (
	"fmt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

// NameRange is the account names in [Start, End), compared bytewise. An empty End is unbounded, so the
// zero value holds every name.
type NameRange struct {
	Start, End string
}

// PrefixRange returns the names that start with prefix.
func PrefixRange(prefix string) NameRange {
	return NameRange{Start: prefix, End: string(logentry.PrefixEnd([]byte(prefix)))}
}

// ResolveKeyRange validates a caller's range. A nil or empty one holds every name.
func ResolveKeyRange(keyRange *tessalyv1.KeyRange) (NameRange, error) {
	names := NameRange{Start: keyRange.GetStart(), End: keyRange.GetEnd()}
	if prefix := keyRange.GetPrefix(); prefix != "" {
		if names != (NameRange{}) {
			return NameRange{}, newArgumentError("range: prefix is set together with start or end, expected one form")
		}
		return PrefixRange(prefix), ValidatePrefix(prefix)
	}
	for _, bound := range []struct{ field, value string }{{"range start", names.Start}, {"range end", names.End}} {
		if bound.value == "" {
			continue
		}
		if err := validateText(bound.field, bound.value, MaxNameLength, boundAlphabet); err != nil {
			return NameRange{}, err
		}
	}
	if names.IsEmpty() {
		return NameRange{}, newArgumentError("range: start=%q is not below end=%q", names.Start, names.End)
	}
	return names, nil
}

// ValidateRestoreBounds refuses to open a restore whose range an unset field may have widened.
func ValidateRestoreBounds(request *tessalyv1.OpenRestoreRequest) error {
	keyRange := request.GetSpecification().GetRange()
	if request.GetAllowUnboundedRange() || keyRange.GetPrefix() != "" || keyRange.GetStart() != "" && keyRange.GetEnd() != "" {
		return nil
	}
	return newArgumentError("range: expected a prefix, both start and end, or allow_unbounded_range")
}

// IsEmpty reports whether the range holds no name.
func (r NameRange) IsEmpty() bool { return r.End != "" && r.Start >= r.End }

// Contains reports whether the range holds name.
func (r NameRange) Contains(name string) bool {
	return name >= r.Start && (r.End == "" || name < r.End)
}

// Intersect returns the names that both ranges hold.
func (r NameRange) Intersect(other NameRange) NameRange {
	r.Start = max(r.Start, other.Start)
	if r.End == "" || (other.End != "" && other.End < r.End) {
		r.End = other.End
	}
	return r
}

// Overlaps reports whether some name is in both ranges.
func (r NameRange) Overlaps(other NameRange) bool { return !r.Intersect(other).IsEmpty() }

// KeyBounds returns the keys [start, end) of the range's rows of a kind whose key starts with a name.
func (r NameRange) KeyBounds(kind logentry.Kind) (start, end []byte) {
	if r.End == "" {
		return logentry.NameKey(kind, r.Start), logentry.SingletonKey(kind + 1)
	}
	return logentry.NameKey(kind, r.Start), logentry.NameKey(kind, r.End)
}

// String returns the range in interval notation.
func (r NameRange) String() string {
	if r.End == "" {
		return fmt.Sprintf("[%q, unbounded)", r.Start)
	}
	return fmt.Sprintf("[%q, %q)", r.Start, r.End)
}
