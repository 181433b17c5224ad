package controllerclient

import (
	"slices"

	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// listNextAddresses returns record.Replicas, unless the spare of a repair is ready before that of an earlier move. One joint
// change would make the repair wait for both. The moving replica then stays instead of its spare until the repair has ended,
// if that placement is as safe as record.Replicas. status is that of the leader.
func listNextAddresses(status replica.Status, record api.ShardRecord, getNode func(address string) api.NodeRecord) []string {
	members := map[string]replica.MemberStatus{}
	for _, member := range status.Members {
		members[member.Address] = member
	}
	isDown := func(address string) bool { return getNode(address).IsDown && !members[address].IsActive }
	isDeadVoter := func(address string) bool { return members[address].IsVoter && isDown(address) }
	// The controllers append each spare to record.Replicas.
	repairIndex := len(record.Replicas) - 1
	moveIndex := slices.IndexFunc(record.Replicas, func(address string) bool { return !members[address].IsVoter })
	movingIndex := slices.IndexFunc(record.Retiring, func(address string) bool { return members[address].IsVoter && !isDown(address) })
	if moveIndex < 0 || moveIndex == repairIndex || movingIndex < 0 {
		return record.Replicas
	}
	moveSpare, repairSpare := members[record.Replicas[moveIndex]], members[record.Replicas[repairIndex]]
	addresses := slices.Clone(record.Replicas)
	addresses[moveIndex] = record.Retiring[movingIndex]

	isRepairing := slices.ContainsFunc(record.Retiring, isDeadVoter) || !repairSpare.IsVoter && slices.ContainsFunc(record.Retiring, isDown)
	isRepairAhead := repairSpare.IsActive && repairSpare.MatchIndex+maxCandidateLag >= status.CommitIndex &&
		(repairSpare.MatchIndex > moveSpare.MatchIndex || repairSpare.MatchIndex > 0 && !moveSpare.IsActive)
	if !isRepairing || !isRepairAhead && !addresslist.AreEqual(status.Addresses, addresses) {
		return record.Replicas
	}
	if isRiskier(record, addresses, record.Replicas, getNode) {
		return record.Replicas
	}
	return addresses
}

// chooseDeferredSpare returns the earliest of spares that holder can stand in for with the lowest risk. The controllers
// place a later spare beside record.Replicas only, so it may share the zone or the machine of holder.
func chooseDeferredSpare(record api.ShardRecord, holder string, spares []string, getNode func(address string) api.NodeRecord) string {
	replaceSpare := func(spare string) []string {
		addresses := slices.Clone(record.Replicas)
		addresses[slices.Index(addresses, spare)] = holder
		return addresses
	}
	chosen := spares[0]
	for _, spare := range spares[1:] {
		if isRiskier(record, replaceSpare(chosen), replaceSpare(spare), getNode) {
			chosen = spare
		}
	}
	return chosen
}

// isRiskier compares two memberships of the peers of record.
func isRiskier(record api.ShardRecord, addresses, others []string, getNode func(address string) api.NodeRecord) bool {
	listIdentities := func(addresses []string) (identities []api.NodeIdentity) {
		for _, address := range addresses {
			identities = append(identities, getNode(address).NodeIdentity)
		}
		return identities
	}
	domains := placement.NewDomains(listIdentities(record.ListPeers()))
	return domains.AssessRisk(domains.LocateAll(listIdentities(addresses))).Exceeds(domains.AssessRisk(domains.LocateAll(listIdentities(others))))
}
