package comparison

import (
	"slices"

	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/raft/core"
)

// surveyResult says whether another store could confirm or refute the replica's own.
type surveyResult uint8

const (
	// isOnlyStore means that every peer has lost its store, needs a snapshot, or has the same contents as a copy.
	// A peer that is down does not count once isReplacedByCopies.
	isOnlyStore surveyResult = iota
	// isOnlyRunningStore means the same, except for peers that are down or cannot read their store.
	isOnlyRunningStore
	hasOtherStore
)

// surveyPeers classifies the answers of peers. equalPeers has those whose checksum has matched without a verdict, and
// loses each peer that may have changed its store since.
func surveyPeers(own core.Status, peers []string, answers health.Answers, equalPeers map[string]bool) (result surveyResult) {
	for _, address := range peers {
		peer := answers[address]
		if equalPeers[address] && peer != nil && peer.DataFault == (core.Status{IsUnverified: true}).DescribeDataFault() {
			continue
		}
		delete(equalPeers, address)
		isActive := func(member core.MemberStatus) bool { return member.Address == address && member.IsActive }
		switch {
		case peer == nil && slices.ContainsFunc(own.Members, isActive):
			result = hasOtherStore // It runs, and its answer is only late.
		case peer == nil && isReplacedByCopies(own, address, peers, equalPeers):
		case peer == nil || peer.DataFault == (core.Status{IsDamaged: true}).DescribeDataFault():
			result = max(result, isOnlyRunningStore)
		case peer.DataFault != (core.Status{IsLogOnly: true}).DescribeDataFault() && peer.CommitIndex+1 >= own.FirstIndex:
			result = hasOtherStore
		}
	}
	return result
}

// isReplacedByCopies reports whether the member at address is no longer listed, and every listed replica is a member with
// the own contents. Its removal then waits only for a verdict, because an unverified learner gets no vote.
func isReplacedByCopies(own core.Status, address string, peers []string, equalPeers map[string]bool) bool {
	return !slices.Contains(own.Addresses, address) && !slices.ContainsFunc(own.Addresses, func(listed string) bool {
		isMember := slices.ContainsFunc(own.Members, func(member core.MemberStatus) bool { return member.Address == listed })
		return !isMember || slices.Contains(peers, listed) && !equalPeers[listed]
	})
}
