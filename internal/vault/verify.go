package vault

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/setup"
)

func (v *vaultService) Verify(ctx context.Context, request *vaultv1.VerifyRequest) (*vaultv1.VerifyResponse, error) {
	total := new(vaultv1.VerifyResponse)
	for _, result := range callCopy(ctx, v.server, func() (*vaultv1.VerifyResponse, error) {
		verifications, err := runUnlessStalled(ctx, v.server.archive.Verify)
		if err != nil {
			return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
		}
		return describeVerifications(verifications), nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.VerifyResponse, error) {
		return vaultv1.NewVaultServiceClient(connection).Verify(ctx, request)
	}) {
		if result.err != nil {
			return nil, result.err
		}
		total.Shards = append(total.Shards, result.value.GetShards()...)
	}
	if len(total.GetShards()) == 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "copy=%s has no history to verify", v.server.config.GetSelf().Zone)
	}
	slices.SortFunc(total.GetShards(), func(left, right *vaultv1.ShardVerification) int { return int(left.GetShard()) - int(right.GetShard()) })
	return total, nil
}

// VerifyOffline verifies a node's objects with only its storage and keys, and changes nothing. It needs no
// certificate, index or running process.
func VerifyOffline(ctx context.Context, config *setup.Config) (*vaultv1.VerifyResponse, error) {
	options, err := loadArchiveOptions(ctx, config)
	if err != nil {
		return nil, err
	}
	verifications, err := history.VerifyOffline(ctx, options)
	if err != nil {
		return nil, err
	}
	return describeVerifications(verifications), nil
}

func describeVerifications(verifications []history.Verification) *vaultv1.VerifyResponse {
	response := new(vaultv1.VerifyResponse)
	for _, verification := range verifications {
		shard := &vaultv1.ShardVerification{
			Shard: verification.Shard, LastManifest: verification.LastManifest,
			ArchivedSequence: verification.Head.GetSequence(), Hash: verification.Head.GetHash(),
			SegmentCount: verification.SegmentCount, SegmentBytes: verification.SegmentBytes,
			Gaps: describeGaps(verification.Shard, verification.Gaps), RepairedIndexRecords: verification.RepairedIndexRecords,
			UnlockedObjectCount: verification.UnlockedObjectCount,
		}
		for _, damage := range verification.Damage {
			shard.Damage = append(shard.Damage, &vaultv1.Damage{Object: damage.Object, Message: damage.Err.Error()})
		}
		response.Shards = append(response.Shards, shard)
	}
	return response
}
