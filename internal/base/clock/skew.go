package clock

import "time"

// Skew is an injected error of a machine's wall clock and monotonic clock together. It grows evenly to Amount during Duration, and then stays.
// A clock stops if Amount is the negative of Duration, and jumps if Duration is 0.
type Skew struct {
	Start            time.Time
	Duration, Amount time.Duration
}

// SumSkews returns the error that skews have caused by the real time now.
func SumSkews(skews []Skew, now time.Time) (sum time.Duration) {
	for _, skew := range skews {
		if elapsed := now.Sub(skew.Start); elapsed >= skew.Duration {
			sum += skew.Amount
		} else if elapsed > 0 {
			sum += time.Duration(float64(skew.Amount) * float64(elapsed) / float64(skew.Duration))
		}
	}
	return sum
}
