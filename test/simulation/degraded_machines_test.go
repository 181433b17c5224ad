package simulation

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

var slowDiskFault = fault{"slow disk", (*injector).slowDownDisk}

func init() {
	registerFeature(feature{
		name: "degraded machines", share: 0.3,
		faults: []fault{slowDiskFault},
		profiles: map[string]func(*settings){"clean reboot": func(s *settings) {
			s.scenario, s.faults, s.migrates = (*schedule).rebootBesideDeadReplica, nil, false
			s.thinkTime, s.clientCount = time.Second, 4
		}},
		mutants: []mutant{
			{"a stop leaves no record", "clean reboot", outage, []edit{{"node/node.go", "host.recordCleanStop()", ""}}},
			{"the record of a stop proves any copy", "clean reboot", wrongAnswer, []edit{
				{"raft/core/recovery.go", "stop.provesDisk ||", "n.metadata.CleanStop != nil ||"},
			}},
		},
	})
}

// slowDownDisk lasts until the replica has found itself degraded.
func (i *injector) slowDownDisk(m *member) {
	const minSlowLatency = 30 * time.Millisecond
	if healthyLatency := m.SyncLatency; healthyLatency < minSlowLatency {
		m.SyncLatency = simulator.ChooseDuration(minSlowLatency, 200*time.Millisecond)
		time.Sleep(6 * time.Second)
		m.SyncLatency = healthyLatency
	}
}

// rebootBesideDeadReplica requires a shard to serve after a clean reboot of a second replica. That one then commits
// without the witness of its stop, and returns with the disk of the stop.
func (s *schedule) rebootBesideDeadReplica() {
	// A record needs timely answers and no election of the controllers, so a reboot with pauses need only be safe.
	s.injector.isPausing = simulator.WithProbability(0.5)
	s.waitUntilHealthy()
	replicas := slices.Clone(s.listReplicas(0))
	rand.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	dead, rebooted, witness, copyDirectory := replicas[0], replicas[1], replicas[2], "stopped-disk"
	kill := func(m *member) {
		m.downCount++
		m.Process.Kill()
	}
	reboot := func() {
		s.requireNoError(replica.RemoveDurabilityMarkers(rebooted.Name))
		rebooted.downCount--
	}
	kill(dead)
	rebooted.downCount++
	s.injector.terminateMember(rebooted)
	s.requireNoError(os.CopyFS(copyDirectory, os.DirFS(rebooted.Name)))
	reboot()
	if s.injector.isPausing {
		time.Sleep(10 * time.Second)
	} else {
		s.requireWrites()
	}

	s.injector.isPausing = true
	dead.downCount--
	s.waitUntilHealthy()
	kill(witness)
	s.requireWrites()
	kill(dead)
	kill(rebooted)
	s.requireNoError(rebooted.EraseDisk())
	s.requireNoError(os.CopyFS(rebooted.Name, os.DirFS(copyDirectory)))
	reboot()
	witness.downCount--
	time.Sleep(5 * time.Second)
	dead.downCount--
}
