package cli

import (
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
)

// byteSize is a flag value such as 512MiB or 1GB: flags.Var((*byteSize)(&memoryBytes), ...).
type byteSize int64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	byteCount, err := fsutil.ParseSize(text)
	*s = byteSize(byteCount)
	return err
}

// slotSetValue is a flag value such as 0-99,200. A repeated flag adds its slots, so the default must be empty.
type slotSetValue slot.Set

func (s *slotSetValue) Type() string { return "slots" }

func (s *slotSetValue) String() string { return (*slot.Set)(s).String() }

func (s *slotSetValue) Set(text string) error {
	set, err := slot.ParseSet(text)
	if err == nil && set.IsEmpty() {
		err = errors.New("expected at least one slot")
	}
	*s = slotSetValue(set.Union(slot.Set(*s)))
	return err
}
