//go:build extended

package migration

import "testing"

func TestEveryFaultAtEveryStep(t *testing.T) {
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFaultCases(t, inject, steps)
		})
	}
}
