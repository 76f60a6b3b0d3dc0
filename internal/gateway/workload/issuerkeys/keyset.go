package issuerkeys

import (
	"cmp"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

const (
	minRSABits = 2048
	// maxReportedKeys bounds the unusable keys of one set that are described.
	maxReportedKeys = 8
)

var (
	// signatureUses has the values of "use" for JWTs: none, that of RFC 7517, and that of a SPIFFE bundle.
	signatureUses = []string{"", "sig", "jwt-svid"}
	// coordinateSizes has the size in bytes of a coordinate of each elliptic curve.
	coordinateSizes = map[string]int{"P-256": 32, "P-384": 48, "P-521": 66}

	errPrivateKey   = errors.New("the key is private, so no key of the set is trusted")
	errSymmetricKey = errors.New("the key is symmetric")
)

// keySet is a parsed JSON Web Key Set.
type keySet struct {
	// keys has the public signature keys, which may be none.
	keys []jose.JSONWebKey
	// unusable says why other keys were skipped. It is nil if none was.
	unusable error
	// hasSecret is set if a key is private or symmetric.
	hasSecret bool
}

// publicMembers has the members of a key that verify a signature. Certificates and thumbprints only repeat them.
type publicMembers struct {
	Type      string `json:"kty"`
	ID        string `json:"kid,omitempty"`
	Algorithm string `json:"alg,omitempty"`
	Curve     string `json:"crv,omitempty"`
	Modulus   string `json:"n,omitempty"`
	Exponent  string `json:"e,omitempty"`
	X         string `json:"x,omitempty"`
	Y         string `json:"y,omitempty"`
}

// publishedKey is a member of a key set.
type publishedKey struct {
	publicMembers
	Use             string   `json:"use"`
	Operations      []string `json:"key_ops"`
	PrivateExponent string   `json:"d"`
	FirstPrime      string   `json:"p"`
	SecondPrime     string   `json:"q"`
}

// parseKeySet skips the keys that it cannot use, as RFC 7517 section 5 advises.
func parseKeySet(encoded []byte) (parsed keySet, err error) {
	var set struct{ Keys json.RawMessage }
	if err := json.Unmarshal(encoded, &set); err != nil {
		return parsed, fmt.Errorf("jwks: %w", err)
	}
	// Issuers that are written in Go encode an empty array as null.
	var encodedKeys []json.RawMessage
	if json.Unmarshal(set.Keys, &encodedKeys) != nil {
		return parsed, errors.New(`jwks: "keys" is missing or has another type, expected an array`)
	}
	var failures []error
	for index, encodedKey := range encodedKeys {
		var published publishedKey
		decodeErr := json.Unmarshal(encodedKey, &published)
		key, err := published.convertToSignatureKey()
		if err = cmp.Or(err, decodeErr); err == nil {
			parsed.keys = append(parsed.keys, key)
			continue
		}
		err = fmt.Errorf("keys[%d] with kid=%.100q: %w", index, published.ID, err)
		if errors.Is(err, errPrivateKey) {
			// A published private key can forge the signatures of its public key, which the set may have too.
			return keySet{unusable: err, hasSecret: true}, nil
		}
		parsed.hasSecret, failures = parsed.hasSecret || errors.Is(err, errSymmetricKey), append(failures, err)
	}
	parsed.unusable = errors.Join(failures[:min(len(failures), maxReportedKeys)]...)
	return parsed, nil
}

func (p publishedKey) convertToSignatureKey() (key jose.JSONWebKey, err error) {
	switch {
	case p.PrivateExponent+p.FirstPrime+p.SecondPrime != "":
		return key, errPrivateKey
	case p.Type == "oct":
		return key, errSymmetricKey
	case !slices.Contains(signatureUses, p.Use):
		return key, fmt.Errorf(`use=%.40q, expected "sig"`, p.Use)
	case len(p.Operations) > 0 && !slices.Contains(p.Operations, "verify"):
		return key, errors.New(`key_ops lacks "verify"`)
	}
	members, size := p.publicMembers, coordinateSizes[p.Curve]
	members.Modulus, members.Exponent = normalizeInteger(p.Modulus, 0), normalizeInteger(p.Exponent, 0)
	members.X, members.Y = normalizeInteger(p.X, size), normalizeInteger(p.Y, size)
	encoded, err := json.Marshal(members)
	if err := cmp.Or(err, key.UnmarshalJSON(encoded)); err != nil {
		return key, fmt.Errorf("kty=%.20q: %w", p.Type, err)
	}
	if rsaKey, isRSA := key.Key.(*rsa.PublicKey); isRSA && rsaKey.N.BitLen() < minRSABits {
		return key, fmt.Errorf("the RSA key has %d bits, expected at least %d", rsaKey.N.BitLen(), minRSABits)
	}
	return key, nil
}

// normalizeInteger removes the padding of Base64 text, and adds leading zeros up to minSize bytes.
func normalizeInteger(text string, minSize int) string {
	value, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(text, "="))
	if err != nil || len(value) == 0 {
		return text
	}
	return base64.RawURLEncoding.EncodeToString(append(make([]byte, max(minSize-len(value), 0)), value...))
}
