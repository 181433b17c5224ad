package replica

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/core"
)

const versionProbeInterval = 250 * time.Millisecond

// GetClusterVersion returns the version whose records, entries and messages every member understands, or zero
// before the replica has joined. It takes no lock. It is committed, never falls, and is at least clusterversion.MinPeer in
// a leader term. Only a proposer may branch on it: during Apply it may be that of a later entry.
func (r *Replica) GetClusterVersion() clusterversion.Version { return r.view.Load().ClusterVersion }

func (r *Replica) getVersionLimit() clusterversion.Version {
	if r.config.GetVersionLimit == nil {
		return clusterversion.Latest
	}
	return r.config.GetVersionLimit()
}

// runVersionProbe also runs on followers, which must not follow a leader of an unsupported release.
func (r *Replica) runVersionProbe() {
	for queryNode(r, r.node.NeedsVersionProbe) {
		if own, err := r.makeReport(0); err == nil && own.MemberID != 0 {
			probe := own.MakeProbe()
			probe.Request.MemberID, probe.Request.IsLeader = 0, false
			peers := r.probePeers(r.lifetime, probe)
			if repair := queryNode(r, func() *core.Transition { return r.node.MakeMembershipRepair(peers) }); repair != nil {
				_ = r.runTransition(r.lifetime, repair) // An error stops the replica.
			}
			limit := clusterversion.MinPeer
			// Only in a leader term has the state machine applied every committed hold.
			if queryNode(r, r.node.HasAppliedAsLeader) {
				limit = r.getVersionLimit()
			}
			r.runStep(func() {
				r.node.SetVersionLimit(limit)
				err = r.node.ObserveVersions(peers)
			})
			if err != nil {
				r.stopFatally(err)
			}
		}
		if clock.Sleep(r.lifetime, versionProbeInterval) != nil {
			return
		}
	}
}
