package clustertest

import (
	"context"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// FindLeader waits until one of the running nodes of shard reports the master role, and returns it.
// It ignores the nodes in excluded, which must name any that are paused or partitioned.
func (c *Cluster) FindLeader(shard int, excluded ...*Process) *Process {
	c.t.Helper()
	return c.findNode(fmt.Sprintf("shard %d has a leader", shard), c.ListShardNodes(shard), excluded,
		func(ctx context.Context, address string) bool {
			fields, _ := c.Admin.ReadInfo(ctx, address, "replication")
			return fields["role"] == "master"
		})
}

// FindOwner waits until a node serves a read of slot id, and returns it. It ignores the nodes in excluded.
func (c *Cluster) FindOwner(id slot.ID, excluded ...*Process) *Process {
	c.t.Helper()
	return c.findNode(fmt.Sprintf("a node serves slot %d", id), c.ListNodes(), excluded,
		func(ctx context.Context, address string) bool {
			_, err := c.Admin.Do(ctx, address, "EXISTS", slot.MakeKey(id, ""))
			return err == nil
		})
}

// FindFollowers returns the nodes of shard other than its leader, running or not.
func (c *Cluster) FindFollowers(shard int) []*Process {
	c.t.Helper()
	leader := c.FindLeader(shard)
	return slices.DeleteFunc(c.ListShardNodes(shard), func(node *Process) bool { return node == leader })
}

func (c *Cluster) findNode(
	description string, candidates, excluded []*Process, isMatch func(context.Context, string) bool,
) *Process {
	c.t.Helper()
	var matches []*Process
	WaitUntil(c.t, description, func() error {
		matches = nil
		for _, node := range candidates {
			ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
			if c.IsRunning(node) && !slices.Contains(excluded, node) && isMatch(ctx, node.ClientAddress) {
				matches = append(matches, node)
			}
			cancel()
		}
		if len(matches) != 1 {
			return fmt.Errorf("%d nodes match, expected 1", len(matches))
		}
		return nil
	})
	return matches[0]
}

// StartMigration starts to move slots, such as "0-99,200", from one shard to destination.
func (c *Cluster) StartMigration(slots string, destination int) api.Migration {
	c.t.Helper()
	set, err := slot.ParseSet(slots)
	require.NoError(c.t, err)
	migrations, err := c.Admin.StartMigrations(context.Background(), set, api.ShardID(destination), "")
	require.NoError(c.t, err)
	require.Len(c.t, migrations, 1, "slots %s must have one owner", slots)
	return migrations[0]
}

// WaitForMigration returns the terminal status of migration.
func (c *Cluster) WaitForMigration(migration api.Migration) api.Migration {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	final, err := c.Admin.WaitForMigrations(ctx, []api.Migration{migration}, nil)
	require.NoError(c.t, err, "last status: %+v", final)
	return final[0]
}

// Migrate moves slots from one shard to destination and requires success.
func (c *Cluster) Migrate(slots string, destination int) api.Migration {
	c.t.Helper()
	final := c.WaitForMigration(c.StartMigration(slots, destination))
	require.Equal(c.t, api.MigrationSucceeded, final.State, final.Message)
	return final
}
