package registry_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// A proxy that terminates TLS can hold an attempt without an attempt time for any duration. It then arrives like a new request.
func TestAttemptWithoutATimeTakesEffectOnceAfterAnyDelay(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	require.Nil(t, f.submit(admin, "enable", setDisabled("a", false)).Results[0].GetError())
	f.write(setDisabled("a", true))
	expected := f.getAccount("a").GetState()
	f.sweepFor(3 * registry.RequestRetention)
	f.submit(admin, "enable", setDisabled("a", false))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, f.getAccount("a").GetState()) })
}
