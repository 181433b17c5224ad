// Package invariants selects the checks that make a latent defect fail a test.
package invariants

import "testing"

// Enabled is true in a test binary, and in the binary that tests build with the tag failpoints.
var Enabled = hasFailpoints || testing.Testing()

// PoisonBuffer overwrites a released buffer if Enabled, so that a use after the release never reads valid data.
func PoisonBuffer(buffer []byte) {
	const poisonByte = 0xdb
	if Enabled && len(buffer) > 0 {
		buffer[0] = poisonByte
		for length := 1; length < len(buffer); length *= 2 {
			copy(buffer[length:], buffer[:length])
		}
	}
}
