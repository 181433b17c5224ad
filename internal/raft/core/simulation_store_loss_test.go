package core

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// loseStore keeps the log, so it may hit a majority.
func (f *faultInjector) loseStore(v *server, duration time.Duration) {
	if v.process == nil || v.process.node.metadata.Membership.Version < clusterversion.Release030 || !f.hasOtherStore(v) {
		return
	}
	f.hasLostStore = true
	v.discardStore(f.drawChance(50))
	f.schedule(nil, duration/4, v.start)
	if f.drawChance(30) {
		f.schedule(nil, duration/4+f.drawDuration(200*time.Millisecond), func() {
			if v.process != nil {
				v.process.salvageStore()
			}
		})
	}
}

// hasOtherStore reports whether a voter other than v has a state machine that every log continues.
func (f *faultInjector) hasOtherStore(v *server) bool {
	return slices.ContainsFunc(f.listOthers(v), func(other *server) bool {
		p := other.process
		return p != nil && p.node.isProven() && !p.node.IsLogOnly() && !slices.Contains(f.damaged, other) && p.node.getRole() != RoleLearner &&
			!slices.ContainsFunc(f.servers, func(third *server) bool { return third.disk.base.Index > p.machine.index })
	})
}

func (v *server) discardStore(needsSnapshot bool) {
	v.kill(0)
	v.damagedStoreIndex = max(v.damagedStoreIndex, v.disk.checkpointIndex)
	v.disk.checkpointIndex, v.needsSnapshot = 0, needsSnapshot
}

// salvageStore may be refused. It races with elections and with the leader's snapshot.
func (p *process) salvageStore() {
	p.queueJob(func() {
		index := p.damagedStoreIndex
		metadata, err := p.node.BeginSalvage(index)
		p.restoreMachine(index, metadata, err, func(isInstalled bool) {
			if isInstalled {
				p.simulation.counts["salvages"]++
			}
		})
	})
}

// TestSimulationWithStoreLoss takes the flags of TestSimulation.
func TestSimulationWithStoreLoss(t *testing.T) {
	var leaderCount, repairCount, salvageCount atomic.Int64
	t.Cleanup(func() {
		if !t.Failed() && *scheduleCount >= defaultScheduleCount {
			t.Logf("%d log-only leaders, %d repairs, %d salvages", leaderCount.Load(), repairCount.Load(), salvageCount.Load())
			require.Positive(t, min(leaderCount.Load(), repairCount.Load(), salvageCount.Load()))
		}
	})
	storeLoss := fault{"store loss", (*faultInjector).loseStore}
	for i := range uint64(*scheduleCount+1) / 2 {
		t.Run(fmt.Sprint("seed=", *firstSeed+i), func(t *testing.T) {
			if !*isSerial {
				t.Parallel()
			}
			s := runSchedule(t, *firstSeed+i, slices.Repeat([]fault{storeLoss}, 4)...)
			leaderCount.Add(int64(s.counts["log-only leaders"]))
			salvageCount.Add(int64(s.counts["salvages"]))
			repairCount.Add(int64(s.counts["snapshots for log-only replicas"]))
		})
	}
}
