package hyperloglog

import "math"

// registerHistogram holds the number of registers with each value.
type registerHistogram [registerMask + 1]int

// EstimateCount returns the approximate number of distinct elements.
func (r *Registers) EstimateCount() int64 {
	var histogram registerHistogram
	for _, value := range r {
		histogram[value]++
	}
	return estimateCount(&histogram)
}

// EstimateDenseCount is EstimateCount for the registers of a dense sketch.
func (s Sketch) EstimateDenseCount() int64 {
	// Most registers share a few values, and increments of one counter would wait for each other.
	var parts [4]registerHistogram
	for stored := s[headerBytes:]; len(stored) >= 3; stored = stored[3:] {
		group := uint32(stored[0]) | uint32(stored[1])<<8 | uint32(stored[2])<<16
		parts[0][group&registerMask]++
		parts[1][group>>registerBits&registerMask]++
		parts[2][group>>(2*registerBits)&registerMask]++
		parts[3][group>>(3*registerBits)&registerMask]++
	}
	for value := range parts[0] {
		parts[0][value] += parts[1][value] + parts[2][value] + parts[3][value]
	}
	return estimateCount(&parts[0])
}

// estimateCount is the improved estimator of Ertl, "New cardinality estimation algorithms for HyperLogLog sketches" (2017).
func estimateCount(histogram *registerHistogram) int64 {
	const maxValue = 64 - indexBits + 1
	sum := registerCount * computeTau(1-float64(histogram[maxValue])/registerCount)
	for value := maxValue - 1; value > 0; value-- {
		sum = (sum + float64(histogram[value])) / 2
	}
	sum += registerCount * computeSigma(float64(histogram[0])/registerCount)
	// Only registers that no elements can produce exceed the range.
	return int64(min(math.Round(registerCount*registerCount/(2*math.Ln2)/sum), 1<<62))
}

// computeSigma corrects for the share of registers that are 0.
func computeSigma(share float64) float64 {
	if share == 1 {
		return math.Inf(1)
	}
	sum := share
	for weight, previous := 1.0, -1.0; sum != previous; weight *= 2 {
		share *= share
		previous, sum = sum, sum+share*weight
	}
	return sum
}

// computeTau corrects for saturated registers. share is that of the others.
func computeTau(share float64) float64 {
	if share == 0 || share == 1 {
		return 0
	}
	sum := 1 - share
	for weight, previous := 0.5, -1.0; sum != previous; weight /= 2 {
		share = math.Sqrt(share)
		previous, sum = sum, sum-(1-share)*(1-share)*weight
	}
	return sum / 3
}
