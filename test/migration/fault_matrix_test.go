//go:build extended

package migration

import (
	"testing"

	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestEveryFaultAtEveryStep(t *testing.T) {
	for name, inject := range faults {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			runFaultCases(t, inject, steps, inlineKeyCount)
		})
	}
}

func TestEveryFaultWhileTablesAreStaged(t *testing.T) {
	for name, inject := range faults {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			selected := []step{{destinationShard, driver.StepAcknowledge, protocol.KindImportChunk, false}}
			// The sender gives up a blocked chain and completes inline, which a cancel would race with.
			if name != "cancel" {
				selected = append(selected, step{destinationShard, staging.StepStage, protocol.KindImportChunk, false})
			}
			runFaultCases(t, inject, selected, stagedKeyCount)
		})
	}
}
