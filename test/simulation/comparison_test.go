package simulation

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func init() {
	// This store is intact, so a comparison that rebuilds it fails its process, and with it the schedule.
	unverifiedFault := fault{"store of an earlier release", func(i *injector, m *member) {
		m = i.chooseTarget(m)
		i.keepDown(m, func() {
			m.Process.Kill()
			i.requireNoError(os.RemoveAll(m.Name + "/store/VERIFIED"))
		})
	}}
	registerFeature(feature{
		name:   "comparison",
		faults: []fault{unverifiedFault},
		profiles: map[string]func(*settings){
			"comparison": func(s *settings) {
				s.faults, s.faultInterval = []fault{unverifiedFault, simulator.Choose(faults...)}, 500*time.Millisecond
			},
			"diverged store": func(s *settings) {
				if simulator.WithProbability(0.3) {
					s.enableFeature("backup")
				}
				s.scenario, s.faults = (*schedule).upgradeWithDivergedStore, nil
				s.thinkTime, s.clientCount = 300*time.Millisecond, 4
			},
		},
		mutants: []mutant{
			{"a store of an earlier release serves at once", "diverged store", wrongAnswer, []edit{
				{"node/shard_host.go", "!store.IsVerified()", "false"},
			}},
			{"a store that differs passes the comparison", "diverged store", wrongAnswer, []edit{
				{"node/comparison/checksums.go", "if peer.checksum == own.checksum", "if true"},
			}},
			{"an undecided comparison lets the store serve", "diverged store", wrongAnswer, []edit{
				{"node/comparison/comparison.go", "result != undecided {\n\t\t\t\treturn result", "true {\n\t\t\t\treturn max(result, intact)"},
			}},
			{"an unverified follower sends the snapshot of a migration", "diverged store", wrongAnswer, []edit{
				{"migration/driver/part_stager.go", "err := s.snapshot.CheckSource()", "var err error"},
			}},
			{"an unverified leader begins its term", "diverged store", wrongAnswer, []edit{
				{"raft/core/leader_term.go", " || n.isAwaitingVerification()", ""},
			}},
		},
	})
}

// upgradeWithDivergedStore restarts a shard with stores of an earlier release, of which one has lost keys. The replica that
// decides the comparison starts late.
func (s *schedule) upgradeWithDivergedStore() {
	time.Sleep(2 * time.Second)
	s.injector.isPausing = false
	time.Sleep(4 * time.Second)
	s.waitUntilHealthy()
	replicas := s.listReplicas(simulator.Choose(s.nodes...).shard)
	for _, m := range replicas {
		m.downCount++
		m.terminate()
	}
	for _, m := range replicas {
		<-m.Process.Ended
	}
	diverged, late := simulator.Choose(replicas...), simulator.Choose(replicas...)
	diverged.mayFail, s.injector.isPausing = true, true
	// A replica that is behind the leader's log cannot decide, and two that differ would wait for an operator.
	if !slices.ContainsFunc(replicas, func(m *member) bool { return s.readStoredIndex(m) != s.readStoredIndex(diverged) }) {
		s.recordEvent("a store has diverged")
		s.requireNoError(loseAllKeys(diverged.Name + "/store"))
	}
	for _, m := range replicas {
		s.requireNoError(os.RemoveAll(m.Name + "/store/VERIFIED"))
	}
	for _, m := range replicas {
		if m != late {
			m.downCount--
		}
	}
	time.Sleep(simulator.ChooseDuration(time.Second, 15*time.Second))
	late.downCount--
	s.requireWrites()
	s.waitUntilHealthy()
	for _, m := range replicas {
		s.injector.yieldLeadership(m, diverged.peerAddress)
	}
	time.Sleep(time.Second)
}

func (s *schedule) readStoredIndex(m *member) uint64 {
	store, err := storage.Open(storage.Options{Directory: m.Name + "/store"})
	s.requireNoError(err)
	defer func() { s.requireNoError(store.Close()) }()
	return store.GetAppliedIndex()
}

// loseAllKeys leaves a consistent store with the right index and ownership, as a lost ingestion does.
func loseAllKeys(directory string) error {
	store, err := storage.Open(storage.Options{Directory: directory})
	if err != nil {
		return err
	}
	var builder effects.Builder
	for id := range slot.ID(slot.Count) {
		builder.Append(effects.Operation{Slot: id, Kind: effects.OperationDeleteRange})
	}
	index := store.GetAppliedIndex()
	store.Apply(builder.Effects)
	store.FinishEntry(index + 1)
	var stream bytes.Buffer
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	_, err = snapshot.WriteTo(&stream)
	snapshot.Close()
	return errors.Join(err, store.Restore(index, &stream), store.Close())
}
