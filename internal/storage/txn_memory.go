package storage

import "github.com/slotkv/slotkv/internal/base/membudget"

// MinSpilledBytes is the size from which the caller commits the effects of a Txn in parts, unless one write is most of them.
const MinSpilledBytes = 4 << 20

const (
	// effectCopyCount is how often a write is in memory until it is applied: in the Overlay, in its log
	// entry and in the record cache.
	effectCopyCount = 3
	// writeOverheadBytes estimates the indexes of one write.
	writeOverheadBytes = 48
	// Spilled effects stay in the Txn, and only spilledPartBytes of them are in flight. While its buffer
	// grows by half, the old and the new one take spilledCopyPercent of its length.
	spilledCopyPercent = 250
	spilledPartBytes   = 512 << 10
	// The last step ends at lastBufferBytes, which hold the largest effects that may commit.
	lastBufferBytes       = 66 << 20
	secondLastBufferBytes = lastBufferBytes * 100 / (spilledCopyPercent - 100)
	// spilledWriteOverheadBytes is the write's element and hash index in the writeSet, and its modified key.
	spilledWriteOverheadBytes = 96
	// readCopyCount allows for the block that holds a value, and for a copy that the caller takes.
	readCopyCount         = 3
	maxUnchargedReadBytes = 16 << 10
	// bytesPerStep of a value take as long as the lookup of a cached key.
	bytesPerStep = 4 << 10
)

// txnMemory is what a Txn has charged to its Meter.
type txnMemory struct {
	effectBytes, largestBufferBytes int
	// These determine effectBytes, and include writes that were rolled back.
	writeCount, writtenBytes, largestWriteBytes int
}

// ChargeScratch precedes the allocation of byteCount bytes that the current command keeps until it
// ends. It unwinds to Run if they do not fit the budget.
func (t *Txn) ChargeScratch(byteCount int) {
	if !t.Meter.ChargeScratch(byteCount) {
		t.Interrupt(membudget.ErrExhausted)
	}
}

// ChargeRead accounts for a value that the caller drops before long.
func (t *Txn) ChargeRead(byteCount int) { t.ChargeBuffer(readCopyCount * byteCount) }

// ChargeBuffer accounts for a short-lived buffer, so only the largest one counts. It unwinds to Run
// if that does not fit the budget.
func (t *Txn) ChargeBuffer(byteCount int) {
	if byteCount > t.memory.largestBufferBytes {
		t.charge(byteCount - t.memory.largestBufferBytes)
		t.memory.largestBufferBytes = byteCount
	}
}

func (m *txnMemory) countWrite(byteCount int) {
	m.writeCount, m.writtenBytes, m.largestWriteBytes = m.writeCount+1, m.writtenBytes+byteCount, max(m.largestWriteBytes, byteCount)
}

func (t *Txn) chargeWrite(byteCount int) {
	m, chargedBytes := &t.memory, t.memory.effectBytes
	m.countWrite(byteCount)
	if effectBytes := len(t.writes.buffer) + byteCount; effectBytes >= MinSpilledBytes && m.largestWriteBytes <= effectBytes/2 {
		oldBufferBytes := m.writtenBytes
		if max(m.writtenBytes, effectBytes+maxOperationHeaderBytes) <= lastBufferBytes {
			oldBufferBytes = min(oldBufferBytes, secondLastBufferBytes)
		}
		// The old buffer is garbage by the time that the largest write is in flight.
		m.effectBytes = oldBufferBytes*(spilledCopyPercent-100)/100 + max(oldBufferBytes, effectCopyCount*m.largestWriteBytes) +
			spilledWriteOverheadBytes*m.writeCount + effectCopyCount*spilledPartBytes
	} else {
		m.effectBytes = effectCopyCount * (m.writtenBytes + writeOverheadBytes*m.writeCount)
	}
	t.charge(m.effectBytes - chargedBytes)
}

func (t *Txn) charge(byteCount int) {
	if !t.Meter.Charge(byteCount) {
		t.Interrupt(membudget.ErrExhausted)
	}
}

// refundMemory has no effect on a stopped Meter, whose owner keeps the last effects charged until their commit.
func (t *Txn) refundMemory() {
	t.Meter.Charge(-t.memory.effectBytes - t.memory.largestBufferBytes)
	t.memory = txnMemory{}
}
