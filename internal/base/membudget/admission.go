package membudget

import "time"

const (
	admissionPollInterval = 2 * time.Millisecond
	// maxAdmissionWait bounds the wait behind a holder whose client is slow.
	maxAdmissionWait = 10 * time.Second
)

// Admission holds memory that cannot be refused, but can wait. It is not safe for concurrent use.
type Admission struct{ reservation Reservation }

// NewAdmission accepts a nil budget, which admits everything.
func NewAdmission(budget *Budget) Admission { return Admission{Reservation{Budget: budget}} }

// GrowTo waits until byteCount bytes fit half of the budget, or no other Admission holds any. It reserves at most that half.
func (a *Admission) GrowTo(byteCount int) {
	budget := a.reservation.Budget
	if budget == nil {
		return
	}
	if byteCount = min(byteCount, int(budget.LimitBytes/2)); byteCount <= a.reservation.GetBytes() {
		return
	}
	// Two holders that kept their bytes would wait for each other.
	a.Release()
	deadline := time.Now().Add(maxAdmissionWait)
	budget.admissionMutex.Lock()
	defer budget.admissionMutex.Unlock()
	for budget.admissionCount.Load() > 0 && budget.GetUsedBytes()+int64(byteCount) > budget.LimitBytes/2 && time.Now().Before(deadline) {
		time.Sleep(admissionPollInterval)
	}
	budget.admissionCount.Add(1)
	a.reservation.Grow(byteCount)
}

// Release returns all bytes.
func (a *Admission) Release() {
	if a.reservation.GetBytes() > 0 {
		a.reservation.Release()
		a.reservation.Budget.admissionCount.Add(-1)
	}
}
