package cli

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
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
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("expected a size such as 512MiB or 1GB, got %q", text)
	}
	*s = byteSize(byteCount)
	return nil
}
