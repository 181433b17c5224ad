package libm

import (
	"math"
	"math/big"
	"sync"
)

const (
	// maxSmallAngle is where the 159 bits of halfPiParts stop being sufficient.
	maxSmallAngle = 0x1p45
	// fractionBitCount covers the largest exponent of a float64, and the result's bits after cancellation.
	fractionBitCount = 1280
)

var halfPiParts = [...]float64{math.Pi / 2, 0x1.1a62633145c07p-54, -0x1.f1976b7ed8fbcp-110}

// getScaledHalfPi returns π/2 * 2^fractionBitCount, as the sum of n! / (2n+1)!!.
var getScaledHalfPi = sync.OnceValue(func() *big.Int {
	sum, term := new(big.Int), new(big.Int).Lsh(big.NewInt(1), fractionBitCount)
	for n := int64(1); term.Sign() > 0; n++ {
		sum.Add(sum, term)
		term.Quo(term.Mul(term, big.NewInt(n)), big.NewInt(2*n+1))
	}
	return sum
})

// reduceAngle subtracts the nearest multiple of π/2 from a finite x, and returns that multiple modulo 4.
func reduceAngle(x float64) (angle doubleDouble, quadrant int64) {
	if math.Abs(x) >= maxSmallAngle {
		return reduceLargeAngle(x)
	}
	multiple, angle := math.Round(x/halfPiParts[0]), widen(x)
	for _, part := range halfPiParts {
		product := multiplyExactly(multiple, part)
		angle = angle.subtract(widen(product.high)).subtract(widen(product.low))
	}
	return angle, int64(multiple) & 3
}

func reduceLargeAngle(x float64) (angle doubleDouble, quadrant int64) {
	halfPi := getScaledHalfPi()
	quarterPi := new(big.Int).Rsh(halfPi, 1)
	scaled, _ := new(big.Float).SetMantExp(big.NewFloat(x), fractionBitCount).Int(nil)
	multiple, remainder := new(big.Int).DivMod(scaled.Add(scaled, quarterPi), halfPi, new(big.Int))
	exact := new(big.Float).SetInt(remainder.Sub(remainder, quarterPi))
	angle.high, _ = exact.SetMantExp(exact, -fractionBitCount).Float64()
	angle.low, _ = exact.Sub(exact, big.NewFloat(angle.high)).Float64()
	return angle, multiple.And(multiple, big.NewInt(3)).Int64()
}
