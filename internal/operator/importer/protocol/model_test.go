package protocol

import (
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

var scheduleCount = flag.Int("schedules", 50, "random schedules of TestModel")

// model runs the state machines as the importer does, against a source with writes, slot migrations and failovers,
// a destination that misapplies some writes, and importers that are killed at any step.
type model struct {
	t               *testing.T
	random          *rand.Rand
	maxPendingBytes int
	// isExact is set if the destination misapplies nothing, so no finish may need a repair.
	isExact     bool
	shards      []*modelShard
	destination map[int]hash
	// positions are the markers of the destination.
	positions map[int]int64
	plan      Plan
	files     map[int]*followerFiles
	// importers has the followers of each.
	importers         [][]*modelFollower
	isReloadExplained [keyCount]bool
	nameCount         int
	generationCount   int64
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), destination: map[int]hash{}, positions: map[int]int64{},
		plan: Plan{Phase: PhaseFollowing}, files: map[int]*followerFiles{}, importers: make([][]*modelFollower, 2), maxPendingBytes: 1 << 20,
	}
	if m.isExact = seed%3 == 0; seed%4 == 0 {
		m.maxPendingBytes = 8 * entryOverheadBytes
	}
	for range 3 {
		m.shards = append(m.shards, &modelShard{SourceShard: SourceShard{Primary: m.makeName()}, replicationID: m.makeName(), data: map[int]hash{}})
	}
	for key := range keyCount {
		m.shards[key%2].Slots, m.isReloadExplained[key] = m.shards[key%2].Slots.Union(getSlots(key)), true
	}
	return m
}

func (m *model) drawFault() bool { return !m.isExact && m.random.IntN(10) == 0 }

func (m *model) shrinkAssignment(f *modelFollower) {
	for _, key := range listKeys(f.getAssignment().Slots.Subtract(f.getAssignment().ListCurrentSlots(&f.state, m.listShards()))) {
		m.isReloadExplained[key] = m.isReloadExplained[key] || m.findOwner(key) != f.selectShard() || f.state.LostSlots.Overlaps(getSlots(key))
	}
	m.plan.ShrinkAssignment(f.id, &f.state, m.listShards())
}

// adjustFollowers is one step of the importer with that index.
func (m *model) adjustFollowers(index int) {
	m.importers[index] = slices.DeleteFunc(m.importers[index], func(f *modelFollower) bool {
		isCurrent := f.isCurrent()
		if !isCurrent {
			m.shrinkAssignment(f)
		}
		return !isCurrent
	})
	m.plan.AssignSlots(m.listShards())
	limit := m.plan.ComputeShare(len(m.importers))
	m.importers[index] = m.importers[index][:min(len(m.importers[index]), limit)]
	var assigned slot.Set
	for _, assignment := range m.plan.Assignments {
		require.False(m.t, assigned.Overlaps(assignment.Slots), "a slot has two assignments")
		assigned = assigned.Union(assignment.Slots)
		isHeld := slices.ContainsFunc(slices.Concat(m.importers...), func(f *modelFollower) bool { return f.id == assignment.ID })
		if !isHeld && len(m.importers[index]) < limit {
			m.importers[index] = append(m.importers[index], m.loadFollower(assignment.ID))
		}
	}
}

func (m *model) follow(stepCount, changePercent int) {
	for range stepCount {
		index := m.random.IntN(len(m.importers))
		switch followers, choice := m.importers[index], m.random.IntN(100); {
		case choice < changePercent:
			m.changeSource()
		case choice == 99 && changePercent > 0:
			m.importers[index] = nil
		case choice > 92 || len(followers) == 0:
			m.adjustFollowers(index)
		default:
			followers[m.random.IntN(len(followers))].runRandomStep()
		}
	}
}

var errMoved, errKilled = errors.New("slots have moved"), errors.New("killed")

// finish returns the number of scans, and nil if it releases the slots. The source accepts a change or the
// command is killed before each step with a probability of faultPercent.
func (m *model) finish(repairs bool, faultPercent int) (scanCount int, err error) {
	clear(m.importers)
	for err = errMoved; errors.Is(err, errMoved); {
		m.plan.AssignSlots(m.listShards())
		var followers []*modelFollower
		for _, assignment := range m.plan.Assignments {
			followers = append(followers, m.loadFollower(assignment.ID))
		}
		for _, f := range followers {
			if f.comparison.GetPhase() != Scanned {
				scanCount++
			}
		}
		if err = m.runFinish(followers, repairs, faultPercent); errors.Is(err, errMoved) {
			for _, f := range followers {
				m.shrinkAssignment(f)
			}
		}
	}
	return scanCount, err
}

func (m *model) runFinish(followers []*modelFollower, repairs bool, faultPercent int) (err error) {
	machine, differences := Finish{Repairs: repairs}, map[*modelFollower][]Difference{}
	for step := StepCatchUp; err == nil && step != StepRelease; {
		if m.random.IntN(100) < faultPercent {
			m.changeSource()
		}
		var result Result
		for _, f := range followers {
			for !f.hasZeroLag() && step != StepPrepareRelease {
				f.replicate()
			}
			switch step {
			case StepObserveSource:
				if result.WriteCount += f.writeCount; !f.isCurrent() || !m.plan.ListUnassignedSlots().IsEmpty() {
					return errMoved
				}
			case StepCompare:
				for f.scan(); len(f.scanKeys) > 0; {
					f.scan()
				}
				for f.advanceRound(true); f.round != nil; {
					differences[f] = f.advanceRound(true)
				}
				if result.DifferenceCount += len(differences[f]); f.comparison.GetPhase() != Scanned {
					return errors.New("too many keys differ")
				}
				f.files.checkpoint = f.comparison.MakeCheckpoint(&f.state)
			case StepRepair:
				for _, difference := range differences[f] {
					f.comparison.RecordWrites(Scope{Key: difference.Key, IsWhole: true})
					key := int(difference.Key[0])
					f.files.checkpoint, m.destination[key] = f.comparison.MakeCheckpoint(&f.state), hash{}
					if m.random.IntN(100) < faultPercent {
						return errKilled
					} else if m.random.IntN(100) >= faultPercent {
						m.destination[key] = f.selectShard().data[key]
					}
				}
			}
		}
		step, err = machine.Advance(result)
	}
	return err
}

func (m *model) requireEqualSides() {
	for key := range keyCount {
		require.Equal(m.t, m.findOwner(key).data[key], m.destination[key], "key %d is released with another value than the source has", key)
	}
}

func TestModel(t *testing.T) {
	firstSeed := rand.Uint64N(1 << 32)
	for seed := firstSeed; seed < firstSeed+uint64(*scheduleCount); seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := newModel(t, seed)
			for range 8 {
				m.follow(m.random.IntN(300), 1+m.random.IntN(12))
				// The import continues as if the release had failed.
				if _, err := m.finish(!m.isExact && m.random.IntN(4) > 0, 10*m.random.IntN(2)); err == nil {
					m.requireEqualSides()
				}
			}
			m.maxPendingBytes = 1 << 20
			clear(m.importers)
			m.follow(3000, 0)
			before := maps.Clone(m.destination)
			scanCount, err := m.finish(!m.isExact, 0)
			require.NoError(t, err, "a paused source cannot be finished from %v", before)
			require.Zero(t, scanCount, "the pause includes a scan")
			m.requireEqualSides()
		})
	}
}
