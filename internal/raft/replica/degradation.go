package replica

import (
	"time"

	"github.com/slotkv/slotkv/internal/raft/degradation"
)

// IsDegraded reports whether this replica is clearly slower than its peers. It takes no lock.
func (r *Replica) IsDegraded() bool {
	view := r.view.Load()
	return view.Fault != degradation.NoFault || view.IsSlowerThanLeader
}

// newUsageMeter returns core.Config.MeasureUsage.
func (r *Replica) newUsageMeter() func() degradation.Usage {
	if r.config.MeasureUsage == nil {
		return nil
	}
	return func() degradation.Usage {
		usage := r.config.MeasureUsage()
		usage.NetworkBytes += r.networkBytes.Load()
		return usage
	}
}

// TakeSegmentCounts subtracts modulo 2^32, as the kernel counts.
func (c *connection) TakeSegmentCounts() degradation.SegmentCounts {
	current, err := c.stream.ReadCounters()
	if err != nil {
		return degradation.SegmentCounts{} // The reader reports the loss of the connection.
	}
	previous := c.counters
	c.counters = current
	c.replica.networkBytes.Add(int64(current.TransferredBytes - previous.TransferredBytes))
	return degradation.SegmentCounts{Sent: int32(current.SentSegments - previous.SentSegments), Lost: int32(current.LostSegments - previous.LostSegments)}
}

func (c *connection) TakeReceivedBytes() int { return int(c.receivedBytes.Swap(0)) }

func (c *connection) CountUnreadBytes() int { return c.stream.CountUnreadBytes() }

func (c *connection) MeasureReferenceDelay() time.Duration { return c.stream.MeasureReferenceDelay() }
