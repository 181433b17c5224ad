package lsm

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/storage/space"
)

// spacePolicy holds the state of package space, and its last decision. No I/O happens under mutex.
type spacePolicy struct {
	Mutex   sync.Mutex
	State   space.State
	Actions space.Actions
}

func (p *spacePolicy) GetState() space.State {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	return p.State
}

func (p *spacePolicy) GetActions() space.Actions {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	return p.Actions
}

func (p *spacePolicy) PauseMerges(end time.Time) {
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	p.State.MergePauseEnd, p.Actions.GarbagePressure = end, 0
}

func (d *Disk) MeasureConditions() space.Conditions {
	conditions := space.Conditions{Usage: d.MeasureUsage(), Now: time.Now()}
	for _, value := range d.PinTimes.Range {
		if start := value.(time.Time); !conditions.HasReaderOpenedBefore(start) {
			conditions.OldestReaderStart = start
		}
	}
	return conditions
}

// ComputeGarbageDelay returns the delay of one step of a checkpoint, so that writes slow down before their garbage fills the disk.
func (d *Disk) ComputeGarbageDelay() time.Duration {
	const maxExcess = 100 - space.SlowdownPressure
	excess := time.Duration(min(max(d.Policy.GetActions().GarbagePressure-space.SlowdownPressure, 0), maxExcess))
	return MaxPacingDelay * excess * excess / (maxExcess * maxExcess)
}
