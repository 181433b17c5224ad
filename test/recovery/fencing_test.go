package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// recoverFromOneReplica kills the followers, forces a recovery on the leader and writes to it.
func (f *shardFixture) recoverFromOneReplica() (survivor *clustertest.Process, oldNodes []*clustertest.Process) {
	f.writeKeys(5, 100)
	survivor, oldNodes = f.FindLeader(0), f.FindFollowers(0)
	f.Kill(oldNodes...)
	clustertest.WaitUntil(f.t, "the recovery is accepted", func() error {
		if result := clustertest.RunCommand(f.t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.writeKeys(5, 100)
	return survivor, oldNodes
}

// The old replicas elect a leader while nobody can tell them of the recovery.
func TestOldLeaderIsFencedWhenTheSurvivorReturns(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	survivor, oldNodes := f.recoverFromOneReplica()
	f.Kill(append(f.ListControllers(), survivor)...)
	f.Start(oldNodes...)
	f.FindLeader(0)
	f.Start(survivor)
	for _, node := range oldNodes {
		clustertest.WaitUntil(t, node.Name+" redirects to the survivor", func() error {
			err := f.ConnectNode(node.ClientAddress).Get(t.Context(), "key:0").Err()
			if address, isMoved := redis.IsMovedError(err); !isMoved || address != survivor.ClientAddress {
				return fmt.Errorf("GET returned %w", err)
			}
			return nil
		})
	}
	f.requireRejoined(oldNodes[0])
}

func TestOldReplicasThatReachOnlyARestartedControllerDoNotServe(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	survivor, oldNodes := f.recoverFromOneReplica()
	f.Kill(survivor)
	f.Restart(f.ListControllers()...)
	f.Start(oldNodes...)
	f.requireNoAnswer(oldNodes...)
	f.Start(survivor)
	f.requireRejoined(oldNodes[0])
}
