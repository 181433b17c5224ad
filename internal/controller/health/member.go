// Package health decides whether members of a Raft group may stop, from what the members say about
// themselves at that moment. It applies to shards and to the controllers alike.
package health

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// answerTimeout bounds a call without conditions, and a member's wait for those of a HealthRequest.
	answerTimeout     = time.Second
	applyPollInterval = 10 * time.Millisecond
)

// Member serves api.GetMemberHealth.
type Member struct {
	Endpoint *transport.Endpoint
	// GetStatus returns the zero value while the process holds no replica.
	GetStatus       func() replica.Status
	DescribeProcess func() api.ProcessReport
}

// DescribeHealth is the handler of api.GetMemberHealth.
func (m Member) DescribeHealth(ctx context.Context, request api.HealthRequest) (health api.MemberHealth, err error) {
	answers := AskMembers(ctx, m.Endpoint, request.Peers, api.HealthRequest{})
	health.UnreachablePeers = slices.DeleteFunc(request.Peers, func(address string) bool { return answers[address] != nil })

	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	status := m.GetStatus()
	for status.AppliedIndex < request.MinAppliedIndex && clock.Sleep(ctx, applyPollInterval) == nil {
		status = m.GetStatus()
	}
	health.Process, health.Leader, health.Term = m.DescribeProcess(), status.Leader, status.Term
	health.Process.Warnings = append(health.Process.Warnings, status.ListVersionWarnings()...)
	health.CommitIndex, health.AppliedIndex, health.IsDiskFull = status.CommitIndex, status.AppliedIndex, status.IsDiskFull
	health.Detail, health.LacksProof = status.Detail, status.LacksProof
	health.DataFault, health.ClusterVersion, health.Degradation = status.DescribeDataFault(), status.ClusterVersion, status.Degradation
	health.CanVote = status.CanVote()
	for _, member := range status.Members {
		health.Members = append(health.Members, member.Address)
	}
	if status.Role == replica.RoleLeader {
		health.VoterSets = status.ListVoterSets()
		for _, member := range status.Members {
			if member.IsVoter {
				health.Voters = append(health.Voters, member.Address)
			}
			if !member.IsActive {
				health.InactiveMembers = append(health.InactiveMembers, member.Address)
			} else if !member.IsVoter {
				health.ActiveLearners = append(health.ActiveLearners, member.Address)
			}
		}
	}
	return health, nil
}

// Answers maps a peer address to its answer. A member that did not answer has no entry.
type Answers map[string]*api.MemberHealth

// AskMembers calls the members at addresses in parallel.
func AskMembers(ctx context.Context, endpoint *transport.Endpoint, addresses []string, request api.HealthRequest) Answers {
	return concurrent.Collect(addresses, len(addresses), func(address string) (api.MemberHealth, error) {
		return AskMember(ctx, endpoint, address, request)
	})
}

// AskMember calls the member at address, with a timeout.
func AskMember(ctx context.Context, endpoint *transport.Endpoint, address string, request api.HealthRequest) (api.MemberHealth, error) {
	timeout := answerTimeout
	if request.MinAppliedIndex > 0 || len(request.Peers) > 0 {
		timeout = 3 * answerTimeout // The member may wait for its peers and for its apply.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return api.GetMemberHealth.Call(ctx, endpoint, address, request)
}
