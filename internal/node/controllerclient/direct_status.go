package controllerclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	trustTimeout = 3 * time.Second
	// maxConcurrentCalls keeps a call to every process within the descriptor quota of a node.
	maxConcurrentCalls = 128
)

// listProcesses returns the peer addresses of the controllers and of the nodes in the map.
func (a *agent) listProcesses() []string {
	addresses := slices.Clone(a.config.Controllers.GetAddresses())
	for _, node := range a.config.View.Export().Nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	slices.Sort(addresses)
	return addresses
}

func (a *agent) askProcesses(ctx context.Context, addresses []string) health.Answers {
	return concurrent.Collect(addresses, maxConcurrentCalls, func(address string) (api.MemberHealth, error) {
		return health.AskMember(ctx, a.config.Endpoint, address, api.HealthRequest{})
	})
}

// getDirectStatus asks every process about itself, and takes the layout from this node's map.
func (a *agent) getDirectStatus(ctx context.Context, _ api.Empty) (api.ClusterStatus, error) {
	view := a.config.View
	if view.GetVersion() == 0 {
		return api.ClusterStatus{}, fmt.Errorf("node %s has no cluster map yet", a.config.Endpoint.GetAddress())
	}
	answers := a.askProcesses(ctx, a.listProcesses())
	status := api.ClusterStatus{ClusterID: a.clusterID, MapVersion: view.GetVersion(), IsFormed: true, IsReady: true, IsDirect: true, Spares: []api.NodeStatus{}}
	var memberWarnings []string
	unprovenCount := 0
	describeMember := func(subject string, answer *api.MemberHealth) {
		switch {
		case answer == nil:
			memberWarnings = append(memberWarnings, subject+" does not answer")
		case answer.IsDiskFull:
			memberWarnings = append(memberWarnings, "the disk of "+subject+" is full")
		case answer.DataFault != "":
			memberWarnings = append(memberWarnings, subject+" "+answer.DataFault)
		case answer.Degradation != "":
			memberWarnings = append(memberWarnings, subject+" is degraded: "+api.DescribeDegradation(answer.Degradation))
		}
		if answer != nil && answer.Detail != "" {
			memberWarnings = append(memberWarnings, subject+" has no leader: "+answer.Detail)
		}
		if answer != nil && answer.LacksProof {
			unprovenCount++
		}
	}
	for _, address := range a.config.Controllers.GetAddresses() {
		controller := api.ControllerStatus{Address: address, IsVoter: true, IsDown: true}
		if answer := answers[address]; answer != nil {
			controller.IsDown, controller.IsLeader, controller.Version = false, answer.IsLeader(), answer.Process.Version
			controller.StatusPageURL = answer.Process.StatusPageURL
		}
		status.Controllers = append(status.Controllers, controller)
		describeMember("controller "+address, answers[address])
	}
	if !status.HasControllerLeader() {
		status.Warnings = []string{api.DirectStatusWarning}
	}
	for _, id := range view.ListShardIDs() {
		shard := a.describeShard(id, answers)
		status.Shards = append(status.Shards, shard)
		if !shard.IsServing {
			status.IsReady, status.Warnings = false, append(status.Warnings, api.FormatNoLeaderWarning(id))
		}
		for _, node := range shard.Replicas {
			describeMember(fmt.Sprintf("replica %s of shard %d", node.ClientAddress, id), answers[node.PeerAddress])
		}
	}
	status.Warnings = slices.Concat(api.ListMissingProofWarnings(unprovenCount), status.Warnings, memberWarnings)
	return status, nil
}

func (a *agent) describeShard(id api.ShardID, answers health.Answers) api.ShardStatus {
	status := api.ShardStatus{ID: id}
	for _, ownership := range a.config.View.ListOwnership(id) {
		status.Slots.AddRange(ownership.Range)
	}
	status.SlotCount = status.Slots.Len()
	shard, _ := a.config.View.GetShard(id)
	for _, address := range shard.ListPeers() {
		node, _ := a.config.View.GetNode(address)
		replica := api.NodeStatus{ID: node.ID, NodeIdentity: node.NodeIdentity, Role: api.RoleFollower, IsDown: true}
		if answer := answers[address]; answer != nil {
			replica.IsDown, replica.AppliedIndex, replica.IsDiskFull = false, answer.AppliedIndex, answer.IsDiskFull
			replica.DataFault, replica.Degradation = answer.DataFault, answer.Degradation
			replica.Version, replica.Detail, replica.LacksProof = answer.Process.Version, answer.Detail, answer.LacksProof
			if answer.IsLeader() && answer.Term > status.Term {
				replica.Role, status.Leader, status.Term, status.IsServing = api.RoleLeader, node.ClientAddress, answer.Term, true
			} else if !answer.CanVote {
				replica.Role = api.RoleLearner
			}
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}

// trustDisks relays an operator's word to every process, because the CLI reaches only client ports.
func (a *agent) trustDisks(ctx context.Context, request api.TrustRequest) (api.TrustedDisks, error) {
	addresses, result := a.listProcesses(), api.TrustedDisks{Trusted: []string{}, Unreachable: []string{}, WaitReasons: map[string]string{}}
	answers := concurrent.Collect(addresses, maxConcurrentCalls, func(address string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, trustTimeout)
		defer cancel()
		return api.TrustOwnDisk.Call(ctx, a.config.Endpoint, address, request)
	})
	declinedAddresses := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return answers[address] == nil || *answers[address] })
	declined := a.askProcesses(ctx, declinedAddresses)
	for _, address := range addresses {
		name := address
		if node, isNode := a.config.View.GetNode(address); isNode {
			name = node.ClientAddress
		}
		if isTrusted := answers[address]; isTrusted == nil {
			result.Unreachable = append(result.Unreachable, name)
		} else if *isTrusted {
			result.Trusted = append(result.Trusted, name)
		} else if member := declined[address]; member != nil && !member.CanVote && member.Detail != "" {
			result.WaitReasons[name] = member.Detail
		}
	}
	return result, nil
}

func (a *agent) trustOwnDisk(_ context.Context, request api.TrustRequest) (isTrusted bool, err error) {
	a.useShard(func(shard *openShard) { isTrusted = shard.GetReplica().TrustDisk(request.AcceptsTornLogs) })
	return isTrusted, nil
}
