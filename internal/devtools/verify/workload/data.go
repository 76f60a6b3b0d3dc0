package workload

import (
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"sync"

	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// Of 1,000 documents, boundaryPermille have a size at which the stored form changes, variedPermille have the dataset's
	// distribution, and the others have at most smallDocumentSize bytes. That bounds the load to about 1 MB/s.
	boundaryPermille  = 5
	variedPermille    = 250
	smallDocumentSize = 600

	maxNameLength = 255
	// Most tokens name mainAudience, and some also or only otherAudience.
	mainAudience  = "verify.example/main"
	otherAudience = "verify.example/other"
	// requirementPercent of the checks that may have a requirement have one.
	requirementPercent = 40
)

// generator is the same in every recorder, so that recorders agree on the name and the scopes of a shared account.
var (
	generator      = dataset.Generator{}
	boundaryShapes = dataset.BoundaryShapes()
)

// computeAccountIndex selects an account of the dataset.
func computeAccountIndex(name string) int {
	hash := fnv.New32a()
	hash.Write([]byte(name))
	return int(hash.Sum32() >> 8)
}

// buildAccountName returns the only name under parent, so that a prefix revocation can select it.
func buildAccountName(parent string) string {
	name := parent + "/" + strings.ReplaceAll(generator.AccountName(computeAccountIndex(parent)), "/", "-")
	return name[:min(len(name), max(maxNameLength, len(parent)+2))]
}

// buildDocument returns the bytes of a request's document.
func buildDocument(request history.Request) []byte {
	index := request.DocumentIndex
	switch permille := index % 1000; {
	case request.Document == "":
		return nil
	case permille < boundaryPermille:
		return generator.BuildDocument(index, boundaryShapes[index/1000%uint64(len(boundaryShapes))])
	case permille < boundaryPermille+variedPermille:
		return generator.Document(index)
	default:
		shape := generator.DocumentShape(index)
		shape.Size = int(index / 1000 % smallDocumentSize)
		return append([]byte{}, generator.BuildDocument(index, shape)...)
	}
}

// digestDocument returns what a history records for a document. It is never empty.
func digestDocument(document []byte) string {
	digest := sha256.Sum256(document)
	return fmt.Sprintf("%d:%x", len(document), digest[:12])
}

// setDocument gives a write a random document.
func (w *worker) setDocument(request *history.Request) {
	request.Document, request.DocumentIndex = "pending", w.random.Uint64()
	request.Document = digestDocument(buildDocument(*request))
}

// pickSubset returns each of values with a probability of percent.
func (w *worker) pickSubset(values []string, percent int) (subset []string) {
	for _, value := range values {
		if w.hasChance(percent) {
			subset = append(subset, value)
		}
	}
	return subset
}

// listUsualScopes returns the scopes that most versions of an account have.
func listUsualScopes(account string) []string {
	scopes := generator.AccountScopes(computeAccountIndex(account), 0)
	return scopes[:min(len(scopes), dataset.MaxScopeCount-1)]
}

// generateAccountScopes returns most of the usual scopes, and one that identifies the write.
func (w *worker) generateAccountScopes(account string) string {
	return joinList(append(w.pickSubset(listUsualScopes(account), 85), w.generateValue()))
}

// pickScopes returns one or two of the usual scopes.
func (w *worker) pickScopes(account string) string {
	scopes := listUsualScopes(account)
	return joinList(slices.Compact([]string{pick(w, scopes), pick(w, scopes[:2])}))
}

// setTokenAttributes gives an issuance random scopes and audiences.
func (w *worker) setTokenAttributes(request *history.Request) {
	if w.hasChance(25) {
		request.Scope = w.pickScopes(request.Account)
	}
	audiences := w.pickSubset([]string{otherAudience}, 30)
	if w.hasChance(75) {
		audiences = append(audiences, mainAudience)
	}
	if w.hasChance(10) {
		varied := generator.TokenAudiences(w.random.Uint64())
		audiences = append(audiences, varied[:min(len(varied), dataset.MaxAudienceCount-len(audiences))]...)
	}
	request.Audience = joinList(audiences)
}

// setRequirement gives a check a random requirement, or none. A TokenReview always has an audience, and cannot name a scope.
func (w *worker) setRequirement(request *history.Request, protocol string) {
	isRandom := w.hasChance(requirementPercent)
	if isRandom && w.hasChance(40) {
		request.Audience = pick(w, []string{mainAudience, otherAudience})
	} else if protocol == protocolTokenReview {
		request.Audience = mainAudience
	}
	if isRandom && protocol != protocolTokenReview && w.hasChance(80) {
		request.Scope = w.pickScopes(request.Account)
	}
}

// listCache holds one copy of each list of scopes or audiences, because a history repeats them in millions of events.
var listCache sync.Map

// joinList returns values as a history records them: sorted, and separated by spaces.
func joinList(values []string) string {
	joined := strings.Clone(strings.Join(slices.Sorted(slices.Values(values)), " "))
	cached, _ := listCache.LoadOrStore(joined, joined)
	return cached.(string)
}
