package controllerclient

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	linkCheckInterval = 10 * time.Second
	echoTimeout       = 2 * time.Second
	// largeEchoBytes exceeds a jumbo frame.
	largeEchoBytes = 10_000
	// largeEchoCount such calls must time out, each followed by a small one that succeeds.
	largeEchoCount = 2
)

// checkLeaderLink sets linkWarning while only small packets pass between this follower and its leader. The heartbeats of an
// idle shard are small, so the fault would otherwise show only with the next large write.
func (a *agent) checkLeaderLink(ctx context.Context) error {
	for clock.Sleep(ctx, linkCheckInterval) == nil {
		leader := a.getReplicaStatus().Leader
		if leader != "" && leader != a.config.Endpoint.GetAddress() && a.dropsLargePackets(ctx, leader) {
			a.linkWarning.Store(new("the link to the shard's leader " + leader + " passes only small packets; check its MTU"))
		} else {
			a.linkWarning.Store(nil)
		}
	}
	return nil
}

func (a *agent) dropsLargePackets(ctx context.Context, address string) bool {
	sendEcho := func(byteCount int) error {
		ctx, cancel := context.WithTimeout(ctx, echoTimeout)
		defer cancel()
		call := api.Echo.Call
		if byteCount == 0 {
			call = api.Echo.CallReserved
		}
		_, err := call(ctx, a.config.Endpoint, address, strings.Repeat("x", byteCount))
		return err
	}
	if sendEcho(0) != nil { // This call keeps the reserved connection open while the link is intact.
		return false
	}
	for range largeEchoCount {
		if !errors.Is(sendEcho(largeEchoBytes), context.DeadlineExceeded) || sendEcho(0) != nil {
			return false
		}
	}
	return true
}
