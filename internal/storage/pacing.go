package storage

import (
	"time"
)

// Three rates are coupled so that none changes abruptly. A checkpoint runs no
// faster than apply requires, which spreads its CPU and disk use. It slows
// down when compaction is behind, and both yield to the queue of the disk until they are behind. Apply slows down when the checkpoint is behind.
const (
	// pacingStepBytes is the work of a checkpoint between two pacing decisions.
	pacingStepBytes = 128 << 10
	// minCheckpointBytesPerSecond is the rate of a checkpoint without any writes.
	minCheckpointBytesPerSecond = 32 << 20
	// level0CompactionSublevels is the depth of level 0 from which compaction is behind. Pebble starts
	// it at half of that. A sublevel costs a lookup one filter probe; see journal/storage-cpu.md.
	level0CompactionSublevels = 16
	// Above level0UrgentSublevels, nothing may cancel a compaction.
	level0UrgentSublevels = level0CompactionSublevels + 1
	// level0SlowdownSublevels is the read amplification of level 0 above which
	// checkpoints wait for compaction.
	level0SlowdownSublevels = level0CompactionSublevels + 4
	// throttledApplyBytesPerSecond is the rate of apply at the start of backpressure.
	throttledApplyBytesPerSecond = 256 << 20
	minPacingDelay               = time.Millisecond
	maxPacingDelay               = 20 * time.Millisecond
)

// waitForTurn precedes one step of a checkpoint or a compaction. One that isBehind only delays the disk's other bulk work.
func (d *disk) waitForTurn(byteCount int64, isBehind bool) {
	maxDelay := maxPacingDelay
	if isBehind {
		maxDelay = 0
	}
	d.options.WaitForDisk(d.closing, int(byteCount), maxDelay)
}

// checkpointPacer spreads one checkpoint over time.
type checkpointPacer struct {
	store                       *Store
	generation                  *generation
	start                       time.Time
	writtenBytes, reportedBytes int64
}

func newCheckpointPacer(s *Store, g *generation) *checkpointPacer {
	return &checkpointPacer{store: s, generation: g, start: time.Now()}
}

func (p *checkpointPacer) addProgress(bytes int64) {
	if p.writtenBytes += bytes; p.writtenBytes-p.reportedBytes < pacingStepBytes {
		return
	}
	p.store.disk.waitForTurn(pacingStepBytes, !p.mayWait(0))
	p.report(min(p.writtenBytes, p.generation.getSize()))
	p.store.disk.yieldProcessor()
	if excess := p.store.disk.level0Sublevels.Load() - level0SlowdownSublevels; excess > 0 && !p.store.IsDiskFull() {
		time.Sleep(min(time.Duration(excess*excess)*minPacingDelay/4, maxPacingDelay))
	}
	if delay := p.store.disk.computeGarbageDelay(); delay > 0 && !p.store.IsDiskFull() && !p.generation.isAwaited.Load() {
		time.Sleep(delay)
	}
	for p.mayWait(int64(time.Since(p.start).Seconds() * minCheckpointBytesPerSecond)) {
		time.Sleep(minPacingDelay)
	}
}

// mayWait reports whether the checkpoint is leadBytes ahead of the schedule on which it ends
// when the active generation is half full.
func (p *checkpointPacer) mayWait(leadBytes int64) bool {
	dueBytes := 2*p.store.activeBytes.Load() + leadBytes
	return p.writtenBytes > dueBytes && !p.generation.isAwaited.Load() && p.store.measureBackpressure() <= 0
}

func (p *checkpointPacer) report(writtenBytes int64) {
	p.store.unwrittenBytes.Add(p.reportedBytes - writtenBytes)
	p.reportedBytes = writtenBytes
}

func (p *checkpointPacer) finish() { p.report(p.generation.getSize()) }

// measureBackpressure returns at most 0 if apply may run freely, and at least
// 1 if it must stop. The active generation may grow as the checkpoint
// advances, up to 1.25 times its nominal size.
func (s *Store) measureBackpressure() float64 {
	if s.frozenCount.Load() == 0 || s.abandoned.Err() != nil {
		return 0
	}
	generationBytes := s.generationBytes.Load()
	excessBytes := s.activeBytes.Load() + s.unwrittenBytes.Load()*6/10 - generationBytes
	return 4 * float64(excessBytes) / float64(generationBytes)
}

// throttleApply delays the apply goroutine after an entry that added
// grownBytes to the active generation.
func (s *Store) throttleApply(grownBytes int64) {
	pressure := s.measureBackpressure()
	if pressure <= 0 {
		return
	}
	headroom := max(1-pressure, 0.01)
	s.owedDelay += time.Duration(float64(grownBytes) / (throttledApplyBytesPerSecond * headroom * headroom) * float64(time.Second))
	if s.owedDelay < minPacingDelay && pressure < 1 {
		return
	}
	start := time.Now()
	for pressure >= 1 || pressure > 0 && time.Since(start) < min(s.owedDelay, maxPacingDelay) {
		time.Sleep(minPacingDelay)
		pressure = s.measureBackpressure()
	}
	s.owedDelay = 0
	s.throttledNanoseconds.Add(int64(time.Since(start)))
}

// IsApplyThrottled reports whether FinishEntry may wait for the disk.
func (s *Store) IsApplyThrottled() bool { return s.measureBackpressure() > 0 }
