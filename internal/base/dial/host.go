package dial

import (
	"net/netip"
	"regexp"
)

const maxHostLength = 254

var (
	// hostNamePattern admits the underscore, which resolvers accept and container runtimes use.
	hostNamePattern = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?\.)*\w([\w-]{0,61}\w)?\.?$`)
	// numericSuffixPattern matches a mistyped IPv4 address, such as 10.0.1 or 10.0.0.256.
	numericSuffixPattern = regexp.MustCompile(`(^|\.)\d+\.?$`)
)

// IsValidHost reports whether host is an IP address or a well-formed DNS name.
func IsValidHost(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	return len(host) <= maxHostLength && hostNamePattern.MatchString(host) && !numericSuffixPattern.MatchString(host)
}
