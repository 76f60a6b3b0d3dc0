package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
)

// A proxy that terminates TLS can hold an attempt without an attempt time for any duration. It then arrives like a new request.
func TestAttemptWithoutATimeIsANewRequestOnceItsIDHasExpired(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	require.Nil(t, f.submit(admin, "enable", setDisabled("a", false)).Results[0].GetError())
	f.write(setDisabled("a", true))
	disabledState := f.getAccount("a").GetState()
	f.sweepFor(3 * registry.RequestRetention)
	f.submit(admin, "enable", setDisabled("a", false))
	require.NotEqual(t, disabledState, f.getAccount("a").GetState())
}
