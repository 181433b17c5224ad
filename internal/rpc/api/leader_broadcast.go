package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// Election says that Leader, a peer address, leads Shard in Term.
type Election struct {
	Shard  ShardID `json:"shard"`
	Leader string  `json:"leader"`
	Term   uint64  `json:"term"`
}

// ElectionBroadcast carries elections from node to node while the controllers do not publish them.
type ElectionBroadcast struct {
	Delegation
	Elections []Election `json:"elections"`
}

// Delegation makes the recipient of a broadcast pass it on to the other nodes with IDs from FirstNodeID to LastNodeID.
type Delegation struct {
	BroadcastID uint64 `json:"broadcast_id"`
	FirstNodeID string `json:"first_node_id"`
	LastNodeID  string `json:"last_node_id"`
}

// Methods of every node.
const (
	// ReportElection asks the callee to include the election in its next broadcast.
	ReportElection     = transport.Method[Election, Empty]("node.report_election")
	BroadcastElections = transport.Method[ElectionBroadcast, Empty]("node.broadcast_elections")
	// ListElections returns the last election of every shard, or none if the request equals the sum of their terms.
	ListElections = transport.Method[uint64, []Election]("node.list_elections")
)
