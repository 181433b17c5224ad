package fsutil

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize returns the bytes of a size that an operator has written, such as 512MiB or 1.5 GB.
func ParseSize(text string) (int64, error) {
	// humanize drops commas, although they are decimal separators in much of the world.
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("the comma in size %q is ambiguous; write a size such as 1.5GiB or 1500MiB", text)
	}
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || byteCount > math.MaxInt64 {
		return 0, fmt.Errorf("expected a size such as 512MiB or 1GB, got %q", text)
	}
	return int64(byteCount), nil
}
