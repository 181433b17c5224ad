package slot

import (
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"
)

// Range is an inclusive range of slots.
type Range struct {
	First ID `json:"first"`
	Last  ID `json:"last"`
}

// Len returns the number of slots in the range.
func (r Range) Len() int { return int(r.Last-r.First) + 1 }

// String returns "first-last", or only the slot if the range has one.
func (r Range) String() string {
	if r.First == r.Last {
		return strconv.Itoa(int(r.First))
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// Set is a set of slots. It is a comparable 2 KiB value whose zero value is empty, and its text
// form is a list of ranges such as "0-99,200".
type Set struct{ words [Count / 64]uint64 }

// NewSet returns the set of the given slots.
func NewSet(ids ...ID) (set Set) {
	for _, id := range ids {
		set.Add(id)
	}
	return set
}

// NewRangeSet returns the set of the slots from first to last inclusive.
func NewRangeSet(first, last ID) (set Set) {
	set.AddRange(Range{first, last})
	return set
}

// NewFullSet returns the set of all slots.
func NewFullSet() Set { return NewRangeSet(0, Count-1) }

// ParseID parses a decimal slot number.
func ParseID(text string) (ID, error) {
	number, err := strconv.ParseUint(strings.TrimSpace(text), 10, 16)
	if err != nil || number >= Count {
		return 0, fmt.Errorf("slot %q is not an integer from 0 to %d", text, Count-1)
	}
	return ID(number), nil
}

// ParseSet parses a list of ranges such as "0-99,200". It rejects reversed and overlapping ranges.
func ParseSet(text string) (set Set, err error) {
	if strings.TrimSpace(text) == "" {
		return set, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		parsed, err := parseRange(item)
		if err != nil {
			return Set{}, err
		}
		for id := parsed.First; id <= parsed.Last; id++ {
			if set.Contains(id) {
				return Set{}, fmt.Errorf("slot range %q overlaps an earlier range at slot %d", item, id)
			}
			set.Add(id)
		}
	}
	return set, nil
}

func parseRange(text string) (parsed Range, err error) {
	firstText, lastText, hasLast := strings.Cut(text, "-")
	if !hasLast {
		lastText = firstText
	}
	if parsed.First, err = ParseID(firstText); err == nil {
		parsed.Last, err = ParseID(lastText)
	}
	if err != nil {
		return parsed, fmt.Errorf("invalid slot range %q: %w", text, err)
	}
	if parsed.First > parsed.Last {
		return parsed, fmt.Errorf("invalid slot range %q: the first slot is greater than the last", text)
	}
	return parsed, nil
}

// Add inserts id.
func (s *Set) Add(id ID) { s.words[id/64] |= 1 << (id % 64) }

// Remove deletes id.
func (s *Set) Remove(id ID) { s.words[id/64] &^= 1 << (id % 64) }

// AddRange inserts every slot of r.
func (s *Set) AddRange(r Range) {
	for id := r.First; id <= r.Last; id++ {
		s.Add(id)
	}
}

// Contains reports whether id is in the set. An id of Count or more is in no set.
func (s *Set) Contains(id ID) bool { return id < Count && s.words[id/64]&(1<<(id%64)) != 0 }

// IsEmpty reports whether the set has no slot.
func (s Set) IsEmpty() bool { return s == Set{} }

// Len returns the number of slots.
func (s Set) Len() (count int) {
	for _, word := range &s.words {
		count += bits.OnesCount64(word)
	}
	return count
}

// Union returns the slots that are in s or in other.
func (s Set) Union(other Set) Set {
	for index := range s.words {
		s.words[index] |= other.words[index]
	}
	return s
}

// Intersect returns the slots that are in both s and other.
func (s Set) Intersect(other Set) Set {
	for index := range s.words {
		s.words[index] &= other.words[index]
	}
	return s
}

// Subtract returns the slots of s that are not in other.
func (s Set) Subtract(other Set) Set {
	for index := range s.words {
		s.words[index] &^= other.words[index]
	}
	return s
}

// Overlaps reports whether s and other share a slot.
func (s Set) Overlaps(other Set) bool { return !s.Intersect(other).IsEmpty() }

// ContainsAll reports whether every slot of other is in s.
func (s Set) ContainsAll(other Set) bool { return other.Subtract(s).IsEmpty() }

// FindNext returns the lowest slot of the set that is first or greater.
func (s *Set) FindNext(first ID) (id ID, isFound bool) {
	for id = first; id < Count; id = (id/64 + 1) * 64 {
		if word := s.words[id/64] >> (id % 64); word != 0 {
			return id + ID(bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

// All iterates over the slots in increasing order.
func (s Set) All() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for id, isFound := s.FindNext(0); isFound && yield(id); {
			id, isFound = s.FindNext(id + 1)
		}
	}
}

// ListRanges returns the maximal ranges of the set in increasing order.
func (s Set) ListRanges() (ranges []Range) {
	for id := range s.All() {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == id {
			ranges[last].Last = id
		} else {
			ranges = append(ranges, Range{id, id})
		}
	}
	return ranges
}

// String returns the text form.
func (s Set) String() string {
	var items []string
	for _, r := range s.ListRanges() {
		items = append(items, r.String())
	}
	return strings.Join(items, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSet(string(text))
	return err
}
