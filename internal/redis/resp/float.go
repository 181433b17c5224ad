package resp

import (
	"math"
	"strconv"
	"strings"
)

// maxIntegerFloat bounds the doubles that Valkey prints as plain integers.
const maxIntegerFloat = math.MaxInt64 / 2

// AppendFloat appends value as Valkey formats a double: digits
// that parse back to value, with an exponent only for extreme magnitudes.
func AppendFloat(dst []byte, value float64) []byte { return appendDecimal(dst, value, computeDecimal) }

// AppendShortestFloat is AppendFloat with the fewest digits that parse back to value.
func AppendShortestFloat(dst []byte, value float64) []byte {
	return appendDecimal(dst, value, computeShortestDecimal)
}

func computeShortestDecimal(value float64) (significand uint64, lastDigitExponent int) {
	digits, exponent, _ := strings.Cut(strings.Replace(strconv.FormatFloat(value, 'e', -1, 64), ".", "", 1), "e")
	// FormatFloat has written both numbers.
	significand, _ = strconv.ParseUint(digits, 10, 64)
	firstDigitExponent, _ := strconv.Atoi(exponent)
	return significand, firstDigitExponent - (len(digits) - 1)
}

func appendDecimal(dst []byte, value float64, convert func(float64) (significand uint64, lastDigitExponent int)) []byte {
	switch {
	case math.IsNaN(value):
		return append(dst, "nan"...)
	case math.IsInf(value, 1):
		return append(dst, "inf"...)
	case math.IsInf(value, -1):
		return append(dst, "-inf"...)
	case value == 0 && math.Signbit(value):
		return append(dst, "-0"...)
	case math.Abs(value) <= maxIntegerFloat && value == math.Trunc(value):
		return strconv.AppendInt(dst, int64(value), 10)
	}

	if value < 0 {
		dst = append(dst, '-')
	}
	var scratch [20]byte
	significand, lastDigitExponent := convert(math.Abs(value))
	digits := strconv.AppendUint(scratch[:0], significand, 10)
	pointIndex := len(digits) + lastDigitExponent
	const zeros = "0000000"
	switch exponent := max(pointIndex-1, 1-pointIndex); {
	case lastDigitExponent >= 0 && lastDigitExponent <= len(zeros):
		return append(append(dst, digits...), zeros[:lastDigitExponent]...)
	case lastDigitExponent >= 0, lastDigitExponent <= -7 && exponent >= 4:
		return appendScientific(dst, digits, pointIndex-1)
	case pointIndex <= 0:
		return append(append(append(dst, "0."...), zeros[:-pointIndex]...), digits...)
	}
	return append(append(append(dst, digits[:pointIndex]...), '.'), digits[pointIndex:]...)
}

func appendScientific(dst, digits []byte, exponent int) []byte {
	if dst = append(dst, digits[0]); len(digits) > 1 {
		dst = append(append(dst, '.'), digits[1:]...)
	}
	if dst = append(dst, 'e'); exponent >= 0 {
		dst = append(dst, '+')
	}
	return strconv.AppendInt(dst, int64(exponent), 10)
}
