package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// history records what the proposers and readers of all leader terms were told.
type history struct {
	mutex     sync.Mutex
	committed []string
	dropped   []string
	// acknowledgedLength is the longest list that a committed proposal has reported.
	acknowledgedLength int
	staleReadCount     int
	// stopMutex orders the end of the load after every proposal.
	stopMutex sync.RWMutex
}

// loadedMachine proposes and reads for the whole of each leader term.
type loadedMachine struct {
	*replicatest.ListMachine
	history *history
	workers *sync.WaitGroup
	stop    <-chan struct{}
}

func (m loadedMachine) StartLeaderTerm(leaderTerm *replica.LeaderTerm) {
	m.ListMachine.StartLeaderTerm(leaderTerm)
	m.workers.Go(func() {
		for leaderTerm.Context().Err() == nil && m.proposeUnlessStopped(leaderTerm) {
			time.Sleep(2 * time.Millisecond)
		}
	})
}

// proposeUnlessStopped keeps a leader that is elected during the shutdown from committing a value after the final read.
func (m loadedMachine) proposeUnlessStopped(leaderTerm *replica.LeaderTerm) (hasProposed bool) {
	m.history.stopMutex.RLock()
	defer m.history.stopMutex.RUnlock()
	select {
	case <-m.stop:
		return false
	default:
		m.proposeAndRead(leaderTerm)
		return true
	}
}

func (m loadedMachine) proposeAndRead(leaderTerm *replica.LeaderTerm) {
	h, value := m.history, makeValue(500)
	m.workers.Add(2)
	leaderTerm.Propose([]byte(value), func(outcome replica.Outcome, result any) {
		defer m.workers.Done()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		switch outcome {
		case replica.Committed:
			h.committed, h.acknowledgedLength = append(h.committed, value), max(h.acknowledgedLength, result.(int))
		case replica.Dropped:
			h.dropped = append(h.dropped, value)
		}
	})
	h.mutex.Lock()
	expectedLength := h.acknowledgedLength
	h.mutex.Unlock()
	readLength := len(m.GetValues())
	leaderTerm.Confirm(func(isConfirmed bool) {
		defer m.workers.Done()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if isConfirmed && readLength < expectedLength {
			h.staleReadCount++
		}
	})
}

// injectRandomFault damages at most one disk, and only while the other two are intact voters.
func injectRandomFault(t *testing.T, g *replicatest.Group, random *rand.Rand, copies []diskCopy) {
	node := g.Nodes[random.IntN(len(g.Nodes))]
	if random.IntN(2) == 0 {
		node = g.WaitForLeader()
	}
	pause := func() { time.Sleep(time.Duration(random.IntN(900)*random.IntN(900)) * time.Microsecond) }
	choice := random.IntN(9)
	t.Logf("fault %d on node %d", choice, node.Index)
	switch choice {
	case 0:
		node.Kill()
		pause()
		node.Open()
	case 1:
		g.Isolate(node)
		pause()
		pause()
		g.Network.Heal()
	case 2:
		g.Network.Block(replicatest.ListAddresses(g.ListOthers(node)...), []string{node.Address})
		pause()
		pause()
		g.Network.Heal()
	case 3:
		_ = node.Replica.TransferLeadership(t.Context(), "") // A follower refuses.
	case 4:
		losePower(t, node)
		node.Open()
	case 5:
		copies[node.Index] = copyDisk(t, node)
	default:
		g.WaitForVoters()
		restarted := []*replicatest.Node{node}
		for _, other := range g.ListOthers(node) {
			if random.IntN(2) == 0 {
				restarted = append(restarted, other)
			}
		}
		for _, node := range restarted {
			node.Kill()
			if random.IntN(2) == 0 {
				losePower(t, node)
			}
		}
		if choice == 6 {
			eraseDisk(t, node)
		} else if choice == 7 && copies[node.Index].machine != nil {
			copies[node.Index].restoreTo(t, node)
		}
		for _, node := range restarted {
			node.Open()
		}
		g.WaitForVoters()
	}
}

func TestRandomFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(randomFaultSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, stop := &history{}, make(chan struct{})
			var workers sync.WaitGroup
			workers.Add(1)
			g := replicatest.Start(t, replicatest.Options{UsesProxies: true, Configure: func(node *replicatest.Node, config *replica.Config) {
				config.CheckpointBytes, config.StateMachine = smallCheckpointBytes/4, loadedMachine{node.Machine, h, &workers, stop}
			}})
			random, copies := rand.New(rand.NewPCG(seed, 0)), make([]diskCopy, len(g.Nodes))
			for range 25 {
				injectRandomFault(t, g, random, copies)
			}
			h.stopMutex.Lock()
			close(stop)
			h.stopMutex.Unlock()
			g.WaitForVoters()
			requireReplicated(t, g)
			values := slices.Sorted(slices.Values(g.WaitForLeader().Machine.GetValues()))
			for _, node := range g.Nodes {
				node.Kill()
			}
			workers.Done()
			workers.Wait()

			require.NotEmpty(t, h.committed)
			require.Zero(t, h.staleReadCount)
			require.Len(t, slices.Compact(slices.Clone(values)), len(values), "a value was applied twice")
			for _, value := range h.committed {
				_, isFound := slices.BinarySearch(values, value)
				require.True(t, isFound, "the committed value %.20q is lost", value)
			}
			for _, value := range h.dropped {
				_, isFound := slices.BinarySearch(values, value)
				require.False(t, isFound, "the dropped value %.20q was applied", value)
			}
		})
	}
}
