package controllerclient

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
)

// searchDelays outlast an election of the controllers, and end before they would mark a restarted node as down.
var searchDelays = backoff.Exponential{Min: 2 * time.Second, Max: 16 * time.Second}

// searchControllers finds a group that was replaced while this node was down or cut off. It asks the other replicas of the
// shard, and a random node in case those have been retired too. It returns when ctx ends.
func (a *agent) searchControllers(ctx context.Context) {
	for delays := searchDelays; clock.Sleep(ctx, delays.DrawDelay()) == nil; {
		var peers []string
		if _, record, _ := a.config.View.GetAssignment(); record != nil {
			peers = record.ListPeers()
		}
		if peer, isFound := a.elections.ChooseRandomPeer(); isFound {
			peers = append(peers, peer)
		}
		peers = slices.DeleteFunc(peers, func(address string) bool { return address == a.config.Endpoint.GetAddress() })
		a.config.Controllers.FindGroup(ctx, peers)
	}
}
