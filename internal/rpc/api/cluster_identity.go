package api

import (
	"context"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// CheckClusterID returns a refusal if a majority of controllers belongs to another cluster than
// endpoint. The calls are concurrent, so an unreachable controller cannot use up the deadline of ctx.
func CheckClusterID(ctx context.Context, endpoint *transport.Endpoint, controllers []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(controllers))
	for _, address := range controllers {
		go func() {
			_, err := GetClusterID.Call(ctx, endpoint, address, Empty{})
			results <- err
		}()
	}
	majority := len(controllers)/2 + 1
	for refusalCount, pendingCount := 0, len(controllers); refusalCount+pendingCount >= majority; pendingCount-- {
		if err := <-results; transport.HasCode(err, transport.CodeWrongCluster) {
			if refusalCount++; refusalCount == majority {
				return err
			}
		}
	}
	return nil
}
