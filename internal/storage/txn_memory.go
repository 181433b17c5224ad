package storage

import "github.com/slotkv/slotkv/internal/base/membudget"

const (
	// effectCopyCount is how often a write is in memory until it is applied: in the Overlay, in its log
	// entry and in the record cache.
	effectCopyCount = 3
	// writeOverheadBytes estimates the indexes of one write.
	writeOverheadBytes = 48
	// readCopyCount allows for the block that holds a value, and for a copy that the caller takes.
	readCopyCount         = 3
	maxUnchargedReadBytes = 16 << 10
	// bytesPerStep of a value take as long as the lookup of a cached key.
	bytesPerStep = 4 << 10
)

// txnMemory is what a Txn has charged to its Meter.
type txnMemory struct{ effectBytes, largestBufferBytes int }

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

func (t *Txn) chargeWrite(byteCount int) {
	byteCount = effectCopyCount * (byteCount + writeOverheadBytes)
	t.memory.effectBytes += byteCount
	t.charge(byteCount)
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
