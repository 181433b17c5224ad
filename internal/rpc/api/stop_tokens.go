package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// StopTokenRequest is from a node that stops while the replica at AbsentAddress does not answer.
type StopTokenRequest struct {
	PeerAddress   string `json:"peer_address"`
	AbsentAddress string `json:"absent_address"`
}

// StopTokenClaim is from a process that has found Token on its disk.
type StopTokenClaim struct {
	PeerAddress string `json:"peer_address"`
	Token       uint64 `json:"token"`
	Incarnation uint64 `json:"incarnation"`
}

// CodeFailureUndecided answers IssueStopToken while the controllers' leader has neither heard from the absent node nor marked it down.
const CodeFailureUndecided transport.Code = "failure_undecided"

// Methods of the controllers' leader, which replica.StopRegistry describes.
const (
	IssueStopToken = transport.Method[StopTokenRequest, uint64]("node.issue_stop_token")
	ClaimStopToken = transport.Method[StopTokenClaim, bool]("node.claim_stop_token")
)
