package mover

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/slotkv/slotkv/internal/clock"
	"github.com/slotkv/slotkv/internal/slot"
)

// sweepInterval also keeps the deletion of files away from the cutover.
const sweepInterval = 2 * time.Second

// scheduleStagingSweep makes runStagingSweeps look at the staging directory until it is empty.
func (m *Mover) scheduleStagingSweep() {
	select {
	case m.sweepSignal <- struct{}{}:
	default:
	}
}

// runStagingSweeps deletes the tables of each ended import once the log has discarded its entries.
// Until then this replica may replay them, or send them to a peer that must fetch their tables.
func (m *Mover) runStagingSweeps() {
	// lastIndexes holds, for the directory of each ended import, an index after all of its entries.
	lastIndexes := map[string]uint64{}
	for clock.Sleep(m.lifetime, sweepInterval) == nil {
		directories, err := os.ReadDir(m.config.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.config.Logger.Warn("cannot list the staged tables", "error", err)
		}
		for _, directory := range directories {
			m.sweepImportDirectory(directory.Name(), lastIndexes)
		}
		if len(directories) == 0 {
			select {
			case <-m.sweepSignal:
			case <-m.lifetime.Done():
			}
		}
	}
}

func (m *Mover) sweepImportDirectory(name string, lastIndexes map[string]uint64) {
	var id tableID
	if _, err := fmt.Sscanf(name, importDirectoryFormat, &id.Epoch, &id.FirstSlot); err != nil || id.FirstSlot >= slot.Count {
		return
	}
	m.mutex.Lock()
	hasEnded := m.state.HasImportEnded(id.Epoch, id.FirstSlot)
	m.mutex.Unlock()
	if !hasEnded {
		return
	}
	log := m.shard.GetReplica()
	if lastIndexes[name] == 0 {
		lastIndexes[name] = m.shard.Store().GetAppliedIndex()
	}
	if log.GetStatus().FirstIndex <= lastIndexes[name] {
		log.DiscardLog(lastIndexes[name])
		return
	}
	delete(lastIndexes, name)
	if err := os.RemoveAll(filepath.Join(m.config.Directory, name)); err != nil {
		m.config.Logger.Warn("cannot delete staged tables", "error", err)
	}
}
