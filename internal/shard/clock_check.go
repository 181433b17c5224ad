package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// clockListener implements hlc.Listener without adding its methods to Shard.
type clockListener struct{ *Shard }

// attachClock accepts nil, which selects the wall clock.
func (s *Shard) attachClock(source *hlc.PhysicalClock) {
	if s.clock.Source = source; source != nil {
		source.SetListener(clockListener{s})
	}
}

// PrepareTimeAdvance restarts the TTLs of ONCE tokens and corrects the unconfirmed expiries. Both may have been stored since the clock fell behind.
func (l clockListener) PrepareTimeAdvance(next hlc.Timestamp) {
	if leader := l.leader.Load(); leader != nil {
		leader.tokenCommits.recordTakeover(l.GetOwnedSlots(), convertToExpiryMillis(next.ToTime()))
		leader.beginExpiryCorrection()
	}
}

// ObserveVerdict wakes the requests that readCommandTime has held.
func (l clockListener) ObserveVerdict(hlc.Verdict) {
	if leader := l.leader.Load(); leader != nil {
		leader.confirmExpiries(0)
	}
	l.stateChanged.broadcast()
}

// convertToExpiryMillis is the only source of the times that decide expiry, so the simulation can shift them all.
func convertToExpiryMillis(agreed time.Time) int64 { return agreed.UnixMilli() }

// readCommandTime sets the time of c. It returns false if the request must be held until the clock has been checked and the expiries corrected.
func (x *execution) readCommandTime(c *command.Context) (isUsable bool) {
	x.clockReadAt = time.Now()
	now, verdict := x.leader.shard.clock.CheckTime(x.clockReadAt)
	c.NowMillis, c.IsTimeDisputed = convertToExpiryMillis(now), verdict == hlc.Disputed
	return verdict != hlc.Checking && x.leader.unconfirmedExpiries.correctionCount.Load() == 0 || x.request.correctsExpiry
}
