package deduplication

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// testShard is a table with the store to which its effects apply at once.
type testShard struct {
	t                        *testing.T
	limits                   Limits
	table                    *Table
	records                  map[string][]byte
	appliedIndex, generation uint64
}

func newTestShard(t *testing.T, limits Limits) *testShard {
	s := &testShard{t: t, limits: limits, records: map[string][]byte{}}
	s.changeLeader()
	return s
}

func (s *testShard) changeLeader() {
	table, err := LoadTable(s.limits, s.generation, func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(s.records)) {
			if !yield([]byte(key), s.records[key]) {
				return
			}
		}
	})
	require.NoError(s.t, err)
	s.table = table
}

func (s *testShard) applyEffects(encodedEffects effects.Effects) {
	require.NoError(s.t, encodedEffects.Validate())
	s.appliedIndex++
	for operation := range encodedEffects.IterateOperations() {
		switch operation.Kind {
		case effects.OperationPut:
			s.records[string(operation.Key)] = bytes.Clone(operation.Value)
		case effects.OperationDelete:
			delete(s.records, string(operation.Key))
		case effects.OperationDeleteRange:
			maps.DeleteFunc(s.records, func(key string, _ []byte) bool { return key >= string(operation.Key) && key < string(operation.Value) })
		}
	}
}

func (s *testShard) newID(router byte, sequence, lowestUnresolved uint64) AttemptID {
	return AttemptID{RouterID{router}, sequence, lowestUnresolved, s.table.ComputePosition(s.appliedIndex)}
}

func (s *testShard) recordResult(id AttemptID, index int, result string) error {
	effects, err := s.table.RecordResults(id, &Results{FirstIndex: index, Lengths: []int{len(result)}, Payload: []byte(result)}, s.appliedIndex)
	s.applyEffects(effects)
	return err
}

func (s *testShard) fenceAttempt(id AttemptID) (Results, error) {
	effects, keys, err := s.table.Fence(id, s.appliedIndex)
	require.NotEmpty(s.t, effects)
	s.applyEffects(effects)
	if err != nil {
		return Results{}, err
	}
	var values [][]byte
	for _, key := range keys {
		values = append(values, s.records[string(key)])
	}
	return MergeRows(id.Sequence, values)
}

// A fence returns exactly what the attempt has committed or reports an eviction, and nothing commits after it.
func TestRandomHistoriesMatchTheModel(t *testing.T) {
	type attempt struct {
		id                   AttemptID
		results              []string
		isFenced, isResolved bool
	}
	smallLimits := Limits{MaxRouterCount: 3, MaxCellCount: 24, MaxBytes: 6000, MaxRouterRowCount: 8, MaxRouterBytes: 3000}
	for _, limits := range []Limits{DefaultLimits, smallLimits} {
		exactCount, evictedCount := 0, 0
		for seed := range uint64(100) {
			random, s := rand.New(rand.NewPCG(seed, 0)), newTestShard(t, limits)
			var routers [4][]*attempt
			for step := range 600 {
				routerIndex := min(random.IntN(40)/13, 3)
				attempts := routers[routerIndex]
				if len(attempts) == 0 || random.IntN(5) == 0 {
					id := s.newID(byte(routerIndex), uint64(len(attempts)+1), 0)
					attempts = append(attempts, &attempt{id: id})
					routers[routerIndex] = attempts
					attempts[len(attempts)-1].id.LowestUnresolved = uint64(slices.IndexFunc(attempts, func(a *attempt) bool { return !a.isResolved }) + 1)
				}
				a := attempts[max(len(attempts)-1-random.IntN(6), 0)]
				switch choice := random.IntN(10); {
				case choice == 0:
					expected := s.table.GetStats()
					s.changeLeader()
					require.Equal(t, expected, s.table.GetStats(), "seed %d", seed)
				case choice <= 3:
					if oldest := slices.IndexFunc(attempts, func(a *attempt) bool { return !a.isResolved }); choice == 1 && oldest >= 0 {
						a = attempts[oldest]
					}
					results, err := s.fenceAttempt(a.id)
					if err == nil {
						require.Equal(t, strings.Join(a.results, ""), string(results.Payload), "seed %d", seed)
						require.Len(t, results.Lengths, len(a.results), "seed %d", seed)
						exactCount++
					} else if !a.isResolved {
						evictedCount++
					}
					a.isFenced, a.isResolved = true, a.isResolved || random.IntN(4) > 0
				default:
					result := fmt.Sprint(step, strings.Repeat("x", 2000*(random.IntN(30)/29)))
					if s.recordResult(a.id, len(a.results), result) == nil {
						require.False(t, a.isFenced, "seed %d", seed)
						a.results = append(a.results, result)
					} else if limits == DefaultLimits {
						require.True(t, a.isFenced, "seed %d", seed)
					}
				}
				require.LessOrEqual(t, len(s.records), limits.MaxCellCount+1)
			}
		}
		require.Greater(t, exactCount, 1000)
		require.Equal(t, limits == smallLimits, evictedCount > 0)
	}
}

func TestCellsOfABurstAreDeleted(t *testing.T) {
	const burstLength = 10 * maxFreeCellCount
	s := newTestShard(t, DefaultLimits)
	for sequence := uint64(1); sequence <= 2*burstLength; sequence++ {
		lowestUnresolved := uint64(1)
		if sequence > burstLength {
			lowestUnresolved = sequence
		}
		require.NoError(t, s.recordResult(s.newID(1, sequence, lowestUnresolved), 0, "+OK\r\n"))
	}
	require.Len(t, s.records, maxFreeCellCount+1)
}

func TestLongAttemptCommitsAfterItsRouterHasLostResults(t *testing.T) {
	limits := DefaultLimits
	limits.MaxRouterRowCount = 4
	s := newTestShard(t, limits)
	long := s.newID(1, 1, 1)
	for sequence := uint64(2); sequence <= 20; sequence++ {
		require.NoError(t, s.recordResult(s.newID(1, sequence, 1), 0, "+OK\r\n"))
	}
	require.NoError(t, s.recordResult(long, 0, ":1\r\n"))
	_, err := s.fenceAttempt(s.newID(1, 2, 1))
	require.ErrorIs(t, err, ErrEvicted)
	results, err := s.fenceAttempt(s.newID(1, 20, 1))
	require.NoError(t, err)
	require.Equal(t, "+OK\r\n", string(results.Payload))
}

func TestForcedRecoveryMakesEarlierAttemptsUnknown(t *testing.T) {
	s := newTestShard(t, DefaultLimits)
	s.appliedIndex = 100
	lost := s.newID(1, 1, 1)
	require.NoError(t, s.recordResult(lost, 0, "+OK\r\n"))
	s.records, s.appliedIndex, s.generation = map[string][]byte{}, 10, 7
	for sequence := uint64(2); sequence <= 3; sequence++ {
		s.changeLeader()
		_, err := s.fenceAttempt(lost)
		require.ErrorIs(t, err, ErrEvicted)
		require.NoError(t, s.recordResult(s.newID(1, sequence, 1), 0, "+OK\r\n"))
	}
}

func TestUnreportedPositionIsRefused(t *testing.T) {
	s := newTestShard(t, DefaultLimits)
	require.ErrorIs(t, s.recordResult(AttemptID{Sequence: 1, SincePosition: 1 << 60}, 0, "+OK\r\n"), ErrEvicted)
}

func FuzzDecodeRow(f *testing.F) {
	f.Add(appendRow(nil, 7, routerHeader{5, 1, 9, 0}, &Results{FirstIndex: 1, Lengths: []int{1, 2}, Payload: []byte("abc")}))
	f.Add(appendRow(nil, 7, routerHeader{}, nil))
	f.Fuzz(func(t *testing.T, value []byte) {
		sequence, header, results, err := decodeRow(value)
		if err != nil {
			return
		}
		_, _, decoded, err := decodeRow(appendRow(nil, sequence, header, results))
		require.NoError(t, err)
		require.Equal(t, results, decoded)
	})
}
