package simulation

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const brokenCut = "is not one cut"

var hasSequenceWriter bool

func isSequenceKey(key string) bool { return strings.HasSuffix(key, "sequence") }

// formatSequenceKey returns a key that starts on the first shard for index 0, and on the last for index 1.
func formatSequenceKey(index int) string {
	return findTag("cut", []slot.ID{movingSlots[0], slot.Count - 2}[index]) + "sequence"
}

// writeSequence raises two keys in turn, each after the acknowledgement of the other.
func (s *schedule) writeSequence() {
	if hasSequenceWriter {
		return
	}
	hasSequenceWriter = true
	c := newClient(s.cluster, 0)
	for number := 1; !s.workload.isStopping; {
		key := formatSequenceKey(number % 2)
		if c.exchangeOnSlot(slot.HashKey([]byte(key)), []string{"ZADD", key, "GT", fmt.Sprint(number), "last"}).Kind == resp.KindInteger {
			number++
		} else {
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(simulator.ChooseDuration(10*time.Microsecond, 100*time.Millisecond))
	}
}

// checkSequence requires the restored keys to hold a prefix of the writes.
func (s *schedule) checkSequence() {
	var numbers [2]int
	for index := range numbers {
		numbers[index], _ = strconv.Atoi(string(s.executeCommand("ZSCORE", formatSequenceKey(index), "last").Bytes)) // A missing key is 0.
	}
	if difference := numbers[0] - numbers[1]; difference < -1 || difference > 1 {
		s.fail("the restored state %s: it has the writes %v of one sequence", brokenCut, numbers)
	}
}
