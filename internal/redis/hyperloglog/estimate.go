package hyperloglog

import "math"

// EstimateCount is the improved estimator of Ertl, "New cardinality estimation algorithms for HyperLogLog sketches" (2017).
func (r *Registers) EstimateCount() int64 {
	const maxValue = 64 - indexBits + 1
	var histogram [registerMask + 1]int
	for _, value := range r {
		histogram[value]++
	}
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
