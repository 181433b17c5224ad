package resp

import (
	"math"
	"math/big"
	"math/bits"
	"sort"
	"strconv"
)

// powerOfTen approximates 10^decimalExponent as mantissa * 2^binaryExponent.
type powerOfTen struct {
	mantissa                        uint64
	binaryExponent, decimalExponent int
}

// powersOfTen has the exponents of Valkey's table, because their rounding errors decide the last digit.
var powersOfTen = func() (powers []powerOfTen) {
	for exponent := -348; exponent <= 340; exponent += 8 {
		power, _ := new(big.Float).SetPrec(64).SetString("1e" + strconv.Itoa(exponent))
		binaryExponent := power.MantExp(nil) - 64
		mantissa, _ := power.SetMantExp(power, -binaryExponent).Uint64()
		powers = append(powers, powerOfTen{mantissa, binaryExponent, exponent})
	}
	return powers
}()

func (p powerOfTen) scaleMantissa(mantissa uint64) uint64 {
	high, low := bits.Mul64(mantissa, p.mantissa)
	return high + low>>63
}

// computeDecimal returns digits * 10^exponent, which parses back to value, by Loitsch's Grisu2. Unlike the
// result of strconv, it is not always the shortest or the nearest. value must be positive and finite.
func computeDecimal(value float64) (digits uint64, exponent int) {
	const implicitBit = 1 << 52
	mantissa, binaryExponent := math.Float64bits(value)%implicitBit, -1074
	if biasedExponent := int(math.Float64bits(value) / implicitBit); biasedExponent > 0 {
		mantissa, binaryExponent = mantissa+implicitBit, biasedExponent-1075
	}
	shift := bits.LeadingZeros64(mantissa)
	upperGap, lowerGap := uint64(1)<<(shift-1), uint64(1)<<(shift-1)
	if mantissa == implicitBit {
		lowerGap /= 2
	}
	mantissa, binaryExponent = mantissa<<shift, binaryExponent-shift

	// The scaled numbers are fixed-point, with room to multiply their fraction by 10.
	const maxFractionBits = 60
	countFractionBits := func(index int) int { return -(binaryExponent + powersOfTen[index].binaryExponent + 64) }
	powerIndex := sort.Search(len(powersOfTen), func(index int) bool { return countFractionBits(index) <= maxFractionBits })
	power, unit := powersOfTen[powerIndex], uint64(1)<<countFractionBits(powerIndex)
	upper := power.scaleMantissa(mantissa+upperGap) - 1
	// Each distance is measured down from upper, and unit is the weight of the last digit.
	maxDistance, valueDistance := upper-power.scaleMantissa(mantissa-lowerGap)-1, upper-power.scaleMantissa(mantissa)
	digits, exponent = upper/unit, -power.decimalExponent
	distance := upper % unit
	if distance > maxDistance {
		for ; distance >= maxDistance; exponent-- {
			digits, distance = digits*10+distance*10/unit, distance*10%unit
			maxDistance, valueDistance = maxDistance*10, valueDistance*10
		}
	} else {
		for ; distance+digits%10*unit <= maxDistance; exponent++ {
			digits, distance, unit = digits/10, distance+digits%10*unit, unit*10
		}
	}
	for distance+unit/2 < valueDistance && maxDistance-distance >= unit {
		digits, distance = digits-1, distance+unit
	}
	return digits, exponent
}
