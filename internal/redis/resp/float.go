package resp

import (
	"bytes"
	"math"
	"strconv"
)

// maxIntegerFloat bounds the doubles that Valkey prints as plain integers.
const maxIntegerFloat = math.MaxInt64 / 2

// AppendFloat appends value as Valkey formats a double: the shortest digits
// that parse back to value, with an exponent only for extreme magnitudes.
func AppendFloat(dst []byte, value float64) []byte {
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

	var scratch [32]byte
	scientific := strconv.AppendFloat(scratch[:0], value, 'e', -1, 64)
	separator := bytes.IndexByte(scientific, 'e')
	digitCount := len(bytes.TrimPrefix(scientific[:separator], []byte("-"))) - bytes.Count(scientific, []byte("."))
	signedExponent, _ := strconv.Atoi(string(scientific[separator+1:])) // AppendFloat has written it.
	// lastDigitExponent is the power of ten of the least significant digit.
	exponent, lastDigitExponent := max(signedExponent, -signedExponent), signedExponent-(digitCount-1)
	if (lastDigitExponent >= 0 && exponent < digitCount+7) || (lastDigitExponent < 0 && (lastDigitExponent > -7 || exponent < 4)) {
		return strconv.AppendFloat(dst, value, 'f', -1, 64)
	}
	return strconv.AppendInt(append(dst, scientific[:separator+2]...), int64(exponent), 10)
}
