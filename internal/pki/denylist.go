package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"math/big"
	"strings"
)

const (
	serialPrefix      = "serial:"
	fingerprintPrefix = "key-sha256:"
)

// denyList is a set of entries in the forms that FormatSerial and FormatFingerprint return.
type denyList map[string]bool

// parseDenyList reads one "serial:HEX" or "key-sha256:HEX" per line. Case and colons between the digits
// are ignored, so the output of openssl can be pasted. '#' starts a comment. With an error, it still returns the valid entries.
func parseDenyList(data []byte) (list denyList, err error) {
	list = denyList{}
	for index, line := range strings.Split(strings.ReplaceAll(string(data), "\uFEFF", ""), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.ToLower(strings.TrimSpace(line)); line == "" {
			continue
		}
		if entry, ok := normalizeDenyEntry(line); ok {
			list[entry] = true
		} else if err == nil {
			err = fmt.Errorf("line %d: expected %sHEX or %sHEX", index+1, serialPrefix, fingerprintPrefix)
		}
	}
	return list, err
}

func normalizeDenyEntry(line string) (entry string, ok bool) {
	kind, digits, _ := strings.Cut(line, ":")
	digits = strings.ReplaceAll(strings.TrimSpace(digits), ":", "")
	switch kind + ":" {
	case serialPrefix:
		if serial, ok := new(big.Int).SetString(digits, 16); ok {
			return serialPrefix + serial.Text(16), true
		}
	case fingerprintPrefix:
		if digest, err := hex.DecodeString(digits); err == nil && len(digest) == sha256.Size {
			return fingerprintPrefix + digits, true
		}
	}
	return "", false
}

func (l denyList) contains(certificate *x509.Certificate) bool {
	return l[FormatSerial(certificate)] || l[FormatFingerprint(certificate)]
}
