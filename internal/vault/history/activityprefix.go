package history

import "fmt"

// ValidateActivityPrefix rejects a name prefix by which the results of ScanActivity cannot be filtered exactly.
func ValidateActivityPrefix(prefix string) error {
	if truncateName(prefix) != prefix {
		return fmt.Errorf("prefix=%q, expected at most %d name components, each followed by a slash, as in %q", prefix, activityPrefixDepth, "payments/prod/")
	}
	return nil
}

// GetActivityPrefix returns the prefix under which ScanActivity counts a name.
func GetActivityPrefix(name string) string { return truncateName(name) }
