package keyspace

import (
	"bytes"
	"math/rand/v2"

	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// pickWindow is the number of consecutive fields among which a random pick
	// chooses. It averages out the uneven gaps between positions.
	pickWindow = 16
	// MaxPickedFields bounds the names that a distinct sample keeps in memory.
	MaxPickedFields = 1 << 16
)

// Sampler yields random fields of a member map. It holds nothing between calls.
type Sampler struct {
	version     uint64
	remaining   int64
	name, value []byte

	// A selection reads the whole member map once and keeps each field with the
	// probability remaining/unread, which is uniform and needs no memory.
	isSelection bool
	reader      MemberMapReader
	unread      int64
	random      *rand.Rand

	// Otherwise fields are picked one by one.
	packed      [][]byte // names and values
	pickedNames map[string]struct{}
}

// NewSampler yields count fields of a member map that is not empty. Distinct samples
// are limited to the size of the member map.
func (t *MemberMap) NewSampler(count int64, isDistinct bool) *Sampler {
	if isDistinct && count > 1 && (t.IsPacked() || count > t.Count/pickWindow || count > MaxPickedFields) {
		return t.NewSelection(min(count, t.Count), rand.Uint64())
	}
	sampler := &Sampler{version: t.Version, remaining: count}
	if isDistinct && count > 1 {
		sampler.pickedNames = make(map[string]struct{}, count)
	}
	if t.IsPacked() {
		sampler.packed = make([][]byte, 2*t.Count)
		for index, rest := 0, bytes.Clone(t.Payload); index < len(sampler.packed); index++ {
			sampler.packed[index], rest = splitPacked(rest)
		}
	}
	return sampler
}

// NewSelection yields count distinct fields in the order of NewReader. Equal
// seeds select equal fields.
func (t *MemberMap) NewSelection(count int64, seed uint64) *Sampler {
	return &Sampler{remaining: count, isSelection: true, reader: t.NewReader(), unread: t.Count, random: rand.New(rand.NewPCG(seed, 0))}
}

// Next advances to the next field and reports whether there is one.
func (s *Sampler) Next(reader storage.Reader) bool {
	if s.remaining == 0 {
		return false
	}
	switch {
	case s.isSelection:
		for isSelected := false; !isSelected && s.reader.Next(reader); s.unread-- {
			isSelected = s.random.Int64N(s.unread) < s.remaining
		}
		s.name, s.value = s.reader.Name(), s.reader.Value()
	case s.version == 0:
		index := 2 * rand.IntN(len(s.packed)/2)
		s.name, s.value = s.packed[index], s.packed[index+1]
	default:
		for s.pickField(reader); !s.recordPick(); {
			s.pickField(reader)
		}
	}
	s.remaining--
	return true
}

// Name returns the current field's name, which is valid until Next.
func (s *Sampler) Name() []byte { return s.name }

// Value returns the current field's value, which is valid until Next.
func (s *Sampler) Value() []byte { return s.value }

// ReleaseEntry invalidates the current field and frees its memory.
func (s *Sampler) ReleaseEntry() {
	s.name, s.value = nil, nil
	s.reader.ReleaseEntry()
}

// recordPick reports whether the current field is acceptable.
func (s *Sampler) recordPick() bool {
	if s.pickedNames == nil {
		return true
	}
	pickedCount := len(s.pickedNames)
	s.pickedNames[string(s.name)] = struct{}{}
	return len(s.pickedNames) > pickedCount
}

func (s *Sampler) pickField(reader storage.Reader) {
	iterator := reader.NewIterator(appendFieldPosition(nil, s.version, 0), append(AppendMemberPrefix(nil, s.version), fieldSuffix+1))
	defer iterator.Close()
	if iterator.SeekGE(appendFieldPosition(nil, s.version, rand.Uint64N(1<<fieldPositionBits))); !iterator.Valid() {
		iterator.First()
	}
	for range rand.IntN(pickWindow) {
		if iterator.Next(); !iterator.Valid() {
			iterator.First()
		}
	}
	value, _ := decodeFieldValue(iterator.Value())
	s.name, s.value = append(s.name[:0], GetFieldName(iterator.Key())...), append(s.value[:0], value...)
}
