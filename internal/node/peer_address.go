package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// addressCheckTimeout bounds the delay of a start if the process cannot reach its own advertised address.
	addressCheckTimeout  = time.Second
	addressCheckInterval = 2 * time.Second
)

// checkPeerAddress fails if another process answers at the advertised peer address. It must follow servePeers, and
// precede any registration. If nothing answers, the check continues in group, because that process may be paused.
func (p *process) checkPeerAddress(ctx context.Context, group *errgroup.Group) error {
	hasAnswer, err := p.callPeerAddress(ctx)
	if !hasAnswer {
		group.Go(func() error {
			for clock.Sleep(ctx, addressCheckInterval) == nil {
				if hasAnswer, err := p.callPeerAddress(ctx); hasAnswer {
					return err
				}
			}
			return nil
		})
	}
	return err
}

func (p *process) callPeerAddress(ctx context.Context) (hasAnswer bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	client := p.endpoint.NewAnonymousClient()
	defer client.Close()
	health, err := api.GetMemberHealth.Call(ctx, client, p.endpoint.GetAddress(), api.HealthRequest{})
	if err == nil && !health.Process.StartedAt.Equal(p.identity.StartedAt) {
		return true, fmt.Errorf("another process answers at the advertised peer address %s; give each process its own address", p.endpoint.GetAddress())
	}
	return err == nil, nil
}
