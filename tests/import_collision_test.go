package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestWriterOfAPrefixCannotBlockAnImportByIssuingItsID(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	slot, colliding := token.SlotOf(ledgerAccount), "other/0"
	for index := 1; token.SlotOf(colliding) != slot; index++ {
		colliding = fmt.Sprint("other/", index)
	}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.commitWrite(client.CreateAccount{Name: colliding})
	imported, expiry := describeImport(ledgerAccount, "secret"), token.ExpiryAt(time.Now().Add(day))
	imported.ExpireTime = expiry.Time()
	digest, _ := token.ComputeImportedDigest("secret")
	_, err := c.openWriter("other/", client.IssueToken{}).Write(c.ctx, client.IssueToken{Account: colliding, TokenID: digest.BuildID(slot, expiry).String()})
	require.NoError(t, err)
	err = c.importToken(imported).Err
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
