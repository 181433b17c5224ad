//go:build extended

package consistency

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const operatorTimeout = 2 * time.Second

// migrationDriver starts and cancels random migrations, and records every status that it reads.
type migrationDriver struct {
	*experiment
	mutex   sync.Mutex
	records map[api.Epoch]*migrationRecord
}

func (d *migrationDriver) recordStatus(migration api.Migration, isCancelConfirmed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.records[migration.ID]
	if record == nil {
		record = &migrationRecord{
			ID: uint64(migration.ID), Slots: migration.Slots, Source: int(migration.Source), Destination: int(migration.Destination),
			Created: migration.CreatedAt.Sub(d.start),
		}
		d.records[migration.ID] = record
	}
	record.IsCancelConfirmed = record.IsCancelConfirmed || isCancelConfirmed
	if state := string(migration.State); migration.State.IsTerminal() && !slices.Contains(record.TerminalStates, state) {
		record.TerminalStates, record.Ended = append(record.TerminalStates, state), d.getTime()
	}
}

// pollMigrations records all statuses, and returns an error unless all migrations have ended.
func (d *migrationDriver) pollMigrations() error {
	ctx, cancel := context.WithTimeout(d.context, operatorTimeout)
	defer cancel()
	migrations, err := d.cluster.Admin.ListMigrations(ctx)
	for _, migration := range migrations {
		d.recordStatus(migration, false)
		if !migration.State.IsTerminal() {
			err = fmt.Errorf("migration %d is %s: %s", migration.ID, migration.State, migration.Message)
		}
	}
	return err
}

// moveRandomSlots tries one migration of up to three slots, and cancels a third of the migrations.
// Refusals are expected, because it does not know which slots are moving or where they are.
func (d *migrationDriver) moveRandomSlots(random *rand.Rand) {
	var slots slot.Set
	for range 1 + random.IntN(3) {
		slots.Add(workloadSlots[random.IntN(len(workloadSlots))])
	}
	ctx, cancel := context.WithTimeout(d.context, operatorTimeout)
	defer cancel()
	migrations, _ := d.cluster.Admin.StartMigrations(ctx, slots, api.ShardID(random.IntN(shardCount)), "")
	for _, migration := range migrations {
		d.recordStatus(migration, false)
		if random.IntN(3) == 0 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(30*time.Millisecond)))
			if status, err := d.cluster.Admin.CancelMigration(ctx, migration.ID); err == nil {
				d.recordStatus(status, true)
			}
		}
	}
	time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
}
