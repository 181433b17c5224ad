package command

import (
	"bytes"
	"math"
	"strconv"
	"time"
)

// IsKeyword compares argument, ignoring ASCII case, with a lower-case keyword.
func IsKeyword(argument []byte, keyword string) bool {
	if len(argument) != len(keyword) {
		return false
	}
	for index, character := range argument {
		if toLower(character) != keyword[index] {
			return false
		}
	}
	return true
}

// parseKeyword returns the index of argument among keywords, or else invalid.
func parseKeyword[Index ~uint8](argument []byte, invalid error, keywords ...string) (Index, error) {
	for index, keyword := range keywords {
		if IsKeyword(argument, keyword) {
			return Index(index), nil
		}
	}
	return 0, invalid
}

// isFlushMode reports whether options is empty, SYNC or ASYNC.
func isFlushMode(options [][]byte) bool {
	return len(options) == 0 || len(options) == 1 && (IsKeyword(options[0], "sync") || IsKeyword(options[0], "async"))
}

func toLower(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// ParseInt accepts only the canonical decimal form of an int64, as Valkey does:
// no plus sign, leading zero or space.
func ParseInt(argument []byte) (int64, error) {
	const maxDigits = 19
	digits, limit := argument, uint64(math.MaxInt64)
	isNegative := len(digits) > 0 && digits[0] == '-'
	if isNegative {
		digits, limit = digits[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > maxDigits || digits[0] == '0' && len(argument) > 1 {
		return 0, ErrNotInteger
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, ErrNotInteger
		}
		magnitude = 10*magnitude + uint64(digit-'0')
	}
	if magnitude > limit {
		return 0, ErrNotInteger
	}
	if isNegative {
		return -int64(magnitude), nil
	}
	return int64(magnitude), nil
}

// ParseIntAtLeast returns invalid unless argument is an integer of at least minimum.
func ParseIntAtLeast(argument []byte, minimum int64, invalid error) (int64, error) {
	value, err := ParseInt(argument)
	if err != nil || value < minimum {
		return 0, invalid
	}
	return value, nil
}

// ParseIntPair parses two integers, such as the ends of a range.
func ParseIntPair(firstArgument, secondArgument []byte) (first, second int64, err error) {
	if first, err = ParseInt(firstArgument); err != nil {
		return 0, 0, err
	}
	second, err = ParseInt(secondArgument)
	return first, second, err
}

// ParseFloat accepts infinities, and rejects NaN, overflow and underflow.
func ParseFloat(argument []byte) (float64, error) {
	if integer, err := ParseInt(argument); err == nil {
		return float64(integer), nil
	}
	value, err := strconv.ParseFloat(string(argument), 64)
	if err != nil || math.IsNaN(value) || bytes.IndexByte(argument, '_') >= 0 || value == 0 && hasNonzeroMantissa(argument) {
		return 0, ErrNotFloat
	}
	return value, nil
}

func hasNonzeroMantissa(number []byte) bool {
	if exponentIndex := bytes.IndexAny(number, "eEpP"); exponentIndex >= 0 {
		number = number[:exponentIndex]
	}
	return bytes.ContainsAny(number, "123456789")
}

const (
	errTimeoutRange    = Error("ERR timeout is out of range")
	errNegativeTimeout = Error("ERR timeout is negative")
	maxTimeoutMillis   = 100 * 365 * 24 * 3600 * 1000
)

// ParseTimeout parses the timeout of a blocking command, in seconds.
func ParseTimeout(argument []byte) (time.Duration, error) {
	seconds, err := ParseFloat(argument)
	millis := math.Ceil(seconds * 1000)
	switch {
	case err != nil:
		return 0, Error("ERR timeout is not a float or out of range")
	case millis >= math.MaxInt64:
		return 0, errTimeoutRange
	case millis < 0:
		return 0, errNegativeTimeout
	}
	return time.Duration(min(millis, maxTimeoutMillis)) * time.Millisecond, nil
}

// ClampRange resolves the inclusive indexes start and stop, of which negative
// ones count from the end, against a sequence of length elements.
func ClampRange(start, stop, length int64) (first, count int64) {
	if start < 0 {
		start = max(start+length, 0)
	}
	if stop < 0 {
		stop += length
	}
	if stop = min(stop, length-1); start > stop {
		return 0, 0
	}
	return start, stop - start + 1
}
