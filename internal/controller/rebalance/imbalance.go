// Package rebalance decides where slots belong. It has no I/O and no clock:
// measurements go in, and decisions come out.
package rebalance

import "slices"

// MinEventThreshold keeps the trigger of automatic plans clear of the balance that they reach.
const MinEventThreshold = 1.1

// ComputeImbalance returns the largest value over the mean, or 1 if all values are 0.
func ComputeImbalance(values []float64) float64 {
	total := sum(values)
	if total == 0 {
		return 1
	}
	return slices.Max(values) * float64(len(values)) / total
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
