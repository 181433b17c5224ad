package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxShownRanges keeps a fragmented slot map to one table cell; --json has all ranges.
const maxShownRanges = 3

func formatSlots(slots slot.Set) string {
	switch ranges := slots.ListRanges(); {
	case len(ranges) == 0:
		return "-"
	case len(ranges) <= maxShownRanges:
		return slots.String()
	default:
		return fmt.Sprintf("%s,%s,... (%d ranges)", ranges[0], ranges[1], len(ranges))
	}
}

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(max(0, byteCount))) }
