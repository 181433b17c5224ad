//go:build extended

package consistency

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// injectFaults overlaps faults on up to three Raft groups at a time, and returns their number.
func (e *experiment) injectFaults(random *rand.Rand, duration time.Duration) (faultCount int) {
	for end := e.getTime() + duration; e.getTime() < end; {
		var repairs []func()
		for _, group := range random.Perm(shardCount + 1)[:1+random.IntN(3)] {
			repairs = append(repairs, e.injectFault(random, group))
			faultCount++
			time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		}
		longestMillis := []int{300, 2000, 2000, 6000}[random.IntN(4)]
		for _, repair := range repairs {
			time.Sleep(time.Duration(random.IntN(longestMillis/len(repairs))) * time.Millisecond)
			repair()
		}
		require.NoError(e.t, e.cluster.CheckRunning(e.cluster.Processes))
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
	return faultCount
}

// injectFault starts a fault in a shard, or in the controllers if group is shardCount.
func (e *experiment) injectFault(random *rand.Rand, group int) (repair func()) {
	cluster, members := e.cluster, e.cluster.ListControllers()
	if group < shardCount {
		members = cluster.ListShardNodes(group)
	}
	// Only one replica of a group ever loses its disk, so a majority keeps its data however slowly that one rejoins.
	diskTarget := members[int(e.seed%3)]
	members = slices.Clone(members)
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if address, isKnown := e.lastLeaders.Load(group); isKnown && random.IntN(5) != 0 {
		index := slices.Index(members, cluster.FindProcess(address.(string)))
		members[0], members[index] = members[index], members[0]
	}
	targets := members[:[]int{1, 1, 1, 1, 2, 3}[random.IntN(6)]]
	inside, outside := cluster.SplitPeerAddresses(targets...)
	kinds := []string{"kill", "kill", "reboot", "terminate", "pause", "stale-leader", "stale-leader", "partition", "partial-partition", "one-way", "disk", "disk"}
	kind := kinds[random.IntN(len(kinds))]
	e.t.Logf("%v: %s in group %d, on %s and %d more", e.getTime().Round(time.Millisecond), kind, group, targets[0].Name, len(targets)-1)
	switch kind {
	case "kill":
		cluster.Kill(targets...)
	case "reboot":
		cluster.Kill(targets...)
		for _, target := range targets {
			require.NoError(e.t, replica.RemoveDurabilityMarkers(cluster.GetDataDirectory(target)))
		}
	case "terminate":
		cluster.Stop(targets...)
	case "pause":
		cluster.Pause(targets...)
		return func() { cluster.Resume(targets...) }
	case "stale-leader":
		return e.deposeLeader(members[0])
	case "partition":
		return cluster.Network.Partition(inside, outside)
	case "partial-partition":
		return cluster.Network.Partition(inside, slices.DeleteFunc(outside, func(string) bool { return random.IntN(2) == 0 }))
	case "one-way":
		if random.IntN(2) == 0 {
			inside, outside = outside, inside
		}
		return cluster.Network.Block(inside, outside)
	case "disk":
		return e.replaceDisk(random, diskTarget, localcluster.ExcludeProcesses(members, diskTarget))
	}
	return func() { cluster.Start(targets...) }
}

// deposeLeader pauses leader while a successor takes writes, and resumes it inside a partition. It gets only reads,
// because an uncommitted write would delay them and so hide a stale reply.
func (e *experiment) deposeLeader(leader *clustertest.Process) (repair func()) {
	e.readOnlyNodes.Store(leader.ClientAddress, true)
	time.Sleep(leaseTTL + 200*time.Millisecond)
	e.cluster.Pause(leader)
	heal := e.cluster.Network.Partition(e.cluster.SplitPeerAddresses(leader))
	return func() {
		time.Sleep(1500 * time.Millisecond)
		e.cluster.Resume(leader)
		time.Sleep(300 * time.Millisecond)
		e.readOnlyNodes.Delete(leader.ClientAddress)
		heal()
	}
}

// replaceDisk gives target an empty disk, a copy from a moment ago, or the disk that it had at its previous disk
// fault. Meanwhile one of peers lags and the other, which alone has the latest writes, is down.
func (e *experiment) replaceDisk(random *rand.Rand, target *clustertest.Process, peers []*clustertest.Process) (repair func()) {
	directory := e.cluster.GetDataDirectory(target)
	oldDirectory, variant := directory+".old", random.IntN(4)
	if variant != 0 {
		require.NoError(e.t, os.RemoveAll(oldDirectory))
	}
	if variant > 1 {
		e.cluster.Kill(target)
		require.NoError(e.t, os.CopyFS(oldDirectory, os.DirFS(directory)))
		e.cluster.Start(target)
	}
	require.NoError(e.t, os.MkdirAll(oldDirectory, 0o700))
	heal := e.cluster.Network.Partition([]string{peers[1].PeerAddress}, localcluster.ListPeerAddresses(target, peers[0]))
	time.Sleep(time.Duration(300+random.IntN(1200)) * time.Millisecond)
	e.cluster.Kill(target, peers[0])
	require.NoError(e.t, errors.Join(
		os.Rename(directory, directory+".current"), os.Rename(oldDirectory, directory), os.Rename(directory+".current", oldDirectory)))
	e.cluster.Network.Disconnect(peers[1].PeerAddress)
	heal()
	e.cluster.Start(target)
	time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	return func() { e.cluster.Start(peers[0]) }
}
