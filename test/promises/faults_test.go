//go:build extended

package promises

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/clustertest"
	"github.com/slotkv/slotkv/internal/localcluster"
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
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	}
	return faultCount
}

// injectFault starts a fault in a shard, or in the controllers if group is shardCount.
func (e *experiment) injectFault(random *rand.Rand, group int) (repair func()) {
	cluster, members := e.cluster, e.cluster.Controllers()
	if group < shardCount {
		members = cluster.ShardNodes(group)
	}
	// Only one replica of a group ever loses its disk, so a majority keeps its data however slowly that one rejoins.
	diskVictim := members[int(e.seed%3)]
	members = slices.Clone(members)
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if address, isKnown := e.lastLeaders.Load(group); isKnown && random.IntN(5) != 0 {
		index := slices.Index(members, cluster.FindProcess(address.(string)))
		members[0], members[index] = members[index], members[0]
	}
	victims := members[:[]int{1, 1, 1, 1, 2, 3}[random.IntN(6)]]
	inside := localcluster.ListPeerAddresses(victims...)
	outside := slices.DeleteFunc(localcluster.ListPeerAddresses(cluster.Processes...), func(address string) bool {
		return slices.Contains(inside, address)
	})
	kinds := []string{"kill", "kill", "terminate", "pause", "pause-in-partition", "partition", "partial-partition", "one-way", "disk", "disk"}
	kind := kinds[random.IntN(len(kinds))]
	e.t.Logf("%v: %s in group %d, on %s and %d more", e.getTime().Round(time.Millisecond), kind, group, victims[0].Name, len(victims)-1)
	switch kind {
	case "kill":
		cluster.Kill(victims...)
	case "terminate":
		cluster.Stop(victims...)
	case "pause":
		cluster.Pause(victims...)
		return func() { cluster.Resume(victims...) }
	case "pause-in-partition":
		cluster.Pause(victims...)
		heal := cluster.Network.Partition(inside, outside)
		return func() {
			time.Sleep(time.Second)
			cluster.Resume(victims...)
			time.Sleep(500 * time.Millisecond)
			heal()
		}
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
		return e.replaceDisk(random, diskVictim, slices.DeleteFunc(members, func(p *clustertest.Process) bool { return p == diskVictim }))
	}
	return func() { cluster.Start(victims...) }
}

// replaceDisk gives victim the disk that it had at its previous disk fault, or an empty one. Meanwhile one of
// peers lags and the other, which alone has the latest writes, is down.
func (e *experiment) replaceDisk(random *rand.Rand, victim *clustertest.Process, peers []*clustertest.Process) (repair func()) {
	heal := e.cluster.Network.Partition([]string{peers[1].PeerAddress}, localcluster.ListPeerAddresses(victim, peers[0]))
	time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
	e.cluster.Kill(victim, peers[0])
	directory := e.cluster.GetDataDirectory(victim)
	require.NoError(e.t, os.Rename(directory, directory+".current"))
	if _, err := os.Stat(directory + ".old"); err == nil && random.IntN(3) != 0 {
		require.NoError(e.t, os.Rename(directory+".old", directory))
	}
	require.NoError(e.t, os.RemoveAll(directory+".old"))
	require.NoError(e.t, os.Rename(directory+".current", directory+".old"))
	e.cluster.Network.Disconnect(peers[1].PeerAddress)
	heal()
	e.cluster.Start(victim)
	return func() { e.cluster.Start(peers[0]) }
}
