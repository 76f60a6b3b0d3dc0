package write

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

const availableShard, silentShard = 0, 1

// shardOutage is the store and the state of two shards. One commits every operation, and the other answers nothing.
type shardOutage struct {
	refusingStore
	emptyState
	// provesAliases lets the gateway read the silent shard, as it can just after that one has lost its leader.
	provesAliases         bool
	importedID, nativeID  token.ID
	mutex                 sync.Mutex
	committed             []*tessalyv1.Operation
	committedRequestCount int
}

func (o *shardOutage) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	if request.GetShard() == silentShard {
		return
	}
	o.mutex.Lock()
	if o.committed = append(o.committed, request.GetOperations()...); request.GetRequestId() != "" {
		o.committedRequestCount++
	}
	o.mutex.Unlock()
	done(slices.Repeat([]*tessalyv1.WriteResult{{}}, len(request.GetOperations())), nil)
}

func (o *shardOutage) ProveAliases(ctx context.Context, digests []token.Digest) (aliases []index.Alias, err error) {
	for _, digest := range digests {
		if digest.Slot().Shard(2) == silentShard && !o.provesAliases {
			<-ctx.Done()
			return nil, routing.ErrNotFresh
		}
		aliases = append(aliases, index.Alias{ID: o.importedID, Exists: digest == o.importedID.Digest()})
	}
	return aliases, nil
}

func (o *shardOutage) FindDigests(ctx context.Context, _ []token.Digest) ([]token.ID, error) {
	<-ctx.Done()
	return []token.ID{o.importedID, o.nativeID}, routing.ErrNotFresh
}

func (o *shardOutage) MayBeImported(token.ID) bool { return true }

func (o *shardOutage) ReadTokenTimes(ctx context.Context, _ *nodepb.Principal, _ token.ID) (*tessalyv1.Token, error) {
	<-ctx.Done()
	return nil, routing.ErrNotFresh
}

// writeBatch requires an unknown outcome, and returns the IDs that the available shard has revoked.
func (o *shardOutage) writeBatch(t *testing.T, principal *nodepb.Principal, operations ...*tessalyv1.Operation) (revokedIDs []string) {
	writer := buildRefusingWriter(nil)
	defer writer.Close()
	writer.options.State = o
	writer.Start(2)
	// No store can charge a caller's rate limit.
	failDial := func() (grpc.ClientConnInterface, error) { return nil, routing.ErrNotFresh }
	writer.route.Store(routing.NewRoute(routing.NewEndpoint(routing.EndpointOptions{StoreID: o.ID(), LocalStore: o, Dial: failDial}), 1))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := writer.buildRequest(principal, writer.stampWrite(0)).WriteBatch(ctx, &tessalyv1.BatchWriteRequest{Operations: operations})
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, apierror.ReasonOf(err), "err=%v", err)
	require.Error(t, ctx.Err(), "the reply precedes the timeout, so the caller would not raise that")
	require.Zero(t, o.committedRequestCount, "a repeat would have another fingerprint")
	for _, operation := range o.committed {
		revokedIDs = append(revokedIDs, operation.GetRevokeToken().GetTokenId())
	}
	return revokedIDs
}

// findSecret returns a secret that starts with prefix, and whose digest selects shard.
func findSecret(prefix string, shard uint32) (secret string, digest token.Digest) {
	for secret = prefix; ; secret += "+" {
		if digest, _ = token.ComputeImportedDigest(secret); digest.Slot().Shard(2) == shard {
			return secret, digest
		}
	}
}

func buildDigestRevocation(secret string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)}}}
}

func buildRotation(id token.ID) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: id.String()}}}
}

func buildTokenID(name string, digestShard uint32, slot token.Slot) token.ID {
	_, digest := findSecret(name, digestShard)
	return digest.BuildID(slot, token.ExpiryAt(time.Now().Add(time.Hour)))
}

func TestSilentShardLeavesNoTokenOfABatchValidOnOtherShards(t *testing.T) {
	operator := &nodepb.Principal{Operator: true}
	for _, provesAliases := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			imported, _ := findSecret("imported", availableShard)
			native, _ := findSecret("native", silentShard)
			unknown, unknownDigest := findSecret("unknown", availableShard)
			namedID := buildTokenID("named", availableShard, availableShard)
			outage := &shardOutage{
				provesAliases: provesAliases, importedID: buildTokenID("imported", availableShard, availableShard), nativeID: buildTokenID("native", silentShard, availableShard),
			}
			actual := outage.writeBatch(t, operator, buildDigestRevocation(native), buildDigestRevocation(imported), buildDigestRevocation(unknown),
				buildIDRevocation(namedID), buildIDRevocation(buildTokenID("unreachable", availableShard, silentShard)))
			require.ElementsMatch(t, []string{outage.nativeID.String(), outage.importedID.String(), unknownDigest.ID().String(), namedID.String()}, actual)

			outage.committed = nil
			require.Equal(t, []string{outage.nativeID.String()}, outage.writeBatch(t, operator, buildDigestRevocation(native)))
		})
	}
}

func TestRotationThatWaitsForASilentShardDelaysOnlyTheRevocationsOfItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlierID, laterID, otherID := buildTokenID("earlier", availableShard, 2), buildTokenID("later", availableShard, 2), buildTokenID("other", availableShard, 4)
		// The first rotation waits for its token's lifetime, and the second for its token's alias.
		for _, ttl := range []*durationpb.Duration{nil, durationpb.New(time.Hour)} {
			rotation := buildRotation(buildTokenID("rotated", silentShard, 2))
			rotation.GetRotateToken().Ttl = ttl
			actual := new(shardOutage).writeBatch(t, &nodepb.Principal{Operator: true},
				buildIDRevocation(earlierID), rotation, buildIDRevocation(laterID), buildIDRevocation(otherID))
			require.Equal(t, []string{earlierID.String(), otherID.String()}, actual)
		}
	})
}

func TestSilentShardLetsNoInvalidOrUnchargedBatchRevoke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret, _ := findSecret("secret", silentShard)
		id := buildTokenID("named", availableShard, availableShard)
		require.Empty(t, new(shardOutage).writeBatch(t, &nodepb.Principal{Operator: true}, buildDigestRevocation(secret), buildIDRevocation(id), new(tessalyv1.Operation)))
		revoker := &nodepb.Principal{Name: "revoker", Scopes: []string{"tessaly:revoke"}}
		for _, provesAliases := range []bool{false, true} {
			require.Empty(t, (&shardOutage{provesAliases: provesAliases}).writeBatch(t, revoker, buildDigestRevocation(secret), buildIDRevocation(id)))
		}
	})
}

func TestSilentShardLeavesTheCallersTokenForTheRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret, _ := findSecret("secret", silentShard)
		ownID, otherID := buildTokenID("own", availableShard, availableShard), buildTokenID("other", availableShard, availableShard)
		caller := &nodepb.Principal{Name: "token:" + ownID.String(), Operator: true}
		actual := new(shardOutage).writeBatch(t, caller, buildDigestRevocation(secret), buildIDRevocation(otherID), buildIDRevocation(ownID))
		require.Equal(t, []string{otherID.String()}, actual)
	})
}

func TestBatchRevokesAnAccountWhileTheShardOfADigestIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret, _ := findSecret("secret", silentShard)
		name, outage := "account", new(shardOutage)
		for token.SlotOf(name).Shard(2) != availableShard {
			name += "0"
		}
		outage.writeBatch(t, &nodepb.Principal{Operator: true}, buildDigestRevocation(secret),
			&tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: name}}})
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEmpty(t, outage.committed) })
	})
}
