package requestid

import (
	"testing"

	"github.com/stretchr/testify/assert"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestChosenIDWithASuffixIsNotClassifiedAsGenerated(t *testing.T) {
	operation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "a"}}}
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.False(t, IsGeneratedForOthers("ORDER000000000000000000000012345.20270109", operation))
		assert.False(t, IsGeneratedForOthers(AddTag(Generate(), "")+".rollback", operation))
		// A client of 31139cc generates the same form with an admin token whose ID ends with the suffix.
		assert.False(t, IsGeneratedForOthers(Generate()+".rollback", operation))
	})
}
