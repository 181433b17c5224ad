package workload

import (
	"math"
	"math/rand/v2"
)

// zipfSampler draws rank k of [0, count) with probability proportional to
// (k+1)^-exponent, by rejection-inversion (Hörmann and Derflinger, 1996).
// rand.Zipf supports only exponents above 1.
type zipfSampler struct {
	count     uint32
	exponent  float64
	low, high float64
}

func newZipfSampler(count uint32, exponent float64) zipfSampler {
	z := zipfSampler{count: count, exponent: exponent}
	z.low, z.high = z.integrate(1.5)-1, z.integrate(float64(count)+0.5)
	return z
}

// integrate returns the integral of t^-exponent from 1 to x.
func (z *zipfSampler) integrate(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipfSampler) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
}

func (z *zipfSampler) drawRank(random *rand.Rand) uint32 {
	if z.exponent == 0 {
		return random.Uint32N(z.count)
	}
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		x := z.invertIntegral(area)
		rank := min(max(math.Round(x), 1), float64(z.count))
		// The density is convex, so the upper half of a rank's interval is always accepted.
		if x >= rank || area >= z.integrate(rank+0.5)-math.Exp(-z.exponent*math.Log(rank)) {
			return uint32(rank) - 1
		}
	}
}
