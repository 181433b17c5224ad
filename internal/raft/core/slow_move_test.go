package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The syncs exceed voteTimeout, so the election of each transfer fails, and all voters campaign.
func TestRemovedLeaderHandsOverWithSlowSyncs(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		spare := s.findServer("d")
		for _, v := range s.servers {
			v.minDiskDelay = 400 * time.Millisecond
		}
		s.requestInterval = 10 * time.Millisecond
		s.runFor(3 * time.Second)
		removed := s.findLeader()
		kept := s.listOthers(removed)
		s.addresses = sortAddresses([]string{kept[0].address, kept[1].address, spare.address})
		s.waitUntil(2*time.Minute, "the leader is removed", func() bool {
			if leader := s.findLeader(); leader != nil {
				leader.process.requestMembers()
			}
			membership := spare.process.node.metadata.Membership
			return membership.isVoter(spare.process.node.metadata.MemberID) && membership.findAddress(removed.address) == nil
		})
		require.LessOrEqual(t, s.counts["the leadership transfer timed out"], 1, "the outgoing leader was elected again")
		for _, v := range s.servers {
			v.minDiskDelay = 0
		}
	})
}
