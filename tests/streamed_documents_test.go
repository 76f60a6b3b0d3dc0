package tests

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A gateway reuses the memory of a streamed document once it has compressed it, or has copied an incompressible one.
func TestConcurrentWritesKeepTheirOwnDocuments(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true})
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for index, size := range []int{2 << 10, 3000, 4 << 10, 40 << 10, 2 << 10, 3000, 4 << 10, 40 << 10} {
				name, expected := fmt.Sprintf("apps/%d-%d", writer, index), generateDocument(size)
				if writer%2 == 0 {
					expected = bytes.Repeat(expected[:size/4], 4)
				}
				_, err := c.operator.Write(c.ctx, client.CreateAccount{Name: name, Document: expected})
				if !assert.NoError(t, err) {
					return
				}
				account, err := c.operator.GetAccount(c.ctx, name)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(expected, account.Document), "account=%s", name)
			}
		})
	}
	writers.Wait()
}
