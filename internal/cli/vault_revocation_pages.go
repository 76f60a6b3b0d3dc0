package cli

import (
	"bytes"
	"context"
	"encoding/json"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

const (
	maxParallelRevocationShards = 12
	// maxBufferedRevocationPages of about 2 MiB wait for each shard while an earlier one is written.
	maxBufferedRevocationPages = 8
)

// revocationPager reads a list of revocations from the copy with copyName, or from any if that is empty.
type revocationPager struct {
	app      *application
	request  *vaultv1.ListRevocationsRequest
	copyName string
}

type revocationPageResult = copyResult[*vaultv1.RevocationPage]

type encodedRevocationPage struct {
	revocationPageResult
	lines []byte
}

func (p revocationPager) readPage(ctx context.Context, copyName string, request *vaultv1.ListRevocationsRequest) revocationPageResult {
	result, err := queryNewestCopy(ctx, p.app, copyName, func(ctx context.Context, audit vaultv1.AuditServiceClient) (*vaultv1.RevocationPage, error) {
		page, err := audit.ListRevocations(ctx, request)
		if err == nil && len(p.request.GetDescendantPrincipals()) > 0 && !page.GetAppliesDescendantPrincipals() {
			return nil, status.Error(codes.FailedPrecondition, "the copy runs an earlier release, which omits the revocations of the principal's admin tokens; upgrade it")
		}
		return page, err
	})
	result.err = err
	return result
}

// selectCopy finds the copy that is newest for a shard. It asks for an interval without any write, which costs the others nothing.
func (p revocationPager) selectCopy(ctx context.Context, shard uint32) revocationPageResult {
	return p.readPage(ctx, p.copyName, &vaultv1.ListRevocationsRequest{
		Shard: shard, Principal: p.request.GetPrincipal(), StartTime: new(timestamppb.Timestamp), EndTime: new(timestamppb.Timestamp),
	})
}

// startShard returns a shard's pages. They end with the last one, with an error, or when ctx does.
func (p revocationPager) startShard(ctx context.Context, shard uint32) <-chan encodedRevocationPage {
	pages, request := make(chan encodedRevocationPage, maxBufferedRevocationPages), proto.CloneOf(p.request)
	request.Shard = shard
	go func() {
		defer close(pages)
		for result := p.readFirstPage(ctx, request); ; result = p.readPage(ctx, result.copyName, request) {
			page := encodeRevocationPage(result)
			select {
			case pages <- page:
			case <-ctx.Done():
				return
			}
			if request.PageToken = result.value.GetNextPageToken(); page.err != nil || len(request.GetPageToken()) == 0 {
				return
			}
		}
	}()
	return pages
}

// readFirstPage asks every copy if the newest one fails.
func (p revocationPager) readFirstPage(ctx context.Context, request *vaultv1.ListRevocationsRequest) revocationPageResult {
	result := p.selectCopy(ctx, request.GetShard())
	if result.err == nil {
		if result = p.readPage(ctx, result.copyName, request); result.err != nil && p.copyName == "" {
			return p.readPage(ctx, "", request)
		}
	}
	return result
}

func encodeRevocationPage(result revocationPageResult) encodedRevocationPage {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, record := range result.value.GetRecords() {
		if result.err == nil {
			result.err = encoder.Encode(convertRevokedRecord(record))
		}
	}
	return encodedRevocationPage{result, lines.Bytes()}
}
