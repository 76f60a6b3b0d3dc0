package dataset

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
)

// importedSecretSalt separates the hashes of secrets from those of the attributes.
const importedSecretSalt = 1 << 32

// ImportedSecret returns a secret that no other index has, in one of the formats that other systems use: a prefixed key,
// a UUID, hexadecimal, padded Base64, or a JSON Web Token of 200 to 2,000 bytes. It is not unpredictable.
func (g Generator) ImportedSecret(index uint64) string {
	hash := g.hashAttribute(importedSecretSalt, index)
	generateBytes := func(count int) (bytes []byte) {
		for word := hash; len(bytes) < count; word = Hash(word, 0) {
			bytes = binary.BigEndian.AppendUint64(bytes, word)
		}
		return bytes[:count]
	}
	switch format := drawUniform(Hash(hash, 1), 100); {
	case format < 45:
		return "sk_live_" + base64.RawURLEncoding.EncodeToString(generateBytes(24))
	case format < 65:
		bytes := generateBytes(16)
		return fmt.Sprintf("%x-%x-%x-%x-%x", bytes[:4], bytes[4:6], bytes[6:8], bytes[8:10], bytes[10:])
	case format < 85:
		return fmt.Sprintf("%x", generateBytes(20))
	case format < 95:
		return base64.StdEncoding.EncodeToString(generateBytes(32))
	default:
		claims := base64.RawURLEncoding.EncodeToString(generateBytes(100 + drawSkewed(Hash(hash, 2), 1350, 2)))
		return "eyJhbGciOiJIUzI1NiJ9." + claims + "." + base64.RawURLEncoding.EncodeToString(generateBytes(32))
	}
}
