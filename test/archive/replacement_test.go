package archive

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// deferReplacement replaces all replicas of a shard during an outage. It returns the last one, and a time that only its log has.
func deferReplacement(t *testing.T) (c *archivedCluster, holder *clustertest.Process, toTime string) {
	c = startCluster(t, clustertest.Options{SpareCount: 2})
	c.startArchive()
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	toTime = c.writeValues("in the outage")
	replicas := c.ListShardNodes(0)
	for _, replica := range replicas[:2] {
		c.RunCLI("replica", "replace", replica.ClientAddress)
	}
	holder = replicas[2]
	c.requestReplacement(holder.ClientAddress)
	c.waitForShard("the replacement waits", func(shard api.ShardStatus) bool { return shard.Deferral != "" })
	return c, holder, toTime
}

func (c *archivedCluster) requestReplacement(address string) {
	request := api.ReplaceReplicaRequest{RequestID: rand.Text(), Node: address}
	clustertest.WaitUntil(c.t, "the replacement of "+address+" starts", func() error {
		_, err := admin.CallController(c.t.Context(), c.Admin, api.ReplaceReplica, request)
		return err
	})
}

func (c *archivedCluster) waitForShard(description string, isExpected func(api.ShardStatus) bool) (shard api.ShardStatus) {
	clustertest.WaitUntil(c.t, description, func() (err error) {
		if shard, err = c.Admin.GetShard(c.t.Context(), 0); err == nil && (!shard.IsServing || !isExpected(shard)) {
			return fmt.Errorf("the shard is %+v", shard)
		}
		return err
	})
	return shard
}

func (c *archivedCluster) waitUntilReplaced() {
	c.waitForShard("the replacement ends", func(shard api.ShardStatus) bool { return len(shard.Replicas) == api.ReplicaCount })
}

func (c *archivedCluster) requireOutageLeftNoGap(toTime string) {
	require.NoError(c.t, os.Rename(c.directory+".unmounted", c.directory))
	c.waitUntilReplaced()
	require.Len(c.t, c.waitUntilArchived().Restorable, 1)
	c.requireRestoredValues(toTime, "in the outage")
}

func TestLastReplicaWithUnarchivedChangesStaysUntilTheyAreArchived(t *testing.T) {
	c, holder, toTime := deferReplacement(t)
	for range 70 { // It exceeds the timeout for an absent replica.
		sentAt := time.Now()
		require.NoError(t, c.client.Set(t.Context(), lowKey, "later", 0).Err())
		require.Less(t, time.Since(sentAt), 100*time.Millisecond)
		time.Sleep(time.Second)
	}
	require.Contains(t, c.RunCLI("status"), "shard 0 keeps replica "+holder.ClientAddress+", because no other has the changes that the archive lacks")
	c.requireOutageLeftNoGap(toTime)
}

func TestDeadReplicaIsReplacedWhileAnotherWaitsForTheArchive(t *testing.T) {
	c, holder, toTime := deferReplacement(t)
	isVoter := func(node api.NodeStatus) bool {
		return node.ClientAddress != holder.ClientAddress && !node.IsDown && (node.Role == api.RoleLeader || node.Role == api.RoleFollower)
	}
	shard := c.waitForShard("the spare is known", func(shard api.ShardStatus) bool { return shard.Deferral != "" })
	deadAddress := shard.Replicas[slices.IndexFunc(shard.Replicas, isVoter)].ClientAddress
	nodes := c.ListNodes()
	dead := nodes[slices.IndexFunc(nodes, func(node *clustertest.Process) bool { return node.ClientAddress == deadAddress })]
	c.Kill(dead)
	c.requestReplacement(deadAddress)
	c.waitForShard("another spare votes", func(shard api.ShardStatus) bool {
		return shard.Deferral != "" && len(shard.Replicas) == 5 && len(slices.DeleteFunc(shard.Replicas, isVoter)) == 3
	})
	c.requireOutageLeftNoGap(toTime)
}

func TestDeadReplicaWithUnarchivedChangesIsReplacedAtOnce(t *testing.T) {
	c, holder, _ := deferReplacement(t)
	killedAt := time.Now()
	c.Kill(holder)
	c.waitUntilReplaced()
	require.Less(t, time.Since(killedAt), 20*time.Second)
}

func TestStopOfTheLastReplicaWithUnarchivedChangesIsRefused(t *testing.T) {
	c, holder, toTime := deferReplacement(t)
	result := clustertest.RunCommand(t, "ok-to-stop", holder.ClientAddress, "--seed", c.GetSeed(), "--timeout", "2s")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout+result.Stderr, "would lose the changes that the archive lacks")
	c.requireOutageLeftNoGap(toTime)
}

func TestStopOfTheArchiveEndsTheWaitOfAReplacement(t *testing.T) {
	c, _, _ := deferReplacement(t)
	clustertest.RunCommand(t, "archive", "stop", "--seed", c.GetSeed()) // It reports the changes that it has given up.
	c.waitUntilReplaced()
}

func TestVerifyPassesWhileAReplacementWaitsForTheArchive(t *testing.T) {
	c, _, _ := deferReplacement(t)
	c.RunCLI("verify")
}
