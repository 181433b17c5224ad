package membudget

import (
	"cmp"
	"math"
)

// stepBytes is the granularity of a Meter. Less than one step is not accounted.
const stepBytes = 64 << 10

// Meter charges the memory of one request to a Budget, between Start and Stop. After the first
// refusal it refuses every charge, so the request ends at its next check. A request below
// stepBytes does not touch the Budget. A nil Meter, or one without a Budget, admits everything. See journal/memory-budget.md.
type Meter struct {
	// Reservation covers the highest charge so far.
	Reservation
	// CreditBytes of each run are provided from outside the Budget.
	CreditBytes int

	isRunning bool
	// chargedBytes below admittedBytes need no further reservation.
	chargedBytes, admittedBytes int
	// refusedBytes is chargedBytes at the first refusal, or 0.
	refusedBytes int
	// scratchBytes is the part of chargedBytes that the current command needs only while it runs.
	scratchBytes int
}

// Start begins one run of a request. It keeps the reservation of an earlier run.
func (m *Meter) Start() {
	m.isRunning, m.admittedBytes = true, m.GetBytes()+stepBytes
	m.chargedBytes, m.scratchBytes, m.refusedBytes = -m.CreditBytes, 0, 0
}

// Stop ends the run. Later charges are admitted and ignored.
func (m *Meter) Stop() { m.isRunning = false }

// Release returns the reservation and forgets a refusal.
func (m *Meter) Release() {
	m.refusedBytes = 0
	m.Reservation.Release()
}

// Charge reports whether byteCount more bytes may be allocated. A negative byteCount is a refund.
func (m *Meter) Charge(byteCount int) (isAdmitted bool) {
	if m == nil {
		return true
	}
	m.chargedBytes += byteCount
	return m.chargedBytes < m.admittedBytes || m.reserve()
}

func (m *Meter) reserve() (isAdmitted bool) {
	if !m.isRunning || m.Budget == nil {
		return true
	}
	if m.refusedBytes == 0 && m.TryGrow(m.chargedBytes-m.GetBytes()) {
		m.admittedBytes = m.GetBytes() + stepBytes
		return true
	}
	m.refusedBytes, m.admittedBytes = cmp.Or(m.refusedBytes, m.chargedBytes), math.MinInt
	return false
}

// ChargeScratch is Charge for memory that RefundScratch returns.
func (m *Meter) ChargeScratch(byteCount int) (isAdmitted bool) {
	if m != nil {
		m.scratchBytes += byteCount
	}
	return m.Charge(byteCount)
}

// GetScratchBytes returns the argument for a later RefundScratch.
func (m *Meter) GetScratchBytes() int {
	if m == nil {
		return 0
	}
	return m.scratchBytes
}

// RefundScratch returns the scratch memory beyond keptBytes.
func (m *Meter) RefundScratch(keptBytes int) { m.ChargeScratch(keptBytes - m.GetScratchBytes()) }

// GetError returns ErrExhausted if the current run has been refused a charge.
func (m *Meter) GetError() error {
	if m != nil && m.refusedBytes > 0 && m.isRunning {
		return ErrExhausted
	}
	return nil
}

// GetRefusedBytes returns what the last run had charged when it was refused, or 0.
func (m *Meter) GetRefusedBytes() int { return m.refusedBytes }

// IsUnderPressure reports that of the Budget.
func (m *Meter) IsUnderPressure() bool {
	return m != nil && m.Budget != nil && m.Budget.IsUnderPressure()
}
