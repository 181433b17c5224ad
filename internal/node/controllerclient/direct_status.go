package controllerclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	trustTimeout = 3 * time.Second
	// maxConcurrentCalls keeps a call to every process within the descriptor quota of a node.
	maxConcurrentCalls = 128
)

// listProcesses returns controllers and the peer addresses of the nodes in the map.
func (a *agent) listProcesses(controllers []string) []string {
	addresses := slices.Clone(controllers)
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

// discoverControllers follows the memberships that the controllers report, because this node's list changes only with a
// leader. answers has those of the listed controllers, and gains the others. It returns the newest membership, and every address found.
func (a *agent) discoverControllers(ctx context.Context, listed []string, answers health.Answers) (members, found []string) {
	members, found = listed, listed
	var newest *api.MemberHealth
	for asked := listed; len(asked) > 0; {
		var reported []string
		for _, address := range asked {
			if answer := answers[address]; answer != nil && len(answer.Members) > 0 {
				reported = addresslist.Merge(reported, answer.Members)
				if newest == nil || cmp.Or(cmp.Compare(answer.Term, newest.Term), cmp.Compare(answer.CommitIndex, newest.CommitIndex)) > 0 {
					newest = answer
				}
			}
		}
		asked = slices.DeleteFunc(reported, func(address string) bool { return slices.Contains(found, address) })
		maps.Copy(answers, a.askProcesses(ctx, asked))
		found = addresslist.Merge(found, asked)
	}
	// A group that is forming or rejoining can report a part of its members.
	if newest != nil && len(newest.Members) >= len(listed) && !addresslist.AreEqual(newest.Members, listed) {
		members = newest.Members
	}
	return members, found
}

// getDirectStatus asks every process about itself, and takes the layout from this node's map.
func (a *agent) getDirectStatus(ctx context.Context, _ api.Empty) (api.ClusterStatus, error) {
	view := a.config.View
	if view.GetVersion() == 0 {
		return api.ClusterStatus{}, fmt.Errorf("node %s has no cluster map yet", a.config.Endpoint.GetAddress())
	}
	listed := a.config.Controllers.GetAddresses()
	answers := a.askProcesses(ctx, a.listProcesses(listed))
	controllers, _ := a.discoverControllers(ctx, listed, answers)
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
	for _, address := range controllers {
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
	listed := a.config.Controllers.GetAddresses()
	_, controllers := a.discoverControllers(ctx, listed, a.askProcesses(ctx, listed))
	addresses, result := a.listProcesses(controllers), api.TrustedDisks{Trusted: []string{}, Unreachable: []string{}, WaitReasons: map[string]string{}}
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
