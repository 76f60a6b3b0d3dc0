package loadgen

import "github.com/tessaly/registry/internal/devtools/dataset"

// variedTokensPerAccount is the mean in an incident of DatasetVaried.
const variedTokensPerAccount = 2

// IncidentOptions describes the records of an Incident. Token i belongs to account i, and both have a document.
// DatasetVaried has further tokens without documents, which spread unevenly over the accounts.
type IncidentOptions struct {
	Kind DatasetKind
	// Prefix starts every account name. No other writer may use it.
	Prefix       string
	Seed         uint64
	AccountCount int
	// DocumentBytes is the size of the incompressible documents of DatasetUniform, or the mean size of those of
	// DatasetVaried. Unless it is zero, the first varied records have the dataset.BoundaryShapes.
	DocumentBytes int
}

// documentKind selects one of the documents that an index determines.
type documentKind uint64

const (
	accountDocument documentKind = iota
	tokenDocument
	damagedAccountDocument
	damagedTokenDocument
)

var boundaryShapes = dataset.BoundaryShapes()

func (o IncidentOptions) getRecords() recordSource { return newRecordSource(o.Kind, o.Seed, o.Prefix) }

// CountTokens returns the number of tokens at the target time.
func (o IncidentOptions) CountTokens() int {
	if o.Kind == DatasetVaried {
		return variedTokensPerAccount * o.AccountCount
	}
	return o.AccountCount
}

// CountAccountsForBytes returns the smallest AccountCount whose documents have at least totalBytes.
// DocumentBytes must be positive.
func (o IncidentOptions) CountAccountsForBytes(totalBytes int64) (count int) {
	for ; totalBytes > 0; count++ {
		totalBytes -= int64(o.getShape(count, accountDocument, o.DocumentBytes).Size + o.getShape(count, tokenDocument, o.DocumentBytes).Size)
	}
	return count
}

func (o IncidentOptions) getShape(index int, kind documentKind, documentBytes int) dataset.Shape {
	switch {
	case o.Kind != DatasetVaried || documentBytes == 0:
		return dataset.Shape{Content: dataset.ContentRandom, Size: documentBytes}
	case kind <= tokenDocument && index < len(boundaryShapes):
		return boundaryShapes[index]
	default:
		return scaleShape(o.getRecords().generator.DocumentShape(dataset.Hash(uint64(index), uint64(kind))), documentBytes)
	}
}

func (o IncidentOptions) buildDocument(index int, kind documentKind, documentBytes int) []byte {
	if index >= o.AccountCount {
		return nil
	}
	return o.getRecords().generator.BuildDocument(dataset.Hash(uint64(index), uint64(kind)), o.getShape(index, kind, documentBytes))
}

// expectedToken is a token at the target time.
type expectedToken struct {
	account                          int
	scopes, audiences, grantedScopes []string
}

func (o IncidentOptions) buildToken(index int) expectedToken {
	records, key := o.getRecords(), tokenKey{position: index}
	expected := expectedToken{account: records.getAccount(index, o.AccountCount), audiences: records.appendAudiences(nil, key)}
	if records.isVaried {
		expected.scopes = records.appendTokenScopes(nil, expected.account, key)
	}
	if expected.grantedScopes = expected.scopes; len(expected.scopes) == 0 {
		expected.grantedScopes = records.buildAccountScopes(expected.account, 0)
	}
	return expected
}
