package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// leaderCallTimeout bounds the wait for one replica, which may be paused or partitioned.
const leaderCallTimeout = 5 * time.Second

// CallShardLeader tries method once on each replica of shard, the last known leader first, and
// returns the first response with the client address of its replica.
func CallShardLeader[Request, Response any](
	ctx context.Context, c *Client, shard api.ShardStatus, method transport.Method[Request, Response], request Request,
) (response Response, address string, err error) {
	var addresses []string
	if shard.Leader != "" {
		addresses = append(addresses, shard.Leader)
	}
	for _, replica := range shard.Replicas {
		if replica.ClientAddress != shard.Leader {
			addresses = append(addresses, replica.ClientAddress)
		}
	}
	var firstErr error
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, leaderCallTimeout)
		response, err = CallNode(callContext, c, address, method, request)
		cancel()
		if err == nil {
			return response, address, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return response, "", fmt.Errorf("no leader of shard %d answered: %w", shard.ID, cmp.Or(firstErr, errors.New("it has no replicas")))
}

// CloseSnapshot releases a pinned state of the node at address, even after ctx has ended. If that
// fails, the node's idle timeout releases it.
func (c *Client) CloseSnapshot(ctx context.Context, address string, id api.SnapshotID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, _ = CallNode(ctx, c, address, api.CloseSnapshot, id)
}
