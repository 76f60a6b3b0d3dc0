package dataset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	tenantCount       = 4096
	pathCount         = 2048
	scopeNameCount    = 4096
	audienceNameCount = 256

	minScopeLength = 30
	maxScopeLength = 50
)

var (
	nouns = strings.Fields(`archive audit backup billing bucket build cache catalog cluster compute config dataset
		deploy device domain export gateway identity image index ingest invoice journal ledger log mail metrics
		model network order payment pipeline policy queue quota region replica report router schema search
		secret session snapshot storage stream table topic trace volume webhook worker`)
	verbs = strings.Fields("admin create delete get list publish read update watch write")
)

// vocabulary holds the strings that all datasets draw from. It takes about 800 KB.
type vocabulary struct {
	tenants []string
	// paths are at least MaxNameLength long. Each prefix of one, followed by "-", is a valid account name.
	paths []string
	// scopes and audiences are sorted and distinct.
	scopes, audiences []string
}

var getVocabulary = sync.OnceValue(func() *vocabulary {
	random := rand.New(rand.NewPCG(1, 0))
	return &vocabulary{
		tenants: buildStrings(tenantCount, func(index int) string {
			return fmt.Sprintf("%s%d", chooseWord(random, nouns), index)
		}),
		paths: buildStrings(pathCount, func(int) string { return joinNouns(random, "/--._", MaxNameLength) }),
		scopes: slices.Sorted(slices.Values(buildStrings(scopeNameCount, func(index int) string {
			suffix := fmt.Sprintf("%d:%s", index, chooseWord(random, verbs))
			length := minScopeLength + random.IntN(maxScopeLength-minScopeLength+1) - len(suffix)
			return joinNouns(random, "./", length)[:length] + suffix
		}))),
		audiences: slices.Sorted(slices.Values(buildStrings(audienceNameCount, func(index int) string {
			return fmt.Sprintf("https://%s-%d.example.com", joinNouns(random, "-", 1+random.IntN(16)), index)
		}))),
	}
})

func buildStrings(count int, build func(index int) string) []string {
	values := make([]string, count)
	for index := range values {
		values[index] = build(index)
	}
	return values
}

func chooseWord(random *rand.Rand, words []string) string { return words[random.IntN(len(words))] }

// joinNouns returns at least minLength bytes of nouns, with one character of separators between each two.
func joinNouns(random *rand.Rand, separators string, minLength int) string {
	text := []byte(chooseWord(random, nouns))
	for len(text) < minLength {
		text = append(append(text, separators[random.IntN(len(separators))]), chooseWord(random, nouns)...)
	}
	return string(text)
}
