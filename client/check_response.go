package client

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// The field numbers of CheckStreamResponse.
const (
	checkIDsField protowire.Number = 1
	resultsField  protowire.Number = 2
)

// stringArenaSize is the number of scopes and audiences that share one allocation.
const stringArenaSize = 64

// streamResponse is a decoded CheckStreamResponse. The generated decoder allocates a message, a
// string and a slice for each result; this one splits the outer message itself and reuses one
// CheckResponse, so that allocations are per message.
type streamResponse struct {
	checkIDs []uint64
	answers  []streamAnswer

	scratch tessalyv1.CheckResponse
	// arena is only appended to, because handlers own the slices that were cut from it.
	arena []string
}

type streamAnswer struct {
	result CheckResult
	// isDefinite is false for unavailable and for any result that this version does not know.
	isDefinite       bool
	isRequirementMet bool
}

// decode replaces the content of r. The decoded strings refer to data, which must never change.
func (r *streamResponse) decode(data []byte) error {
	r.checkIDs, r.answers = r.checkIDs[:0], r.answers[:0]
	for len(data) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 {
			return fmt.Errorf("decode check response: %w", protowire.ParseError(fieldSize))
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		value := data[tagSize:fieldSize]
		if data = data[fieldSize:]; wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		var err error
		switch number {
		case checkIDsField:
			err = r.appendCheckIDs(value)
		case resultsField:
			err = r.appendAnswer(value)
		default: // A field of a later version.
		}
		if err != nil {
			return fmt.Errorf("decode check response: field=%d: %w", number, err)
		}
	}
	if len(r.checkIDs) != len(r.answers) {
		return fmt.Errorf("decode check response: result_count=%d, expected %d", len(r.answers), len(r.checkIDs))
	}
	return nil
}

func (r *streamResponse) appendCheckIDs(varints []byte) error {
	for len(varints) > 0 {
		checkID, size := protowire.ConsumeVarint(varints)
		if size < 0 {
			return protowire.ParseError(size)
		}
		r.checkIDs, varints = append(r.checkIDs, checkID), varints[size:]
	}
	return nil
}

func (r *streamResponse) appendAnswer(data []byte) error {
	response := &r.scratch
	*response = tessalyv1.CheckResponse{Scopes: response.Scopes[:0], Audiences: response.Audiences[:0]}
	if err := response.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	var answer streamAnswer
	switch response.Result {
	case tessalyv1.CheckResult_CHECK_RESULT_VALID:
		answer = streamAnswer{isDefinite: true, isRequirementMet: response.RequirementMet, result: CheckResult{
			Valid:      true,
			Account:    response.Account,
			AccountUID: response.AccountUid,
			Scopes:     r.copyStrings(response.Scopes),
			Audiences:  r.copyStrings(response.Audiences),
			ExpireTime: time.Unix(response.ExpireTimeUnixSeconds, 0).UTC(),
		}}
	case tessalyv1.CheckResult_CHECK_RESULT_INVALID:
		answer = streamAnswer{isDefinite: true, result: CheckResult{Reason: response.InvalidReason}}
	default:
	}
	r.answers = append(r.answers, answer)
	return nil
}

// copyStrings returns a copy of values whose elements no other slice shares.
func (r *streamResponse) copyStrings(values []string) []string {
	if len(values) == 0 {
		return nil
	}
	if cap(r.arena)-len(r.arena) < len(values) {
		r.arena = make([]string, 0, max(len(values), stringArenaSize))
	}
	start := len(r.arena)
	r.arena = append(r.arena, values...)
	return slices.Clip(r.arena[start:])
}
