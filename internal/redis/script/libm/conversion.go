package libm

// TruncateToUnsigned converts number as C does on x86-64, where Go leaves the result of an overflow to the platform.
func TruncateToUnsigned(number float64) uint64 {
	switch {
	case number >= 1<<64:
		return 0
	case number >= 0:
		return uint64(number)
	case number > -(1 << 63):
		return uint64(int64(number))
	}
	return 1 << 63
}
