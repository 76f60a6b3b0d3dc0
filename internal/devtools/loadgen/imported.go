package loadgen

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
)

// importedSecretPrefix starts the secrets that are not in the registry's format.
const importedSecretPrefix = "key_"

// ImportOperation replaces an issue in a Dataset with IsImported. A client cannot write it: see WriteOperations.
type ImportOperation struct {
	client.Operation
	Token client.ImportedToken
}

// WriteOperations commits operations of which all or none are an ImportOperation. Those need an operator's client.
func WriteOperations(ctx context.Context, registry *client.Client, operations ...client.Operation) error {
	if !slices.ContainsFunc(operations, IsImport) {
		_, err := registry.WriteBatch(ctx, operations)
		return err
	}
	tokens := make([]client.ImportedToken, len(operations))
	for index, operation := range operations {
		imported, _ := operation.(ImportOperation)
		tokens[index] = imported.Token
	}
	_, err := registry.ImportTokens(ctx, tokens, client.ImportOptions{})
	return err
}

// IsImport reports whether an operation is an ImportOperation.
func IsImport(operation client.Operation) bool {
	_, isImport := operation.(ImportOperation)
	return isImport
}

func buildImportedSecret(secretKey *SecretKey, key tokenKey) string {
	var buffer [len(importedSecretPrefix) + 2*token.SecretSize]byte
	secret := deriveSecret(secretKey, key)
	return string(hex.AppendEncode(append(buffer[:0], importedSecretPrefix...), secret[:]))
}

// isImported is false for the invalid pools and the additional tokens, which few checks name.
func (m *Model) isImported(key tokenKey) bool {
	return m.dataset.IsImported && key.class == classPositioned
}

func (m *Model) convertToImport(key tokenKey, issue client.IssueToken) ImportOperation {
	return ImportOperation{Operation: issue, Token: client.ImportedToken{
		Account: issue.Account, SHA256: client.ComputeSHA256(buildImportedSecret(&m.secretKey, key)), Scopes: issue.Scopes,
		Audiences: issue.Audiences, ExpireTime: m.dataset.Expiry.Time(), Document: issue.Document,
	}}
}
