package router

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// popRunTable holds the runs of the pops on several slots that are in progress. All pops that name a run share its check and its probe,
// so the requests at the nodes are bounded by the number of runs, however many clients wait.
type popRunTable struct {
	// mutex also guards the runs and the waiters. It is never held during a call of the shard client.
	mutex sync.Mutex
	runs  map[popRunID]*popRun
}

type popRunID struct {
	principal *shardclient.Principal
	// probePayload is a blocking pop on the keys of the run.
	probePayload string
}

// popRun is a sequence of keys in one slot, which are consecutive in a pop.
type popRun struct {
	id             popRunID
	slot           slot.ID
	checkPayload   []byte
	referenceCount int

	// nextCheck has not been sent, so its result is current for each pop that asks before then.
	nextCheck  *keyCheck
	isChecking bool

	// waiters are sorted by their start. changed signals a new first waiter, and is nil unless runProbes runs.
	waiters []*popWaiter
	changed chan struct{}
	// isQueued is set once a node has queued a probe. Until then, unconfirmedWaiters lists the waiters that have joined.
	isQueued           bool
	unconfirmedWaiters []*popWaiter
}

// keyCheck is one EXISTS on the keys of a run. Its result is set before done is closed.
type keyCheck struct {
	done   chan struct{}
	result shardclient.Result
}

// waitForResult returns a result whose payload other pops share.
func (k *keyCheck) waitForResult(ctx context.Context, deadline time.Time) shardclient.Result {
	select {
	case <-k.done:
		return k.result
	default:
	}
	select {
	case <-k.done:
		return k.result
	case <-time.After(time.Until(deadline)):
		return shardclient.Result{Err: outcome.NewRefusal(outcome.Timeout)}
	case <-ctx.Done():
		return shardclient.Result{Err: shardclient.ErrCancelled}
	}
}

// popWaiter is a pop that waits in the lists of all its runs.
type popWaiter struct {
	wait shardclient.Wait
	// runs is nil once the waiter has left them.
	runs []*popRun
	// unconfirmedCount is the number of runs that no node has queued yet.
	unconfirmedCount int
	woken            chan popWakeup
}

// popWakeup reports that the run at index has an element, unless failure has an error.
type popWakeup struct {
	index   int
	failure shardclient.Result
}

// acquireRun takes the name of a blocking pop for the type of keys.
func (t *popRunTable) acquireRun(principal *shardclient.Principal, probeName string, keys [][]byte) *popRun {
	id := popRunID{principal, string(wire.AppendCommand(nil, slices.Concat([][]byte{[]byte(probeName)}, keys, [][]byte{[]byte("0")})...))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	run := t.runs[id]
	if run == nil {
		run = &popRun{id: id, slot: slot.HashKey(keys[0]), checkPayload: wire.AppendCommand(nil, slices.Concat([][]byte{[]byte("exists")}, keys)...)}
		if t.runs == nil {
			t.runs = map[popRunID]*popRun{}
		}
		t.runs[id] = run
	}
	run.referenceCount++
	return run
}

func (t *popRunTable) releaseRuns(runs []*popRun) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, run := range runs {
		if run.referenceCount--; run.referenceCount == 0 {
			delete(t.runs, run.id)
		}
	}
}

// requestChecks returns a check of each run that is sent after this call.
func (r *Router) requestChecks(runs []*popRun) []*keyCheck {
	checks := make([]*keyCheck, len(runs))
	r.popRuns.mutex.Lock()
	defer r.popRuns.mutex.Unlock()
	for index, run := range runs {
		if run.nextCheck == nil {
			run.nextCheck = &keyCheck{done: make(chan struct{})}
		}
		if checks[index] = run.nextCheck; !run.isChecking {
			run.isChecking = true
			go r.runChecks(run)
		}
	}
	return checks
}

func (r *Router) runChecks(run *popRun) {
	for {
		r.popRuns.mutex.Lock()
		check := run.nextCheck
		run.nextCheck, run.isChecking = nil, check != nil
		r.popRuns.mutex.Unlock()
		if check == nil {
			return
		}
		request := shardclient.Request{Slot: run.slot, Payload: run.checkPayload, CommandCount: 1, Principal: run.id.principal}
		check.result = r.executeBuffered(r.callLifetime, request)
		close(check.done)
	}
}

func (r *Router) addPopWaiter(runs []*popRun, wait shardclient.Wait) *popWaiter {
	waiter := &popWaiter{wait: wait, runs: runs, woken: make(chan popWakeup, 1)}
	r.popRuns.mutex.Lock()
	defer r.popRuns.mutex.Unlock()
	for _, run := range runs {
		index := sort.Search(len(run.waiters), func(index int) bool { return run.waiters[index].wait.Start.After(wait.Start) })
		run.waiters = slices.Insert(run.waiters, index, waiter)
		if !run.isQueued {
			run.unconfirmedWaiters = append(run.unconfirmedWaiters, waiter)
			waiter.unconfirmedCount++
		}
		if run.changed == nil {
			run.changed = make(chan struct{}, 1)
			go r.runProbes(run, run.changed, waiter)
		} else if index == 0 {
			sendSignal(run.changed)
		}
	}
	if waiter.unconfirmedCount == 0 {
		r.counters.blockedClients.Add(1)
	}
	return waiter
}

// removePopWaiter reports whether waiter gets a wakeup nevertheless.
func (r *Router) removePopWaiter(waiter *popWaiter) (isWoken bool) {
	r.popRuns.mutex.Lock()
	defer r.popRuns.mutex.Unlock()
	isWoken = waiter.runs == nil
	r.removePopWaiterLocked(waiter)
	return isWoken
}

func (r *Router) removePopWaiterLocked(waiter *popWaiter) {
	if waiter.runs != nil && waiter.unconfirmedCount == 0 {
		r.counters.blockedClients.Add(-1)
	}
	isWaiter := func(other *popWaiter) bool { return other == waiter }
	for _, run := range waiter.runs {
		if len(run.waiters) > 0 && run.waiters[0] == waiter {
			sendSignal(run.changed)
		}
		run.waiters, run.unconfirmedWaiters = slices.DeleteFunc(run.waiters, isWaiter), slices.DeleteFunc(run.unconfirmedWaiters, isWaiter)
	}
	waiter.runs = nil
}

// takeFirstWaiter removes the oldest waiter of run, if there is one. The caller must call wake, which passes result to that waiter.
func (r *Router) takeFirstWaiter(run *popRun, result shardclient.Result) (wake func()) {
	r.popRuns.mutex.Lock()
	defer r.popRuns.mutex.Unlock()
	if len(run.waiters) == 0 {
		return func() {}
	}
	waiter := run.waiters[0]
	wakeup := popWakeup{index: slices.Index(waiter.runs, run), failure: result}
	r.removePopWaiterLocked(waiter)
	return func() { waiter.woken <- wakeup }
}

// findFirstWaiter returns nil if runProbes must end. hasQueuedProbe confirms the waiters of run.
func (r *Router) findFirstWaiter(run *popRun, hasQueuedProbe bool) *popWaiter {
	r.popRuns.mutex.Lock()
	defer r.popRuns.mutex.Unlock()
	if len(run.waiters) == 0 {
		run.changed, run.isQueued = nil, false
		return nil
	}
	if hasQueuedProbe {
		for _, waiter := range run.unconfirmedWaiters {
			if waiter.unconfirmedCount--; waiter.unconfirmedCount == 0 {
				r.counters.blockedClients.Add(1)
			}
		}
		run.isQueued, run.unconfirmedWaiters = true, nil
	}
	return run.waiters[0]
}

// runProbes keeps a probe with the rank of the first waiter in the node's queue, until run has no waiter. A replaced probe stays until
// its successor is queued, and is not replaced again before that, so a slower node gets fewer requests.
func (r *Router) runProbes(run *popRun, changed <-chan struct{}, initialWaiter *popWaiter) {
	var current, replaced *popProbe
	for isQueued, wake := false, func() {}; ; {
		first := r.findFirstWaiter(run, isQueued)
		if first != nil && (current == nil || isQueued && current.waiter != first) {
			replaced = cmp.Or(current, replaced)
			current, isQueued, initialWaiter = r.startProbe(run, first, first != initialWaiter), false, nil
		}
		// The woken pop follows the probe of its successor, which a later waiter of another router could otherwise pass.
		wake()
		wake = func() {}
		if first == nil {
			r.cancelProbe(current)
			r.cancelProbe(replaced)
			return
		}
		select {
		case <-changed:
		case <-current.queued:
			r.cancelProbe(replaced)
			replaced, isQueued = nil, true
		case result := <-replaced.getResults():
			replaced, wake = nil, r.takeFirstWaiter(run, result)
		case result := <-current.results:
			current, isQueued, wake = nil, false, r.takeFirstWaiter(run, result)
		}
	}
}

// popProbe is a wait without effect, which ends when its run has an element.
type popProbe struct {
	call    shardclient.Call
	waiter  *popWaiter
	queued  chan struct{}
	results chan shardclient.Result
}

func (r *Router) startProbe(run *popRun, waiter *popWaiter, isPromoted bool) *popProbe {
	probe := &popProbe{waiter: waiter, queued: make(chan struct{}, 1), results: make(chan shardclient.Result, 1)}
	probe.call.Handler, probe.call.Request = probe, shardclient.Request{
		Mode: wire.ModeWait, Slot: run.slot, Payload: []byte(run.id.probePayload), CommandCount: 1, Principal: run.id.principal,
		Wait: &shardclient.Wait{Start: waiter.wait.Start, IsResumed: waiter.wait.IsResumed || isPromoted, OnQueued: func() { sendSignal(probe.queued) }},
	}
	r.shards.Submit(&probe.call)
	return probe
}

// HandleResult implements shardclient.Handler.
func (p *popProbe) HandleResult(call *shardclient.Call) {
	p.results <- shardclient.Result{Err: call.Result.Err, IsDenied: call.Result.IsDenied}
}

// cancelProbe accepts nil.
func (r *Router) cancelProbe(probe *popProbe) {
	if probe != nil {
		r.shards.Cancel(&probe.call)
	}
}

// getResults accepts nil.
func (p *popProbe) getResults() <-chan shardclient.Result {
	if p == nil {
		return nil
	}
	return p.results
}

// sendSignal fills a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
