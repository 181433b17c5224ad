package shard

import (
	"hash/maphash"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// maxScriptWait leaves a script 100 ms of the 500 in which it must be answered.
	maxScriptWait = 400 * time.Millisecond
	// longScriptsPerProcessor of one scriptClass may share the cpuScheduler. More would only delay each other.
	longScriptsPerProcessor = 2
	maxIdleClassCount       = 1024
)

// scriptPermit is a request's part in scriptRuns.permitCount.
type scriptPermit uint8

const (
	noPermit scriptPermit = iota
	// grantedPermit belongs to a script that has waited at the gate, and longPermit to one that has used a slice of the cpuScheduler.
	grantedPermit
	longPermit
)

// scriptGate bounds the wait of scripts whose slot is overloaded by long ones. The scheduler of requests cannot, because such
// a script leaves its worker to the next request. Other scripts and commands pass. See journal/script-overload.md.
type scriptGate struct {
	// permitCount is the sum for all slots.
	permitCount atomic.Int32

	mutex sync.Mutex
	// classes has those that have had a long run.
	classes map[scriptClass]*scriptRuns
}

// scriptClass is one script on one slot. The transactions and the ONCE commands of a slot share a class.
type scriptClass struct {
	slot       slot.ID
	scriptHash uint64
}

var scriptHashSeed = maphash.MakeSeed()

func classifyScript(r *Request) scriptClass {
	return scriptClass{r.Slot, maphash.Bytes(scriptHashSeed, r.Script)}
}

type scriptRuns struct {
	permitCount int
	waiters     []chan scriptPermit
	// These are the ends of the last two long scripts.
	lastEnd, previousEnd time.Time
}

func getMaxPermitCount() int { return longScriptsPerProcessor * runtime.GOMAXPROCS(0) }

// enter precedes the locks of r.
func (g *scriptGate) enter(r *Request) {
	if r.lockWaitAtStart = r.Waits.Lock; !r.IsScript {
		return
	}
	if r.scriptClass = classifyScript(r); g.permitCount.Load() == 0 {
		return
	}
	g.mutex.Lock()
	scripts := g.classes[r.scriptClass]
	if scripts == nil || scripts.permitCount < getMaxPermitCount() {
		g.mutex.Unlock()
		return
	}
	granted, start := make(chan scriptPermit, 1), time.Now()
	scripts.waiters = append(scripts.waiters, granted)
	g.mutex.Unlock()
	r.announceWait()
	r.scriptPermit = <-granted
	r.Waits.Lock += time.Since(start)
}

// isExpired reports whether r has waited too long in a queue of long scripts. A refusal would not shorten the wait for a single one.
func (g *scriptGate) isExpired(r *Request) bool {
	wait := r.QueueWait + r.Waits.Lock - r.lockWaitAtStart
	if !r.IsScript || wait < maxScriptWait || r.scriptPermit == longPermit {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	scripts := g.classes[r.scriptClass]
	return scripts != nil && time.Since(scripts.previousEnd) < wait
}

// markLong follows a whole slice of r, which may be nil. It does not wait, because r holds locks.
func (g *scriptGate) markLong(r *Request) {
	if r == nil || !r.IsScript || r.scriptPermit == longPermit {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.classes == nil {
		g.classes = map[scriptClass]*scriptRuns{}
	}
	class := r.scriptClass
	if g.classes[class] == nil {
		if len(g.classes) >= maxIdleClassCount+2*int(g.permitCount.Load()) {
			maps.DeleteFunc(g.classes, func(_ scriptClass, runs *scriptRuns) bool { return runs.permitCount == 0 })
		}
		g.classes[class] = new(scriptRuns)
	}
	if r.scriptPermit == noPermit {
		g.classes[class].permitCount++
		g.permitCount.Add(1)
	}
	r.scriptPermit = longPermit
}

// leave passes the permit of r to the oldest waiter.
func (g *scriptGate) leave(r *Request, status Status) {
	if r.scriptPermit == noPermit {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	scripts := g.classes[r.scriptClass]
	if r.scriptPermit == longPermit {
		scripts.previousEnd, scripts.lastEnd = scripts.lastEnd, time.Now()
	}
	if scripts.permitCount > getMaxPermitCount() || !scripts.wakeWaiter(grantedPermit) {
		scripts.permitCount--
		g.permitCount.Add(-1)
	}
	if r.scriptPermit == grantedPermit && status != Overloaded {
		// Otherwise short scripts could keep all permits in use for good.
		scripts.wakeWaiter(noPermit)
	}
	r.scriptPermit = noPermit
}

func (s *scriptRuns) wakeWaiter(permit scriptPermit) (hasWoken bool) {
	if hasWoken = len(s.waiters) > 0; hasWoken {
		s.waiters[0] <- permit
		s.waiters = s.waiters[1:]
	}
	return hasWoken
}
