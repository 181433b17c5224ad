package keyspace

// spillThresholdBytes is the size of the log entries that a large build produces.
// Other slots' commits wait behind them; see journal/sorted-set-index.md.
const spillThresholdBytes = 256 << 10

// SpillFunc commits the transaction's effects so far as their own log entry, and
// lets other commands run that do not change the transaction's keys. It is nil where that is not allowed.
type SpillFunc func() error

// Build writes the members of a large value under a version that no key record
// names yet, in log entries of bounded size. A cleanup record lets Sweep drop
// the members if the build never ends; the host runs no Sweep during a build.
//
// The transaction must have no visible effects before the last SpillIfNeeded.
type Build struct {
	Version uint64

	transaction *Transaction
	spill       SpillFunc
}

// StartBuild reserves a version. The build must end with Finish or Abandon,
// unless the transaction fails.
func (t *Transaction) StartBuild(spill SpillFunc) Build {
	build := Build{Version: t.AllocateVersion(), transaction: t, spill: spill}
	t.Txn.Put(t.encodeCleanupKey(build.Version), cleanupDropsVersion)
	return build
}

// SpillIfNeeded bounds the transaction's memory. It invalidates iterators and
// results of Txn.Get, including Record.Payload, but not Scanners and Views.
func (b *Build) SpillIfNeeded() error { return b.transaction.spillIfNeeded(b.spill) }

// Finish ends the build. The caller saves a record with Version in the same
// transaction, without spilling in between.
func (b *Build) Finish() { b.transaction.Txn.Delete(b.transaction.encodeCleanupKey(b.Version)) }

// Abandon ends the build and drops its members.
func (b *Build) Abandon() {
	b.transaction.Txn.DeleteRange(GetMemberBounds(b.Version))
	b.Finish()
}

func (t *Transaction) spillIfNeeded(spill SpillFunc) error {
	if spill == nil || len(t.Txn.GetEffects()) < spillThresholdBytes {
		return t.CheckEffectSize()
	}
	if err := t.CheckEntrySize(); err != nil {
		return err
	}
	t.requestSweep(t.NowMillis)
	return spill()
}

// stepsPerYield is a few milliseconds of reading.
const stepsPerYield = 2048

// yielder spills during long reads, which may produce no effects, so that other
// commands get the slot's lock. Its zero value never spills.
type yielder struct {
	spill     SpillFunc
	stepCount int
	err       error
}

// countStep reports whether the caller may continue. It invalidates what SpillIfNeeded does.
func (y *yielder) countStep() bool {
	if y.stepCount++; y.spill != nil && y.stepCount%stepsPerYield == 0 {
		y.err = y.spill()
	}
	return y.err == nil
}

// Copy gives destination, another key, a copy of the value and expiry of source.
func (t *Transaction) Copy(source, destination *Record, spill SpillFunc) error {
	destination.assignValue(source)
	if !source.IsPacked() {
		destination.Payload = append([]byte(nil), source.Payload...)
		build := t.StartBuild(spill)
		scanner := NewScanner(GetMemberBounds(source.Version))
		for scanner.Next(t.Txn) {
			t.keyBuffer = append(AppendMemberPrefix(t.keyBuffer[:0], build.Version), scanner.Key()[MemberPrefixLength:]...)
			t.Txn.Put(t.keyBuffer, scanner.Value())
			if err := build.SpillIfNeeded(); err != nil {
				return err
			}
		}
		build.Finish()
		destination.Version = build.Version
		if _, hasGarbage := t.Txn.Get(t.encodeCleanupKey(source.Version)); hasGarbage {
			t.ScheduleGarbageCollection(build.Version)
		}
	}
	t.Save(destination)
	return nil
}
