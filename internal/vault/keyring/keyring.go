// Package keyring holds the vault's encryption and signing keys as Tink keysets, and the key of its object names.
package keyring

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/tink-crypto/tink-go/v2/aead"
	"github.com/tink-crypto/tink-go/v2/core/cryptofmt"
	"github.com/tink-crypto/tink-go/v2/insecurecleartextkeyset"
	"github.com/tink-crypto/tink-go/v2/keyset"
	tinkpb "github.com/tink-crypto/tink-go/v2/proto/tink_go_proto"
	"github.com/tink-crypto/tink-go/v2/signature"
	"github.com/tink-crypto/tink-go/v2/tink"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

const (
	formatVersion = 1
	namingKeySize = 32
	nameTagSize   = 16
)

// Keyring encrypts and signs with its primary keys, and decrypts and verifies with every key that it has
// ever had. It is immutable and safe for concurrent use.
type Keyring struct {
	tink.AEAD
	tink.Signer
	tink.Verifier
	encryption, signing *keyset.Handle
	// namingKey is never rotated, because objects keep their names.
	namingKey []byte
}

// keyFile is the JSON form of a Keyring. Both keysets are in Tink's cleartext JSON format.
type keyFile struct {
	Version    int             `json:"version"`
	Encryption json.RawMessage `json:"encryption"`
	Signing    json.RawMessage `json:"signing"`
	NamingKey  []byte          `json:"naming_key"`
}

// Generate returns a keyring with one AES-256-GCM key, one Ed25519 key and one HMAC-SHA-256 key.
func Generate() (*Keyring, error) {
	namingKey := make([]byte, namingKeySize)
	_, _ = rand.Read(namingKey) // It never fails.
	return addPrimaryKeys(keyset.NewManager(), keyset.NewManager(), namingKey)
}

// Rotate returns a keyring with the keys of k and new primary keys.
func (k *Keyring) Rotate() (*Keyring, error) {
	return addPrimaryKeys(keyset.NewManagerFromHandle(k.encryption), keyset.NewManagerFromHandle(k.signing), k.namingKey)
}

// GetPrimaryKeyIDs returns the IDs of the keys that protect new objects.
func (k *Keyring) GetPrimaryKeyIDs() (encryption, signing uint32) {
	return k.encryption.KeysetInfo().GetPrimaryKeyId(), k.signing.KeysetInfo().GetPrimaryKeyId()
}

// NamesUnknownKey reports whether a signature or ciphertext has Tink's format and names a key that k lacks.
func (k *Keyring) NamesUnknownKey(output []byte) bool {
	keys := slices.Concat(k.signing.KeysetInfo().GetKeyInfo(), k.encryption.KeysetInfo().GetKeyInfo())
	return len(output) > cryptofmt.TinkPrefixSize && output[0] == cryptofmt.TinkStartByte &&
		!slices.ContainsFunc(keys, func(key *tinkpb.KeysetInfo_KeyInfo) bool {
			return key.GetKeyId() == binary.BigEndian.Uint32(output[1:])
		})
}

// ComputeNameTag returns a value that only the holder of the keyring can derive from name. Rotation does not change it.
func (k *Keyring) ComputeNameTag(name string) []byte {
	mac := hmac.New(sha256.New, k.namingKey)
	mac.Write([]byte(name))
	return mac.Sum(nil)[:nameTagSize]
}

func addPrimaryKeys(encryptionManager, signingManager *keyset.Manager, namingKey []byte) (*Keyring, error) {
	encryption, encryptionErr := addPrimaryKey(encryptionManager, aead.AES256GCMKeyTemplate())
	signing, signingErr := addPrimaryKey(signingManager, signature.ED25519KeyTemplate())
	if err := errors.Join(encryptionErr, signingErr); err != nil {
		return nil, fmt.Errorf("generate keys: %w", err)
	}
	return newKeyring(encryption, signing, namingKey)
}

func addPrimaryKey(manager *keyset.Manager, template *tinkpb.KeyTemplate) (*keyset.Handle, error) {
	id, err := manager.Add(template)
	if err != nil {
		return nil, err
	}
	if err := manager.SetPrimary(id); err != nil {
		return nil, err
	}
	return manager.Handle()
}

func newKeyring(encryption, signing *keyset.Handle, namingKey []byte) (*Keyring, error) {
	public, err := signing.Public()
	if err != nil {
		return nil, fmt.Errorf("load signing keyset: %w", err)
	}
	cipher, cipherErr := aead.New(encryption)
	signer, signerErr := signature.NewSigner(signing)
	verifier, verifierErr := signature.NewVerifier(public)
	if err := errors.Join(cipherErr, signerErr, verifierErr); err != nil {
		return nil, fmt.Errorf("load keysets: %w", err)
	}
	return &Keyring{AEAD: cipher, Signer: signer, Verifier: verifier, encryption: encryption, signing: signing, namingKey: namingKey}, nil
}

// Load reads a file that Create or Replace wrote.
func Load(path string) (*Keyring, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load keys: %w", err)
	}
	// Parser errors can quote key material, so they are not wrapped.
	var file keyFile
	if json.Unmarshal(encoded, &file) != nil || file.Version != formatVersion {
		return nil, fmt.Errorf("load keys: path=%s is not a key file of version %d", path, formatVersion)
	}
	encryption, encryptionErr := insecurecleartextkeyset.Read(keyset.NewJSONReader(bytes.NewReader(file.Encryption)))
	signing, signingErr := insecurecleartextkeyset.Read(keyset.NewJSONReader(bytes.NewReader(file.Signing)))
	if encryptionErr != nil || signingErr != nil || len(file.NamingKey) != namingKeySize {
		return nil, fmt.Errorf("load keys: path=%s has an invalid keyset", path)
	}
	return newKeyring(encryption, signing, file.NamingKey)
}

// Create durably writes the secret keys to a new file that only its owner can read.
func (k *Keyring) Create(path string) error { return k.writeFile(path, atomicfile.Create) }

// Replace is like Create, but atomically replaces an existing file.
func (k *Keyring) Replace(path string) error { return k.writeFile(path, atomicfile.Write) }

func (k *Keyring) writeFile(path string, write func(string, []byte, fs.FileMode) error) error {
	var encryption, signing bytes.Buffer
	if err := errors.Join(
		insecurecleartextkeyset.Write(k.encryption, keyset.NewJSONWriter(&encryption)),
		insecurecleartextkeyset.Write(k.signing, keyset.NewJSONWriter(&signing)),
	); err != nil {
		return fmt.Errorf("encode keys: %w", err)
	}
	encoded, err := json.Marshal(keyFile{Version: formatVersion, Encryption: encryption.Bytes(), Signing: signing.Bytes(), NamingKey: k.namingKey})
	if err != nil {
		return fmt.Errorf("encode keys: %w", err)
	}
	return write(path, encoded, 0o600)
}
