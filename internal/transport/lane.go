// Package transport provides the gRPC connections and servers between nodes: mutual TLS, role
// authorization, failure detection, and a separate connection for each class of traffic.
package transport

// Lane selects one of the separate connections to a peer, so that a small urgent message never
// queues behind bulk data.
type Lane uint8

const (
	// LaneControl carries Raft heartbeats, votes, responses, leadership confirmation and membership.
	LaneControl Lane = iota
	// LaneFreshness carries ShardService.Follow and ShardService.ProbeLogs.
	LaneFreshness
	// LaneAppend carries Raft appends.
	LaneAppend
	// LaneRequest carries writes and record reads.
	LaneRequest
	// LaneBulk carries snapshots, the vault's feed and restores.
	LaneBulk
)
