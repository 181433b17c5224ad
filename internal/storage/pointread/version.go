package pointread

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// version is an immutable list of the database's tables.
type version struct {
	// runs are newest first, so the first table that knows a key decides.
	runs   []sortedRun
	levels [][]pebble.SSTableInfo
	// pin is never positioned. It keeps the files on disk.
	pin         *pebble.Iterator
	changeCount uint64
	userCount   atomic.Int64
}

// table is the part of a file that an excise has left.
type table struct {
	smallest []byte
	// limit is exclusive.
	limit     []byte
	file      *tableFile
	sizeBytes int64
}

// sortedRun holds disjoint tables in key order.
type sortedRun []table

// findFirstAbove returns the index of the first table that ends above key.
func (run sortedRun) findFirstAbove(key []byte) int {
	return sort.Search(len(run), func(index int) bool { return bytes.Compare(key, run[index].limit) < 0 })
}

func (run sortedRun) findTable(key []byte) *table {
	if index := run.findFirstAbove(key); index < len(run) && bytes.Compare(run[index].smallest, key) <= 0 {
		return &run[index]
	}
	return nil
}

// selectTables returns the tables that overlap [lower, upper).
func (run sortedRun) selectTables(lower, upper []byte) sortedRun {
	run = run[run.findFirstAbove(lower):]
	return run[:sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].smallest, upper) >= 0 })]
}

// PinTables lists the tables of database by level, and returns an iterator that keeps them on disk.
// Pebble cannot list the tables of an iterator, so they are listed before and after it is opened: a
// table in both lists was live in between.
func PinTables(database *pebble.DB) (levels [][]pebble.SSTableInfo, pin *pebble.Iterator, err error) {
	for {
		if levels, err = database.SSTables(); err != nil {
			return nil, nil, err
		}
		if pin, err = database.NewIter(nil); err != nil {
			return nil, nil, err
		}
		after, err := database.SSTables()
		if err == nil && areLevelsEqual(levels, after) {
			return levels, pin, nil
		}
		if err = errors.Join(err, pin.Close()); err != nil {
			return nil, nil, err
		}
	}
}

// GetTableEnd returns the exclusive upper bound of a table's keys.
func GetTableEnd(info *pebble.SSTableInfo) []byte {
	if info.Largest.IsExclusiveSentinel() {
		return info.Largest.UserKey
	}
	return slices.Concat(info.Largest.UserKey, []byte{0})
}

func areLevelsEqual(a, b [][]pebble.SSTableInfo) bool {
	return slices.EqualFunc(a, b, func(a, b []pebble.SSTableInfo) bool {
		return slices.EqualFunc(a, b, func(a, b pebble.SSTableInfo) bool { return a.FileNum == b.FileNum })
	})
}

// arrangeRuns relies on Pebble's order: level 0 from oldest to newest, and the others by key. It requires r.mutex.
func (r *Reader) arrangeRuns(levels [][]pebble.SSTableInfo) (runs []sortedRun) {
	for _, info := range slices.Backward(levels[0]) {
		added, runIndex := r.attachTable(info), len(runs)
		for runIndex > 0 && len(runs[runIndex-1].selectTables(added.smallest, added.limit)) == 0 {
			runIndex--
		}
		if runIndex == len(runs) {
			runs = append(runs, nil)
		}
		runs[runIndex] = slices.Insert(runs[runIndex], runs[runIndex].findFirstAbove(added.smallest), added)
	}
	for _, level := range levels[1:] {
		var run sortedRun
		for _, info := range level {
			run = append(run, r.attachTable(info))
		}
		if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return runs
}

func (r *Reader) attachTable(info pebble.SSTableInfo) table {
	number := uint64(info.BackingSSTNum)
	file := r.files[number]
	if file == nil {
		file = &tableFile{reader: r, number: number}
		file.descriptor.path = r.options.FS.PathJoin(r.options.Directory, file.getName())
		r.files[number] = file
	}
	file.tableCount++
	return table{smallest: info.Smallest.UserKey, limit: GetTableEnd(&info), file: file, sizeBytes: int64(info.Size)}
}

// detachFiles returns the files that only v has used. It requires r.mutex.
func (r *Reader) detachFiles(v *version) (unused []*tableFile) {
	for _, run := range v.runs {
		for _, detached := range run {
			if detached.file.tableCount--; detached.file.tableCount == 0 {
				delete(r.files, detached.file.number)
				unused = append(unused, detached.file)
			}
		}
	}
	return unused
}
