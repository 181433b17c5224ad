// Package extended separates the tests that only CI runs, with the build tag "extended", from the default ones.
package extended

import "testing"

// Require skips t without the build tag. It is for a slow test that shares a file with quick ones.
func Require(t testing.TB) {
	t.Helper()
	if !IsEnabled {
		t.Skip("it needs -tags extended")
	}
}

// ChooseCount returns extendedCount with the build tag, and defaultCount without.
func ChooseCount(defaultCount, extendedCount int) int {
	if IsEnabled {
		return extendedCount
	}
	return defaultCount
}
