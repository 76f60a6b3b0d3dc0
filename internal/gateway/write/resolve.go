package write

import (
	"iter"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/bufferpool"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/nodepb"
)

// minLargeRequestBytes of documents take about 2 ms to compress.
const minLargeRequestBytes = 256 << 10

// resolveReferences completes the operations that name a secret or omit a lifetime.
func (c *writeCall) resolveReferences() error {
	writer, revocations, rotations := c.writer, listSecretRevocations(c.operations), listRotationsWithoutLifetime(c.operations)
	if len(revocations)+len(rotations) > 0 {
		if err := c.prepareToWait(); err != nil {
			return err
		}
	}
	c.secrets = revocations
	unresolved, err := writer.resolveSecrets(c.ctx, revocations)
	if err == nil {
		err = c.checkNativeTokenOrder()
	}
	if err != nil {
		return err
	}
	if len(unresolved) < len(revocations) {
		c.matchEarlierResolution()
	}
	if len(unresolved) > 0 {
		if err := c.validateBeforeTombstones(unresolved); err != nil {
			return err
		}
		if err := c.settleSecrets(unresolved); err != nil {
			return err
		}
	}
	c.fingerprint, c.unresolvedSecrets = registry.ComputeFingerprint(c.operations), encodeUnresolvedSecrets(revocations)
	return c.fillRotationLifetimes(rotations)
}

func (c *writeCall) prepareParts() (err error) {
	if c.isLarge() && !c.mayWait {
		return admit.ErrMustWait
	}
	if c.prepared, err = c.prepareOperations(c.operations, c.writer.readWriteTime()); err == nil {
		if document := c.ownedDocument; len(document) > 0 {
			c.ownedDocument = nil
			bufferpool.Put(&document)
		}
		c.parts, err = c.split(c.operations, c.prepared)
	}
	return err
}

func (s *writeSender) prepareOperations(operations []*tessalyv1.Operation, now time.Time) ([]registry.Prepared, error) {
	prepared := make([]registry.Prepared, len(operations))
	for index := range s.iterateForCompression(len(operations)) {
		if issuance := operations[index].GetIssueToken(); issuance.GetClientSecret() && issuance.GetTokenId() == "" && issuance.GetTtl() == nil {
			issuance.Ttl = durationpb.New(registry.ComputeClientSecretLifetime(s.writer.options.Topology.GetMaxTokenLifetime()))
		}
		var err error
		if prepared[index], err = registry.PrepareOperation(operations[index], now); err != nil {
			return nil, addOperationIndex(err, index, len(operations))
		}
	}
	return prepared, nil
}

// isLarge reports whether the request's documents may take milliseconds to compress. A revocation never waits for that.
func (s *writeSender) isLarge() bool {
	return s.size >= minLargeRequestBytes && s.class != s.writer.admission.Revocations
}

// iterateForCompression yields the indexes of the request's operations. A large request releases its CPU slot after each chunk.
func (s *writeSender) iterateForCompression(count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		share, isLarge := &s.writer.admission.largeRequests, s.isLarge()
		if isLarge {
			share.Acquire()
			defer share.Release()
		}
		chunkLength := max(count*minLargeRequestBytes/max(s.size, 1), 1)
		for index := 0; index < count && yield(index); index++ {
			if isLarge && (index+1)%chunkLength == 0 {
				share.Release()
				share.Acquire()
			}
		}
	}
}

// writePart is the operations of one request that go to one shard.
type writePart struct {
	shard      *shard
	operations []*tessalyv1.Operation
	// indexes holds each operation's index in the request.
	indexes []int
	results []*tessalyv1.WriteResult
	// ruleStep is that of nodepb.WriteRequest.
	ruleStep *nodepb.RuleStep
}

func (s *writeSender) split(operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*writePart, error) {
	parts, err := s.writer.splitByShard(operations, prepared)
	if err != nil {
		return nil, err
	}
	return parts, s.arrival.checkAttemptTime(parts)
}

func (w *Writer) splitByShard(operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*writePart, error) {
	var parts []*writePart
	partsByShard := make(map[*shard]*writePart)
	for index, operation := range operations {
		owner, err := w.findShard(prepared[index].Slot)
		if err != nil {
			return nil, err
		}
		targets := []*shard{owner}
		if prepared[index].AllShards {
			targets = w.getShards()
		}
		for _, target := range targets {
			part := partsByShard[target]
			if part == nil {
				part = &writePart{shard: target}
				partsByShard[target], parts = part, append(parts, part)
			}
			part.operations, part.indexes = append(part.operations, operation), append(part.indexes, index)
		}
	}
	return parts, nil
}
