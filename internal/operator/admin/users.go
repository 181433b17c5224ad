package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const maxConcurrentUserChecks = 64

// PublishUsers returns once every shard has committed users, and every node that is up accepts their logins.
func (c *Client) PublishUsers(ctx context.Context, users catalog.UserList, timeout time.Duration) error {
	if err := c.CheckCatalogSupport(ctx); err != nil {
		return err
	}
	published, err := EditCatalog(ctx, c, catalog.Users, timeout, func(catalog.UserList) (catalog.UserList, error) { return users, nil })
	if err != nil || len(users) == 0 { // After a withdrawal the caller's password may be invalid.
		return err
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	nodes := slices.Clone(status.Spares)
	for _, shard := range status.Shards {
		nodes = append(nodes, shard.Replicas...)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	version := catalog.Users.Select(published.Catalog).GetVersion()
	return errors.Join(concurrent.Map(nodes, maxConcurrentUserChecks, func(node api.NodeStatus) error {
		if node.IsDown {
			return nil
		}
		return c.waitForUsers(ctx, node.ClientAddress, version)
	})...)
}

func (c *Client) waitForUsers(ctx context.Context, address string, version uint64) error {
	for {
		health, err := CallNode(ctx, c, address, api.GetMemberHealth, api.HealthRequest{})
		switch {
		case err == nil && health.Process.UsersVersion >= version:
			return nil
		case err == nil && health.Process.UsersDigest == "":
			return fmt.Errorf("the users are saved, but node %s runs without --users-file and so admits everyone", address)
		case clock.Sleep(ctx, catalogPollInterval) != nil:
			return fmt.Errorf("the users are saved, but node %s has not confirmed them: %w", address, cmp.Or(err, ctx.Err()))
		}
	}
}
