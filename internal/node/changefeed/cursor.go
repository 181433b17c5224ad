package changefeed

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// PresentCursor starts a feed at the time of its first reply.
const PresentCursor = "$"

const clusterPrefixLength = 8

// Cursor is the ID of a transaction, or a time.
type Cursor struct {
	Position
	// ClusterPrefix starts the ID of the cluster whose history Position refers to. It is empty for a time.
	ClusterPrefix string
}

// String has a fixed width, so that the IDs of a cluster also compare as text.
func (c Cursor) String() string {
	return fmt.Sprintf("%016d-%05d-%06d-%s", c.Timestamp, c.Slot, c.Ordinal, c.ClusterPrefix)
}

// Position orders the delivery of transactions. The zero value is the present.
type Position struct {
	Timestamp hlc.Timestamp
	// Slot is slot.Count for the position after all transactions of Timestamp.
	Slot slot.ID
	// Ordinal counts the transactions with events of one Timestamp and Slot.
	Ordinal uint32
}

func makeEndPosition(timestamp hlc.Timestamp) Position { return Position{timestamp, slot.Count, 0} }

// Compare returns the order of delivery.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timestamp, other.Timestamp), cmp.Compare(p.Slot, other.Slot), cmp.Compare(p.Ordinal, other.Ordinal))
}

// getCompleteTimestamp returns the last timestamp whose transactions all precede p.
func (p Position) getCompleteTimestamp() hlc.Timestamp {
	if p.Slot == slot.Count || p.Timestamp == 0 {
		return p.Timestamp
	}
	return p.Timestamp - 1
}

// ParseCursor takes an ID, an RFC 3339 time or PresentCursor.
func ParseCursor(text string) (Cursor, error) {
	if text == PresentCursor {
		return Cursor{}, nil
	} else if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return Cursor{Position: makeEndPosition(max(hlc.ConvertTime(parsed), 3) - 1)}, nil
	}
	var numbers [3]uint64
	rest := text
	for i := range numbers {
		var part string
		part, rest, _ = strings.Cut(rest, "-")
		numbers[i], _ = strconv.ParseUint(part, 10, 63) // The comparison below finds any error.
	}
	cursor := Cursor{Position{hlc.Timestamp(numbers[0]), slot.ID(numbers[1]), uint32(numbers[2])}, rest}
	if cursor.String() != text || cursor.Timestamp < 2 || cursor.Slot > slot.Count || len(cursor.ClusterPrefix) != clusterPrefixLength {
		return Cursor{}, command.Errorf("ERR cursor %.64q is neither an ID of the change feed, an RFC 3339 time nor %s", text, PresentCursor)
	}
	return cursor, nil
}
