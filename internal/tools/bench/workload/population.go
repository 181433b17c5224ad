package workload

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const steeringBytes = 3

// getSteeringSuffixes holds, for each slot, three characters that hash to it.
var getSteeringSuffixes = sync.OnceValue(func() *[slot.Count][steeringBytes]byte {
	const alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	const size = len(alphabet)
	var suffixes [slot.Count][steeringBytes]byte
	for number := range size * size * size {
		suffix := [steeringBytes]byte{alphabet[number%size], alphabet[number/size%size], alphabet[number/size/size]}
		suffixes[slot.HashKey(suffix[:])] = suffix
	}
	return &suffixes
})

// population is a numbered set of records, each with its own hash tag. Records
// from regularCount on lie in hotSlots, and get traffic only during a hot event.
type population struct {
	prefix              string
	salt                uint64
	count, regularCount uint32
	slots, hotSlots     []slot.ID
	popularity          zipfSampler
	// firstPosition, slotStride and slotSalt are the parameters of locate.
	firstPosition, slotStride, slotSalt uint64
	// rankOffset lets the seed choose the popular records.
	rankOffset uint32
	// hotShare holds the bits of a float64.
	hotShare atomic.Uint64
}

func newPopulation(config Config, name string, count int, slots slot.Set) *population {
	prefix := config.KeyPrefix + name + ":"
	return &population{
		prefix: prefix, salt: xxh3.HashStringSeed(prefix, config.DataSeed),
		count: uint32(count), regularCount: uint32(count), slots: slices.Collect(slots.All()),
		popularity:    newZipfSampler(uint32(count), config.ZipfExponent),
		rankOffset:    uint32(mixBits(config.Seed) % uint64(count)),
		firstPosition: uint64(config.FirstPosition), slotStride: chooseStride(slots.Len()), slotSalt: xxh3.HashString(name),
	}
}

// chooseStride returns a step that visits each of slotCount indexes once, and spreads any few consecutive steps evenly.
func chooseStride(slotCount int) uint64 {
	stride := big.NewInt(int64(float64(slotCount)/math.Phi) + 1)
	for one := big.NewInt(1); slotCount > 0 && new(big.Int).GCD(nil, nil, stride, big.NewInt(int64(slotCount))).Cmp(one) != 0; {
		stride.Add(stride, one)
	}
	return stride.Uint64()
}

func (p *population) addHotRecords(count int, slots slot.Set) {
	p.count += uint32(count)
	p.hotSlots = slices.Collect(slots.All())
}

func (p *population) pickRecord(random *rand.Rand) uint32 {
	if share := p.hotShare.Load(); share != 0 && random.Float64() < math.Float64frombits(share) {
		return p.regularCount + random.Uint32N(p.count-p.regularCount)
	}
	return uint32((uint64(p.popularity.drawRank(random)) + uint64(p.rankOffset)) % uint64(p.regularCount))
}

// locate deals the records of all clients onto the slots in rounds, each of which gives every slot one record and starts at another slot.
// It does not depend on the seed, so that a later run overwrites the keys of an earlier one.
func (p *population) locate(record uint32) slot.ID {
	if record >= p.regularCount {
		return p.hotSlots[int(record-p.regularCount)%len(p.hotSlots)]
	}
	position, slotCount := p.firstPosition+uint64(record), uint64(len(p.slots))
	return p.slots[(mixBits(p.slotSalt+position/slotCount)>>32+position*p.slotStride)%slotCount]
}

// identify returns the seed of the record's values.
func (p *population) identify(record uint32) uint64 { return mixBits(p.salt + uint64(record)) }

// appendKey appends "{prefix:record:xyz}suffix". CRC16 is linear, so the three
// characters xyz can steer the tag to any slot.
func (p *population) appendKey(dst []byte, record uint32, suffix string) []byte {
	dst = append(dst, '{')
	tagStart := len(dst)
	dst = strconv.AppendUint(append(dst, p.prefix...), uint64(record), 10)
	dst = append(dst, ':', 0, 0, 0)
	steering := getSteeringSuffixes()[slot.HashKey(dst[tagStart:])^p.locate(record)]
	copy(dst[len(dst)-steeringBytes:], steering[:])
	return append(append(dst, '}'), suffix...)
}
