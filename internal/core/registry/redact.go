package registry

import (
	"fmt"
	"regexp"

	"github.com/tessaly/registry/internal/core/token"
)

var secretPattern = regexp.MustCompile(fmt.Sprintf("%s[a-z2-7]{%d,}", token.Prefix, minSecretLength))

// RedactSecrets returns a copy of text without what may be a token secret. It is for errors that quote unvalidated input.
func RedactSecrets(text []byte) []byte {
	return secretPattern.ReplaceAllLiteral(text, []byte(token.Prefix+"REDACTED"))
}
