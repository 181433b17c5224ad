package keyspace

// partialCommitBytes is the size of the log entries that a large multi-entry write produces.
// Other slots' commits wait behind them; see journal/sorted-set-index.md.
const partialCommitBytes = 256 << 10

// PartialCommitFunc commits the transaction's effects so far as their own log entry, and
// lets other commands run that do not change the transaction's keys. It is nil where that is not allowed.
type PartialCommitFunc func() error

// MultiEntryWrite writes the members of a large value under a version that no key record
// names yet, in log entries of bounded size. A cleanup record lets Sweep drop
// the members if the multi-entry write never ends; the host does not run that cleanup during one.
//
// The transaction must have no visible effects before the last CommitPartIfNeeded.
type MultiEntryWrite struct {
	Version uint64

	transaction *Transaction
	commitPart  PartialCommitFunc
}

// StartMultiEntryWrite reserves a version. The multi-entry write must end with Finish or Abandon,
// unless the transaction fails.
func (t *Transaction) StartMultiEntryWrite(commitPart PartialCommitFunc) MultiEntryWrite {
	multiEntryWrite := MultiEntryWrite{Version: t.AllocateVersion(), transaction: t, commitPart: commitPart}
	t.Txn.Put(t.encodeCleanupKey(multiEntryWrite.Version), cleanupDropsVersion)
	return multiEntryWrite
}

// CommitPartIfNeeded bounds the transaction's memory. It invalidates iterators and
// results of Txn.Get, including Record.Payload, but not Scanners and Views.
func (b *MultiEntryWrite) CommitPartIfNeeded() error {
	return b.transaction.commitPartIfNeeded(b.commitPart)
}

// Finish ends the multi-entry write. The caller saves a record with Version in the same
// transaction, without a partial commit in between.
func (b *MultiEntryWrite) Finish() {
	b.transaction.Txn.Delete(b.transaction.encodeCleanupKey(b.Version))
}

// Abandon ends the multi-entry write and drops its members.
func (b *MultiEntryWrite) Abandon() {
	b.transaction.Txn.DeleteRange(GetMemberBounds(b.Version))
	b.Finish()
}

func (t *Transaction) commitPartIfNeeded(commitPart PartialCommitFunc) error {
	if commitPart == nil || len(t.Txn.GetEffects()) < partialCommitBytes {
		return t.CheckEffectSize()
	}
	if err := t.CheckEntrySize(); err != nil {
		return err
	}
	t.requestSweep(t.NowMillis)
	return commitPart()
}

// stepsPerYield is a few milliseconds of reading.
const stepsPerYield = 2048

// yielder commits parts during long reads, which may produce no effects, so that other
// commands get the locks. Its zero value never commits parts.
type yielder struct {
	transaction *Transaction
	commitPart  PartialCommitFunc
	stepCount   int
	err         error
}

// countStep reports whether the caller may continue. It invalidates what CommitPartIfNeeded does.
func (y *yielder) countStep() bool {
	if y.stepCount++; y.commitPart != nil && y.stepCount%stepsPerYield == 0 {
		// The part may start a multi-entry write, whose members the Sweeper drops if the command is interrupted.
		if t := y.transaction; len(t.Txn.GetEffects()) > 0 {
			t.requestSweep(t.NowMillis)
		}
		y.err = y.commitPart()
	}
	return y.err == nil
}

// Copy gives destination, another key, a copy of the value and expiry of source.
func (t *Transaction) Copy(source, destination *Record, commitPart PartialCommitFunc) error {
	destination.assignValue(source)
	if !source.IsPacked() {
		destination.Payload = append([]byte(nil), source.Payload...)
		multiEntryWrite := t.StartMultiEntryWrite(commitPart)
		scanner := NewScanner(GetMemberBounds(source.Version))
		for scanner.Next(t.Txn) {
			t.keyBuffer = append(AppendMemberPrefix(t.keyBuffer[:0], multiEntryWrite.Version), scanner.Key()[MemberPrefixLength:]...)
			t.Txn.Put(t.keyBuffer, scanner.Value())
			if err := multiEntryWrite.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
		multiEntryWrite.Finish()
		destination.Version = multiEntryWrite.Version
		t.inheritGarbageCollection(source, multiEntryWrite.Version, destination.Key)
	}
	t.Save(destination)
	return nil
}
