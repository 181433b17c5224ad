package shard

import "time"

// scriptAdmission is the state of one request in a scriptLimiter.
type scriptAdmission struct {
	limiter *scriptLimiter
	// sha names the last script that the request's current run has reached, if any.
	sha string
	// runs is set while the request has a counted run.
	runs *scriptRuns
	// isPostponed is set if the run was aborted for awaitScriptAdmission.
	isPostponed, hasWaited bool
}

// postponeScript precedes the script sha. It reports whether the run must abort for awaitScriptAdmission.
func (r *Request) postponeScript(sha string, mayRestart bool) bool {
	a := &r.scriptAdmission
	if a.sha = sha; mayRestart && r.IsOverloaded != nil {
		hasRuns, isFull := a.limiter.inspectScript(sha)
		// The second case has waited elsewhere, such as behind other runs of the script for its tag's lock.
		a.isPostponed = isFull && !a.hasWaited || hasRuns && a.runs == nil && r.isOverdue() && r.IsOverloaded()
	}
	return a.isPostponed
}

func (r *Request) isOverdue() bool { return time.Since(r.Arrival) >= r.MaxWait }

// awaitScriptAdmission follows each run, after the release of its locks. It reports whether r must be refused.
func (r *Request) awaitScriptAdmission(willRestart bool) (mustRefuse bool) {
	a := &r.scriptAdmission
	a.releaseRun()
	sha, isPostponed := a.sha, a.isPostponed
	if a.sha, a.isPostponed = "", false; !isPostponed || !willRestart {
		return false
	}
	r.announceWait()
	// An overload also counts if it ends meanwhile, or its last waiters would all start at once.
	start, wasOverloaded := time.Now(), r.IsOverloaded()
	a.runs, a.hasWaited = a.limiter.waitForRun(sha, r.Slot, r.Arrival.Add(r.MaxWait)), true
	r.Waits.Queue += time.Since(start)
	return a.runs == nil && r.isOverdue() && (wasOverloaded || r.IsOverloaded())
}

// countRun precedes each wait for a processor.
func (a *scriptAdmission) countRun() {
	if a.sha != "" && a.runs == nil {
		a.runs = a.limiter.addRun(a.sha)
	}
}

// releaseRun also precedes a wait for a lock, which must not delay the script on other tags.
func (a *scriptAdmission) releaseRun() {
	if a.runs != nil {
		a.limiter.removeRun(a.runs)
		a.runs = nil
	}
}

// AdmitScript implements command.Host.
func (x *execution) AdmitScript(sha string) {
	if x.request.postponeScript(sha, x.isRestartCheap(reportsPerSlice) && x.waiter == nil) {
		x.txn.Abort()
	}
}

// AdmitScript implements command.Host.
func (f *followerRead) AdmitScript(sha string) {
	if f.request.postponeScript(sha, f.cpuShare.reportCount < reportsPerSlice) {
		f.txn.Abort()
	}
}
