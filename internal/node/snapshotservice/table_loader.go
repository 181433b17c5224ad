package snapshotservice

import (
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// batchesPerTable weighs the syncs and the commit of each table against the memory of a job, which holds two tables' batches.
const batchesPerTable = 8

// tableLoader commits runs of a slot's batches as tables, and all others through the log. One commit overlaps the reading of the next.
type tableLoader struct {
	*loader
	stager *driver.RestoreStager
	run    []slotBatch
	// result receives the outcome of the running commit, and is nil without one.
	result chan error
}

func (t *tableLoader) addBatches(batches []slotBatch) error {
	// Only the last of batches can precede another of its slot.
	if len(batches) == 1 && batches[0].FitsTable() {
		if t.run = append(t.run, batches[0]); len(t.run) < batchesPerTable {
			return nil
		}
		batches = nil
	}
	run := t.run
	if t.run = nil; t.result != nil {
		if err := t.waitForCommit(); err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	t.result = result
	go func() {
		err := t.commitRun(run)
		if err == nil && batches != nil {
			err = t.commitBatches(batches)
		}
		result <- err
	}()
	return nil
}

func (t *tableLoader) waitForCommit() (err error) {
	if t.result != nil {
		err, t.result = <-t.result, nil
	}
	return err
}

func (t *tableLoader) commitRun(run []slotBatch) error {
	if len(run) >= batchesPerTable/2 {
		byteCount, batches := 0, make([]keyspace.RestoreBatch, len(run))
		for i := range run {
			batches[i], byteCount = run[i].RestoreBatch, byteCount+len(run[i].Puts)
			batches[i].RestoreID = t.request.RestoreID
		}
		if _, err := t.waitToWrite(0); err != nil {
			return err
		} else if t.stager.CommitTable(t.ctx, run[0].slot, batches) {
			t.job.addProgress(byteCount)
			return nil
		}
	}
	for i := range run {
		if err := t.commitBatches(run[i : i+1]); err != nil {
			return err
		}
	}
	return nil
}
