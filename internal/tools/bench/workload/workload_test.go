package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestKeysHashToTheSlotOfTheirRecord(t *testing.T) {
	records := newPopulation(Config{KeyPrefix: "test:"}, "player", 200_000, slot.NewFullSet())
	records.addHotRecords(10, slot.NewSet(7))
	for record := range records.count {
		require.Equal(t, records.locate(record), slot.HashKey(records.appendKey(nil, record, ":profile")))
	}
	for id, suffix := range getSteeringSuffixes() {
		require.NotContains(t, suffix, byte(0), "slot %d", id)
	}
}

func TestZipfFrequenciesMatchTheExponent(t *testing.T) {
	const rankCount, drawCount = 20, 400_000
	for _, exponent := range []float64{0, 0.3, 1, 1.4} {
		sampler, random := newZipfSampler(rankCount, exponent), rand.New(rand.NewPCG(1, 2))
		var frequencies, weights [rankCount]float64
		for range drawCount {
			frequencies[sampler.drawRank(random)] += 1.0 / drawCount
		}
		totalWeight := 0.0
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -exponent)
			totalWeight += weights[rank]
		}
		for rank, weight := range weights {
			require.InEpsilon(t, weight/totalWeight, frequencies[rank], 0.06, "exponent %v, rank %d", exponent, rank)
		}
	}
}

func TestValuesDetectEveryChangedByte(t *testing.T) {
	write := startState{sequence: 9, floor: 7}
	value := appendValue(nil, 1, write, 29)
	parsed, err := parseValue(value, 1)
	require.NoError(t, err)
	require.Equal(t, write, parsed)
	_, err = parseValue(value, 2)
	require.Error(t, err)
	for index := range value {
		changed := slices.Clone(value)
		changed[index] ^= 0x80
		_, err = parseValue(changed, 1)
		require.Error(t, err, "byte %d", index)
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	var values []byte
	for record := range uint64(1000) {
		values = appendValue(values, mixBits(record), startState{sequence: 1}, 64)
	}
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = compressor.Write(values)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.Greater(t, compressed.Len(), len(values)*3/4)
}

// Each operation begins, takes effect and ends in separate steps, in random order. That history is linearizable.
func TestRegisterAcceptsEveryLinearizableHistory(t *testing.T) {
	type pending struct {
		Operation
		isWrite, hasEffect bool
		observed           startState
	}
	for seed := range uint64(200) {
		random, versions := rand.New(rand.NewPCG(seed, 0)), newRegisterTable(1)
		var current startState
		var inFlight []*pending
		var unknown []startState
		for range 2000 {
			index := random.IntN(8)
			if index >= len(inFlight) {
				p := &pending{isWrite: random.IntN(2) == 0}
				if inFlight = append(inFlight, p); p.isWrite {
					versions.beginWrite(&p.Operation)
				} else {
					versions.beginRead(&p.Operation)
				}
				continue
			}
			switch p := inFlight[index]; {
			case len(unknown) > 0 && random.IntN(50) == 0:
				current, unknown = unknown[0], unknown[1:]
				continue
			case p.isWrite && !p.hasEffect && random.IntN(30) == 0:
				versions.abandonWrite(&p.Operation, true)
				unknown = append(unknown, p.startState)
			case !p.hasEffect:
				if p.hasEffect, p.observed = true, current; p.isWrite {
					current = p.startState
				}
				continue
			case p.isWrite:
				versions.acknowledgeWrite(&p.Operation)
			default:
				require.NoError(t, versions.checkRead(&p.Operation, p.observed), "seed %d", seed)
			}
			inFlight = slices.Delete(inFlight, index, index+1)
		}
		state := versions.states[0]
		require.Greater(t, state.floor+60, state.lastVersion, "the floor of a key that is never idle must keep rising")
	}
}

func TestRegisterRejectsAnOlderReadAfterANewerOne(t *testing.T) {
	versions := newRegisterTable(1)
	var write, first, second Operation
	versions.beginWrite(&write)
	versions.beginRead(&first)
	require.NoError(t, versions.checkRead(&first, write.startState))
	versions.beginRead(&second)
	require.ErrorContains(t, versions.checkRead(&second, startState{}), "stale read")
}

func TestInvalidConfigurationsAreRejected(t *testing.T) {
	for expectedMessage, config := range map[string]Config{
		"unknown workload": {Name: "other"},
		"record count":     {Name: "set", RecordCount: -1},
		"value size":       {Name: "set", ValueBytes: 3},
		"Zipf":             {Name: "set", ZipfExponent: math.NaN()},
		"brace":            {Name: "set", KeyPrefix: "}"},
		"no operation":     {Name: "set", Mix: map[string]int{"purchase": 1}},
		"weight 0":         {Name: "set", Mix: map[string]int{"set": 0}},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expectedMessage)
	}
}
