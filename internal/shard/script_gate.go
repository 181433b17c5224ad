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
	// sharedScriptsPerProcessor applies to the runs of one script on all slots, and is higher, so that one slot cannot reach it.
	sharedScriptsPerProcessor = 3
	// maxSharedReports ends a run's part in that limit, so a few runs of seconds do not keep out the cheap ones of other slots.
	// Only exemptScriptsPerProcessor runs are exempt at once, or they would pile up without a bound.
	maxSharedReports          = 4 * longWorkReports
	exemptScriptsPerProcessor = 5
	maxIdleClassCount         = 1024
)

// scriptPermit is a request's part in scriptRuns.permitCount.
type scriptPermit uint8

const (
	noPermit scriptPermit = iota
	// deniedPermit belongs to a script that must be refused. It counts nowhere.
	deniedPermit
	// grantedPermit belongs to a script that has waited at the gate, and longPermit to one that has used a slice of the cpuScheduler.
	grantedPermit
	longPermit
	// exemptPermit counts in scriptRuns.exemptCount instead.
	exemptPermit
)

// The values of gateLevel are in the order in which a script passes the gates.
const (
	slotLevel gateLevel = iota
	shardLevel
	gateLevelCount
)

// gateLevel says whether a scriptGate counts the runs on each slot or those on all.
type gateLevel uint8

// scriptGates bounds the wait of a script whose long runs overload a slot or the shard. The scheduler of requests cannot, because
// such a run leaves its worker to the next request. Other scripts and commands pass. See journal/script-overload.md.
type scriptGates [gateLevelCount]scriptGate

// enter precedes the locks of r. leave must follow, whatever the result.
func (g *scriptGates) enter(r *Request) (isAdmitted bool) {
	if r.lockWaitAtStart = r.Waits.Lock; r.IsScript {
		r.sharedGate = &g[shardLevel]
		g[slotLevel].enter(r, slotLevel)
		g[shardLevel].enter(r, shardLevel)
	}
	return r.scriptPermits[shardLevel] != deniedPermit
}

// isExpired reports whether r has waited too long in a queue of long scripts. A refusal would not shorten the wait for a single one.
func (g *scriptGates) isExpired(r *Request) bool {
	wait := r.measureScriptWait()
	return r.IsScript && wait >= maxScriptWait && r.scriptPermits[slotLevel] != longPermit &&
		(g[slotLevel].hasEndedTwoRuns(r, slotLevel, wait) || r.scriptPermits[shardLevel] == grantedPermit && g[shardLevel].hasEndedTwoRuns(r, shardLevel, wait))
}

func (r *Request) measureScriptWait() time.Duration {
	return r.QueueWait + r.Waits.Lock - r.lockWaitAtStart
}

// observeWork follows each report of progress of r, which may be nil. It does not wait, because r holds locks.
func (g *scriptGates) observeWork(r *Request, reportCount int) {
	switch {
	case r == nil || !r.IsScript:
	case reportCount == reportsPerSlice:
		g[slotLevel].markLong(r, slotLevel)
		g[shardLevel].markLong(r, shardLevel)
	case reportCount >= maxSharedReports && reportCount%reportsPerSlice == 0 && r.scriptPermits[shardLevel] >= longPermit:
		g[shardLevel].exemptRun(r, shardLevel)
	}
}

func (g *scriptGates) leave(r *Request, status Status) {
	g[shardLevel].leave(r, shardLevel, status)
	g[slotLevel].leave(r, slotLevel, status)
}

// releaseSharedPermit precedes a wait for another request. That wait uses no processor, and must not keep out the scripts of other slots.
func (r *Request) releaseSharedPermit() {
	if r.scriptPermits[shardLevel] != noPermit {
		r.sharedGate.leave(r, shardLevel, Executed)
	}
}

// scriptGate limits the long runs of each scriptClass.
type scriptGate struct {
	// permitCount is the sum for all slots.
	permitCount atomic.Int32

	mutex sync.Mutex
	// classes has those that have had a long run.
	classes map[scriptClass]*scriptRuns
}

// scriptClass is one ScriptSignature, at slotLevel on one slot.
type scriptClass struct {
	slot    slot.ID
	scripts ScriptSignature
}

var scriptHashSeed = maphash.MakeSeed()

// ScriptSignature identifies the script of a command, or the set of scripts of a transaction. It is 0 for none.
type ScriptSignature uint64

// HashScript takes the body or digest of a command's script, or nil.
func HashScript(script []byte) ScriptSignature {
	if script == nil {
		return 0
	}
	return ScriptSignature(maphash.Bytes(scriptHashSeed, script))
}

// AddQueuedScript ignores order and repetition. It inverts the hash, so that no transaction has the signature of a plain command.
func (s ScriptSignature) AddQueuedScript(script []byte) ScriptSignature {
	if script == nil {
		return s
	}
	return s | ^HashScript(script)
}

func classifyScript(r *Request, level gateLevel) scriptClass {
	class := scriptClass{scripts: r.Scripts}
	if level == slotLevel {
		class.slot = r.Slot
	}
	return class
}

type scriptWaiter struct {
	granted chan scriptPermit
	// queuedAt precedes the waits in the scheduler and at the earlier gate.
	queuedAt time.Time
}

type scriptRuns struct {
	permitCount, exemptCount int
	waiters                  []scriptWaiter
	// These are the ends of the last two long scripts.
	lastEnd, previousEnd time.Time
	// deniedAt is the time of the last deniedPermit. No run becomes exempt for maxScriptWait after it.
	deniedAt time.Time
}

func (l gateLevel) getMaxPermitCount() int {
	return [...]int{slotLevel: longScriptsPerProcessor, shardLevel: sharedScriptsPerProcessor}[l] * runtime.GOMAXPROCS(0)
}

func (g *scriptGate) enter(r *Request, level gateLevel) {
	if g.permitCount.Load() == 0 {
		return
	}
	g.mutex.Lock()
	scripts := g.classes[classifyScript(r, level)]
	if scripts == nil || scripts.permitCount < level.getMaxPermitCount() {
		g.mutex.Unlock()
		return
	}
	granted, start := make(chan scriptPermit, 1), time.Now()
	scripts.waiters = append(scripts.waiters, scriptWaiter{granted, start.Add(-r.measureScriptWait())})
	g.mutex.Unlock()
	r.announceWait()
	r.scriptPermits[level] = <-granted
	r.Waits.Lock += time.Since(start)
}

func (g *scriptGate) hasEndedTwoRuns(r *Request, level gateLevel, duration time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	scripts := g.classes[classifyScript(r, level)]
	return scripts != nil && time.Since(scripts.previousEnd) < duration
}

func (g *scriptGate) markLong(r *Request, level gateLevel) {
	if r.scriptPermits[level] >= longPermit {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.classes == nil {
		g.classes = map[scriptClass]*scriptRuns{}
	}
	class := classifyScript(r, level)
	if g.classes[class] == nil {
		if len(g.classes) >= maxIdleClassCount+2*int(g.permitCount.Load()) {
			maps.DeleteFunc(g.classes, func(_ scriptClass, runs *scriptRuns) bool { return runs.permitCount+runs.exemptCount == 0 })
		}
		g.classes[class] = new(scriptRuns)
	}
	if r.scriptPermits[level] == noPermit {
		g.classes[class].permitCount++
		g.permitCount.Add(1)
	}
	r.scriptPermits[level] = longPermit
}

// exemptRun exchanges the longPermit of r for an exemptPermit, if one is left. Otherwise it refuses the waiters that have expired,
// because seconds may pass before a run ends.
func (g *scriptGate) exemptRun(r *Request, level gateLevel) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	scripts := g.classes[classifyScript(r, level)]
	if scripts.exemptCount >= exemptScriptsPerProcessor*runtime.GOMAXPROCS(0) || time.Since(scripts.deniedAt) < maxScriptWait {
		for len(scripts.waiters) > 0 && time.Since(scripts.waiters[0].queuedAt) >= maxScriptWait {
			scripts.wakeWaiter(deniedPermit)
			scripts.deniedAt = time.Now()
		}
	} else if r.scriptPermits[level] == longPermit {
		g.passPermit(scripts, r, level, Executed)
		scripts.exemptCount++
		r.scriptPermits[level] = exemptPermit
	}
}

func (g *scriptGate) leave(r *Request, level gateLevel, status Status) {
	if r.scriptPermits[level] == noPermit {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if scripts := g.classes[classifyScript(r, level)]; r.scriptPermits[level] == exemptPermit {
		scripts.exemptCount--
	} else if r.scriptPermits[level] != deniedPermit {
		g.passPermit(scripts, r, level, status)
	}
	r.scriptPermits[level] = noPermit
}

// passPermit gives the permit of r to the oldest waiter. g.mutex is held.
func (g *scriptGate) passPermit(scripts *scriptRuns, r *Request, level gateLevel, status Status) {
	if r.scriptPermits[level] == longPermit {
		scripts.previousEnd, scripts.lastEnd = scripts.lastEnd, time.Now()
	}
	if scripts.permitCount > level.getMaxPermitCount() || !scripts.wakeWaiter(grantedPermit) {
		scripts.permitCount--
		g.permitCount.Add(-1)
	}
	if r.scriptPermits[level] == grantedPermit && status != Overloaded {
		// Otherwise short scripts could keep all permits in use for good.
		scripts.wakeWaiter(noPermit)
	}
}

func (s *scriptRuns) wakeWaiter(permit scriptPermit) (hasWoken bool) {
	if hasWoken = len(s.waiters) > 0; hasWoken {
		s.waiters[0].granted <- permit
		s.waiters = s.waiters[1:]
	}
	return hasWoken
}
