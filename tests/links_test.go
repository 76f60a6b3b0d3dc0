package tests

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):# ]*)(?:#([^) ]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	linkCount := 0
	for _, pattern := range []string{"../*.md", "../docs/*.md", "../journal/*.md"} {
		pages, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, page := range pages {
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(readDeployFile(t, page), -1) {
				target, anchor := page, link[2]
				if linkCount++; link[1] != "" {
					target = filepath.Join(filepath.Dir(page), link[1])
				}
				if _, err := os.Stat(target); assert.NoError(t, err, "page=%s", page) && anchor != "" {
					assert.Contains(t, listAnchors(readDeployFile(t, target)), anchor, "page=%s target=%s", page, target)
				}
			}
		}
	}
	require.Greater(t, linkCount, 100)
}
