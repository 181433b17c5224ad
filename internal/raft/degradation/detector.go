package degradation

import "slices"

const (
	// A level is an outlier if it exceeds outlierFactor times that of every peer by its margin.
	outlierFactor = 4
	// minPeerCount links are needed to tell which end of one is faulty. A level is compared with as many peers, or with all that run.
	minPeerCount = 2
	// A replica is degraded once its windows with an outlier outnumber the others by degradedScore, and until
	// recoveryWindowCount windows have had none.
	degradedScore       = 4
	recoveryWindowCount = 10

	// An overloaded resource delivers all that it can, and a faulty one less than before. So the replica's own load explains
	// an outlier from mildUsagePercent of its baseline on. Only a rise to severeUsagePercent explains severeFactor margins.
	mildUsagePercent   = 75
	severeUsagePercent = 125
	severeFactor       = 10
	// baselineWindowCount is the inverse weight of a window in a baseline.
	baselineWindowCount = 8
	// A fault that shows within inheritedWindowCount windows on the successor of a degraded leader is due to the load.
	inheritedWindowCount = 5
)

var margins = Levels{SlowDisk: 10_000, PacketLoss: 5_000, SlowLink: 10_000}

// window is what a replica has measured during about one second.
type window struct {
	levels Levels
	peers  []Ping
	// usage is per second.
	usage    Usage
	isLeader bool
	// hasLongRunQueue means that the replica's own goroutines have queued, which delays every measurement.
	hasLongRunQueue bool
	// hasRisenLoad means that the leader's link has queued while its log flowed faster than before.
	hasRisenLoad bool
}

// baseline is the moving average of the usage in the windows without an outlier.
type baseline struct {
	usage       Usage
	windowCount int64
}

func (b *baseline) addUsage(usage Usage) {
	b.windowCount = min(b.windowCount+1, baselineWindowCount)
	b.usage = b.usage.combineWith(usage, func(mean, amount int64) int64 { return mean + (amount-mean)/b.windowCount })
}

// detector turns windows into a Fault.
type detector struct {
	fault Fault
	// score rises to degradedScore without a fault, and falls from recoveryWindowCount with one.
	score                            int
	leaderBaseline, followerBaseline baseline
	// While exemptWindowCount is positive, a fault has followed the leadership from another member.
	exemptWindowCount int
}

// computeThreshold returns the least level of an outlier, and the number of peers that it is based on.
func (w *window) computeThreshold(fault Fault) (threshold int64, peerCount int) {
	var reference int64
	if fault == SlowDisk || fault == SlowLink {
		reference = w.levels[SlowCPU]
	}
	for _, peer := range w.peers {
		if peer.Levels[fault] != unknown {
			reference, peerCount = max(reference, peer.Levels[fault]), peerCount+1
		}
	}
	return outlierFactor*reference + margins[fault], peerCount
}

func (w *window) isOutlier(fault Fault) bool {
	threshold, peerCount := w.computeThreshold(fault)
	return w.levels[fault] >= threshold && peerCount >= max(min(len(w.peers), minPeerCount), 1)
}

// isHealthy takes half of the threshold, so that a level near it does not alternate between the verdicts.
func (w *window) isHealthy(fault Fault) bool {
	threshold, _ := w.computeThreshold(fault)
	return w.levels[fault] != unknown && w.levels[fault] < threshold/2
}

func (d *detector) getBaseline(w *window) *baseline {
	if w.isLeader {
		return &d.leaderBaseline
	}
	return &d.followerBaseline
}

func (d *detector) isDueToLoad(w *window, fault Fault) bool {
	percent := int64(mildUsagePercent)
	isBusy := func(resource Fault) bool {
		return w.usage.getAmount(resource) >= max(busyUsage.getAmount(resource), d.getBaseline(w).usage.getAmount(resource)*percent/100)
	}
	if w.hasLongRunQueue && isBusy(SlowCPU) || w.hasRisenLoad && fault != SlowDisk {
		return true
	}
	if w.levels[fault] >= severeFactor*margins[fault] {
		percent = severeUsagePercent
	}
	// The peers of a follower have its writes too, so it must be busier than one of them.
	return isBusy(fault) && (w.isLeader || slices.ContainsFunc(w.peers, func(peer Ping) bool {
		return w.usage.getAmount(fault) >= peer.Usage.getAmount(fault)*severeUsagePercent/100
	}))
}

// findFault returns the first outlier, unless the load explains it.
func (d *detector) findFault(w *window) (found Fault, hasOutlier bool) {
	for fault := SlowDisk; fault < faultCount; fault++ {
		switch {
		case !w.isOutlier(fault):
		case w.isLeader && d.exemptWindowCount > 0:
			d.exemptWindowCount = recoveryWindowCount
			return NoFault, true
		case d.isDueToLoad(w, fault):
			return NoFault, true
		default:
			return fault, true
		}
	}
	return NoFault, false
}

func (d *detector) addWindow(w *window) {
	found, hasOutlier := d.findFault(w)
	if d.exemptWindowCount = max(d.exemptWindowCount-1, 0); !hasOutlier {
		d.getBaseline(w).addUsage(w.usage)
	}
	switch {
	case found != NoFault && d.fault != NoFault:
		if d.score = recoveryWindowCount; w.isHealthy(d.fault) {
			d.fault = found
		}
	case found != NoFault:
		if d.score++; d.score == degradedScore {
			d.fault, d.score = found, recoveryWindowCount
		}
	case d.fault == NoFault:
		d.score = max(d.score-1, 0)
	case w.isHealthy(d.fault):
		if d.score--; d.score == 0 {
			d.fault = NoFault
		}
	}
}
