package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/index"
)

// staleState has one client secret, whose committed record reaches the index only through Synchronize.
type staleState struct {
	State
	indexed, committed index.Record
}

func (s *staleState) Lookup(token.ID) (*index.Record, int) { return new(s.indexed), 0 }
func (s *staleState) RecordUse(token.ID)                   {}
func (s *staleState) ReadTime() time.Time                  { return time.Now() }

func (s *staleState) Synchronize(context.Context, int) error {
	s.indexed = s.committed
	return nil
}

func TestClientSecretIsAuthenticatedOnACurrentIndex(t *testing.T) {
	secret, _ := token.Generate(0, token.ExpiryAt(time.Now().Add(time.Hour)))
	client := identifySecret(secret, validity.KindClientSecret, errInvalidClient)
	valid := index.Record{Facts: validity.TokenFacts{
		Expiry: client.id.Expiry(), Exists: true, Kind: client.kind, CreatedSequence: 2,
		Account: validity.AccountFacts{Exists: true, CreatedSequence: 1},
	}}
	state := &staleState{indexed: valid, committed: valid}
	service := NewService(state, nil, nil)
	_, err := service.authenticate(t.Context(), client, "")
	require.NoError(t, err)

	state.committed.Facts.Revoked = true
	_, err = service.authenticate(t.Context(), client, "")
	require.Equal(t, errInvalidClient, err)
}
