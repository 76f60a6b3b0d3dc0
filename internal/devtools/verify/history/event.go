// Package history defines the record of what clients sent and received, and its file format.
// A history contains token IDs, and never a token.
package history

import (
	"encoding/json"
	"fmt"
	"time"
)

// Kind identifies the request of an event.
type Kind string

// Writes.
const (
	CreateAccount       Kind = "create_account"
	UpdateAccount       Kind = "update_account"
	DeleteAccount       Kind = "delete_account"
	RevokeAccount       Kind = "revoke_account"
	IssueToken          Kind = "issue_token"
	RotateToken         Kind = "rotate_token"
	UpdateToken         Kind = "update_token"
	DeleteToken         Kind = "delete_token"
	RevokeToken         Kind = "revoke_token"
	RevokeAccountTokens Kind = "revoke_account_tokens"
	RevokePrefix        Kind = "revoke_prefix"
)

// Reads.
const (
	Check      Kind = "check"
	GetAccount Kind = "get_account"
	GetToken   Kind = "get_token"
	ListTokens Kind = "list_tokens"
	// RepeatImport imports a secret that is already imported or revoked. It must change nothing, so it is a read.
	// Its state is StateActive for the outcome EXISTING, StateAbsent for DELETED, and otherwise the outcome's name.
	RepeatImport Kind = "repeat_import"
)

// Expiry, admin tokens, restores, calls to the vault, and observations of the harness.
const (
	// CheckExpiry is a check of a token that is issued, is never changed, and expires at ExpireTime on the recorder's clock.
	CheckExpiry Kind = "check_expiry"
	// UseAdminToken is a request whose only credential is the admin token TokenID, which is issued and is changed
	// only by its revocation. OK means that the gateway accepted the token, and Rejected that it did not.
	UseAdminToken Kind = "use_admin_token"
	// FindLastAdminWrite reads the latest CommitTime among the writes of the admin token TokenID. It is zero if there is none.
	FindLastAdminWrite Kind = "find_last_admin_write"
	// ObtainChild obtains NewTokenID with the client secret or federation rule TokenID, and CheckChild checks it. RevokeParent spans
	// all attempts to revoke TokenID.
	ObtainChild  Kind = "obtain_child"
	CheckChild   Kind = "check_child"
	RevokeParent Kind = "revoke_parent"
	// OpenRestore spans all attempts to open the job for Prefix and TargetTime.
	OpenRestore Kind = "open_restore"
	// ApplyRestore spans from the job's first approval to the status that reports it finished.
	ApplyRestore Kind = "apply_restore"
	// GetVaultStatus is one copy's status.
	GetVaultStatus Kind = "get_vault_status"
	// PlanRestore asks one copy how many accounts in [Prefix, RangeEnd) were created after TargetTime.
	PlanRestore Kind = "plan_restore"
	// ProbeVault is a call that the vault must refuse. OK means that the vault served it.
	ProbeVault Kind = "probe_vault"
	// VerifyVault is one copy's verification of its objects. Count is the number of damaged ones.
	VerifyVault Kind = "verify_vault"
	// InjectFault spans a time in which a fault was certainly in effect.
	InjectFault Kind = "fault"
	// AwaitAvailability waits for service during a fault, and AwaitRecovery after it.
	AwaitAvailability Kind = "await_availability"
	AwaitRecovery     Kind = "await_recovery"
	// InspectNode looks for a crash, a data race or a logged token. Rejected means that there was one.
	InspectNode Kind = "inspect_node"
)

// IsWrite reports whether the kind changes accounts or tokens.
func (k Kind) IsWrite() bool {
	switch k {
	case CreateAccount, UpdateAccount, DeleteAccount, IssueToken, RotateToken, UpdateToken, DeleteToken:
		return true
	default:
		return k.IsRevocation()
	}
}

// IsRevocation reports whether the kind revokes and does nothing else. A rotation also issues.
func (k Kind) IsRevocation() bool {
	return k == RevokeAccount || k == RevokeToken || k == RevokeAccountTokens || k == RevokePrefix
}

// IsRead reports whether the kind reads an account or its tokens.
func (k Kind) IsRead() bool {
	return k == Check || k == GetAccount || k == GetToken || k == ListTokens || k == RepeatImport
}

// Outcome classifies a response.
type Outcome string

const (
	// OK is a committed write, or a read with an answer, which may be StateAbsent.
	OK Outcome = "ok"
	// Rejected is a write that the state of its account forbade.
	Rejected Outcome = "rejected"
	// Refused is an attempt that had no effect for another reason, such as overload.
	Refused Outcome = "refused"
	// Unknown is an attempt without an answer. A write may take effect at any later time.
	Unknown Outcome = "unknown"
)

// State is what a read reports about a record. A check of a valid token reports StateActive.
type State string

// The states that the workload can cause. Any other one is a wrong answer.
const (
	StateActive         State = "active"
	StateAbsent         State = "absent"
	StateDisabled       State = "disabled"
	StateRevoked        State = "revoked"
	StateExpired        State = "expired"
	StateAccountDeleted State = "account_deleted"
	// StateInsufficientScope and StateWrongAudience answer a check whose requirement an otherwise valid token does not meet.
	StateInsufficientScope State = "insufficient_scope"
	StateWrongAudience     State = "wrong_audience"
	// StateUnmetRequirement is either of the two, in a protocol that does not tell them apart.
	StateUnmetRequirement State = "unmet_requirement"
	// StateRequirementIgnored is a valid answer whose field requirement_met contradicts the request. It is always wrong.
	StateRequirementIgnored State = "requirement_ignored"
	// StateInvalid is the answer of a protocol that omits the reason. It matches every state but StateActive.
	StateInvalid State = "invalid"
)

// IsLive reports whether the state shows that a token is neither revoked, expired, deleted nor disabled.
func (s State) IsLive() bool {
	return s == StateActive || s == StateInsufficientScope || s == StateWrongAudience || s == StateUnmetRequirement || s == StateRequirementIgnored
}

// Time is nanoseconds since the Unix epoch.
type Time int64

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// AsTime converts t.
func (t Time) AsTime() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.AsTime().Format("15:04:05.000000") }

// Event is one request with its response. Start is read before the request is sent, and End after the
// response has arrived. Each attempt of a write is an event of its own.
type Event struct {
	Kind  Kind `json:"kind"`
	Start Time `json:"start,omitzero"`
	End   Time `json:"end,omitzero"`
	// Node is the gateway or vault copy that was called.
	Node     string  `json:"node,omitzero"`
	Protocol string  `json:"protocol,omitzero"`
	Request  Request `json:"request,omitzero"`
	Outcome  Outcome `json:"outcome,omitzero"`
	// Detail explains an outcome other than OK.
	Detail string       `json:"detail,omitzero"`
	Result Result       `json:"result,omitzero"`
	Vault  *VaultStatus `json:"vault,omitzero"`
	Fault  *Fault       `json:"fault,omitzero"`
}

// Request holds the parameters of an event. An empty Scope or Document is left unchanged.
type Request struct {
	// ID is shared by the attempts of one write. It is the job ID of a restore.
	ID string `json:"id,omitzero"`
	// Account is also set for an operation on a token.
	Account string `json:"account,omitzero"`
	Prefix  string `json:"prefix,omitzero"`
	TokenID string `json:"token_id,omitzero"`
	// NewTokenID is the token that an issue or a rotation creates.
	NewTokenID string `json:"new_token_id,omitzero"`
	// Scope and Audience are sorted lists, separated by spaces: those of a written record, or those that a check requires.
	Scope    string `json:"scope,omitzero"`
	Audience string `json:"audience,omitzero"`
	// Document identifies a document's bytes, as their size and digest do. The workload generates them from DocumentIndex.
	Document         string `json:"document,omitzero"`
	DocumentIndex    uint64 `json:"document_index,omitzero"`
	Disable          bool   `json:"disable,omitzero"`
	Enable           bool   `json:"enable,omitzero"`
	ExpectedRevision uint64 `json:"expected_revision,omitzero"`
	HasSendTime      bool   `json:"has_send_time,omitzero"`
	AllowStale       bool   `json:"allow_stale,omitzero"`
	TargetTime       Time   `json:"target_time,omitzero"`
	ExpireTime       Time   `json:"expire_time,omitzero"`
	AttemptTime      Time   `json:"attempt_time,omitzero"`
	RangeEnd         string `json:"range_end,omitzero"`
	// IsTombstone marks the revocation of a secret that is not imported.
	IsTombstone bool `json:"is_tombstone,omitzero"`
}

// Result holds the fields of a response. CommitTime is on the cluster's clock.
type Result struct {
	State      State  `json:"state,omitzero"`
	AccountUID uint64 `json:"account_uid,omitzero"`
	Revision   uint64 `json:"revision,omitzero"`
	Scope      string `json:"scope,omitzero"`
	Audience   string `json:"audience,omitzero"`
	Document   string `json:"document,omitzero"`
	// TokenIDs is a listing: sorted, and joined by spaces.
	TokenIDs   string `json:"token_ids,omitzero"`
	CommitTime Time   `json:"commit_time,omitzero"`
	Count      uint64 `json:"count,omitzero"`
}

// UpgradeFault is the name of the restart of one zone in a rolling upgrade.
const UpgradeFault = "upgrade"

// ClientProtocol is the protocol of the Go client, which may make several calls for one event.
const ClientProtocol = "client"

// OAuthRevocation is the protocol of a revocation whose answer has no commit time.
const OAuthRevocation = "/oauth2/revoke"

// The callers that fail over among the gateways. Their events have these names as Node.
const (
	FailoverClient = "failover_client"
	Agent          = "agent"
)

// IsFailoverCheck reports whether the event is a check through a caller that fails over.
func (e *Event) IsFailoverCheck() bool {
	return e.Kind == Check && (e.Node == FailoverClient || e.Node == Agent)
}

// Fault describes an injected fault.
type Fault struct {
	Name   string `json:"name"`
	Target string `json:"target,omitzero"`
	// Minority lists the gateways that could not reach a quorum from Start to End.
	Minority []string `json:"minority,omitzero"`
	// HasLeases means that the gateways of Minority may answer until their leases end.
	HasLeases bool `json:"has_leases,omitzero"`
	// ClockOffset is the size of a clock step.
	ClockOffset time.Duration `json:"clock_offset,omitzero"`
	// IsOneZone marks a step that is confined to one zone. It permits no wrong answer about an expiry, unless another clock is wrong too.
	IsOneZone bool `json:"is_one_zone,omitzero"`
	// StartClockOffset is the error of the clock with which a node started. It permits no wrong answer about an expiry.
	StartClockOffset time.Duration `json:"start_clock_offset,omitzero"`
	// Loss is set by an operator's command that overrides a lost quorum. The writes of this interval may be lost. It ends
	// before the command is sent, and the event ends after the recovery is complete.
	Loss *Interval `json:"loss,omitzero"`
	// QuarantineEnd is set if every shard was quarantined. The operator accepted the loss after this time.
	QuarantineEnd Time `json:"quarantine_end,omitzero"`
	// IsMerge marks an event that is no fault. It ends after the absent stores of the latest Loss have returned with their disks,
	// and have sent their revocations.
	IsMerge bool `json:"is_merge,omitzero"`
	// ErasedCopy names a vault copy whose disk was lost between Start and End.
	ErasedCopy string `json:"erased_copy,omitzero"`
}

// VaultStatus is what one copy reports about its history.
type VaultStatus struct {
	ShardCount      int          `json:"shard_count"`
	ArchivedThrough Time         `json:"archived_through,omitzero"`
	Shards          []VaultShard `json:"shards,omitzero"`
	Gaps            []VaultGap   `json:"gaps,omitzero"`
	Alarms          []string     `json:"alarms,omitzero"`
}

// VaultShard is the head of one shard's history.
type VaultShard struct {
	Shard           uint32        `json:"shard"`
	Epoch           uint32        `json:"epoch"`
	Sequence        uint64        `json:"sequence"`
	ArchivedThrough Time          `json:"archived_through"`
	Hash            string        `json:"hash"`
	Retention       time.Duration `json:"retention"`
	Restorable      []Interval    `json:"restorable,omitzero"`
}

// Interval includes both ends.
type Interval struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// VaultGap is history that a copy lacks. LastSequence is zero while the gap has no end.
type VaultGap struct {
	Shard         uint32 `json:"shard"`
	Reason        string `json:"reason"`
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence,omitzero"`
	Start         Time   `json:"start,omitzero"`
	End           Time   `json:"end,omitzero"`
	Permanent     bool   `json:"permanent,omitzero"`
}

// String returns one line for an excerpt. It omits a vault status, which is long.
func (e *Event) String() string {
	fields := *e
	fields.Start, fields.End, fields.Vault = 0, 0, nil
	text, _ := json.Marshal(&fields) // No field can fail to encode.
	return fmt.Sprintf("%s..%s %s", e.Start, e.End, text)
}
