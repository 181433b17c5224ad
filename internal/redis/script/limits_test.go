package script

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestMemoryLimitCountsErrorMessages(t *testing.T) {
	for _, expression := range []string{"select(2, pcall(function() error(text) end))", "select(2, pcall(function() assert(false, text) end))", "redis.error_reply(text)"} {
		source := "local text, kept = ('x'):rep(1e6), {} for i = 1, 30 do kept[i] = " + expression + " end return #kept"
		require.Contains(t, runSource(source, generousLimits, resp.Protocol2), "-ERR Script exceeded the memory limit", expression)
	}
}

// checkCounter is a Scheduler whose clock advances by a second at each reading.
type checkCounter struct{ duration time.Duration }

func (*checkCounter) Yield()          {}
func (*checkCounter) IsAborted() bool { return false }
func (c *checkCounter) GetRunDuration() time.Duration {
	c.duration += time.Second
	return c.duration
}

func TestClockIsReadBetweenSlowInstructions(t *testing.T) {
	// The script has fewer than stepsPerCheck instructions, and reads 1.6 GB several times.
	program, err := Compile([]byte("local text = ('1'):rep(4e7) for i = 1, 40 do tonumber(text) end"))
	require.NoError(t, err)
	err = Run(Invocation{Program: program, Scheduler: &checkCounter{}, Limits: Limits{Timeout: 4 * time.Second, MemoryBytes: 1 << 30}}, &resp.Writer{})
	require.ErrorContains(t, err, "time limit")
}
