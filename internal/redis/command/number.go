package command

import (
	"bytes"
	"math/big"
	"strconv"
)

// Valkey adds floats as x87 long doubles, and prints 17 decimals.
const (
	extendedPrecisionBits = 64
	extendedMaxExponent   = 16384
	extendedMinExponent   = -16444
	extendedDecimals      = 17
	maxExtendedFloatBytes = 5 << 10

	extendedFloatNote = "Computes with the 64-bit mantissa of Valkey on x86-64, on every platform."
)

const errNotFinite = Error("ERR increment would produce NaN or Infinity")

// formatInt returns a buffer that is valid until the next call.
func (c *Context) formatInt(value int64) []byte {
	return strconv.AppendInt(c.numberBuffer[:0], value, 10)
}

// addToInteger adds increment to a stored number, which is 0 unless it exists.
func addToInteger(stored []byte, exists bool, increment int64) (sum int64, err error) {
	var value int64
	if exists {
		if value, err = ParseInt(stored); err != nil {
			return 0, err
		}
	}
	if sum = value + increment; (sum > value) != (increment > 0) {
		return 0, Error("ERR increment or decrement would overflow")
	}
	return sum, nil
}

func parseExtendedFloat(text []byte) (*big.Float, error) {
	if len(text) >= maxExtendedFloatBytes || bytes.IndexByte(text, '_') >= 0 {
		return nil, ErrNotFloat
	}
	lowerText, base := bytes.ToLower(text), 10
	if bytes.HasSuffix(lowerText, []byte("infinity")) {
		lowerText = bytes.TrimSuffix(lowerText, []byte("inity"))
	}
	if bytes.Contains(lowerText, []byte("0x")) {
		base = 0
	} else if bytes.IndexByte(lowerText, 'p') >= 0 {
		return nil, ErrNotFloat
	}
	value, _, err := big.ParseFloat(string(lowerText), base, extendedPrecisionBits, big.ToNearestEven)
	if err != nil {
		return nil, ErrNotFloat
	}
	isSaturated := (value.IsInf() || value.Sign() == 0) && hasNonzeroMantissa(lowerText)
	if exponent := value.MantExp(nil); isSaturated || exponent > extendedMaxExponent || exponent < extendedMinExponent {
		return nil, ErrNotFloat
	}
	return value, nil
}

// addToExtendedFloat is addToInteger for floats. It returns the formatted sum.
func addToExtendedFloat(stored []byte, exists bool, increment *big.Float) (sum []byte, err error) {
	value := new(big.Float).SetPrec(extendedPrecisionBits)
	if exists {
		if value, err = parseExtendedFloat(stored); err != nil {
			return nil, err
		}
	}
	if value.IsInf() || increment.IsInf() || value.Add(value, increment).MantExp(nil) > extendedMaxExponent {
		return nil, errNotFinite
	}
	sum = bytes.TrimSuffix(bytes.TrimRight(value.Append(nil, 'f', extendedDecimals), "0"), []byte("."))
	if string(sum) == "-0" {
		sum = sum[1:]
	}
	return sum, nil
}
