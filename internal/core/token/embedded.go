package token

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxEmbeddedSecrets bounds the result of ListEmbeddedSecrets. It allows at least 43 separators.
const MaxEmbeddedSecrets = 1024

// ListEmbeddedSecrets returns each part of text that could be an imported secret with other text around it: it starts and ends at
// a separator or at an end of text. isComplete is false if there are more than MaxEmbeddedSecrets.
func ListEmbeddedSecrets(text string) (secrets []string, isComplete bool) {
	starts := []int{0}
	for end, partCount := 0, 0; end <= len(text); {
		character, size := utf8.DecodeRuneInString(text[end:])
		if end == len(text) || isSeparator(character) {
			if partCount += len(starts); partCount > MaxEmbeddedSecrets {
				return nil, false
			}
			for _, start := range starts {
				if part := text[start:end]; hasImportedForm(part) && len(part) < len(text) {
					secrets = append(secrets, part)
				}
			}
			starts = append(starts, end+size)
		}
		end += max(size, 1)
	}
	return secrets, true
}

// isSeparator is false for letters, digits and the punctuation inside a bearer token (RFC 6750 section 2.1).
func isSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-._~+/", character)
}
