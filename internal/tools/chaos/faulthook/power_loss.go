package faulthook

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const sectorBytes = 512

type undoRecord struct {
	offset, length, fileSize int64
	overwritten              []byte
}

// parseJournal ignores a last record that is incomplete, because its write never started.
func parseJournal(journal []byte) (records []undoRecord) {
	for len(journal) >= recordHeaderBytes {
		readField := func(index int) int64 { return int64(binary.LittleEndian.Uint64(journal[8*index:])) }
		record := undoRecord{offset: readField(0), length: readField(1), fileSize: readField(2)}
		end := recordHeaderBytes + countOverwrittenBytes(record.offset, record.length, record.fileSize)
		if end > int64(len(journal)) {
			break
		}
		record.overwritten, journal = journal[recordHeaderBytes:end], journal[end:]
		records = append(records, record)
	}
	return records
}

// SealJournals drops the incomplete records of a killed process, so that its successor can append.
func SealJournals(directory string) error {
	return visitJournals(directory, func(journalPath string, records []undoRecord) error {
		size := 0
		for _, record := range records {
			size += recordHeaderBytes + len(record.overwritten)
		}
		return os.Truncate(journalPath, int64(size))
	})
}

func visitJournals(directory string, visit func(journalPath string, records []undoRecord) error) error {
	// Without the directory, nothing is unsynced.
	entries, _ := os.ReadDir(filepath.Join(directory, undoSubdirectory))
	for _, entry := range entries {
		if path := filepath.Join(directory, undoSubdirectory, entry.Name()); strings.HasSuffix(path, journalSuffix) {
			journal, err := os.ReadFile(path)
			if err == nil {
				err = visit(path, parseJournal(journal))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// LoseUnsyncedWrites undoes writes of the stopped process that used directory, and returns how many.
// Each file loses all its unsynced writes, or keeps a prefix of them that ends at a sector boundary.
// If random is nil, all are lost.
func LoseUnsyncedWrites(directory string, random *rand.Rand) (lostCount int, err error) {
	err = visitJournals(directory, func(journalPath string, records []undoRecord) error {
		if len(records) > 0 && random != nil && random.IntN(2) == 0 {
			records = records[random.IntN(len(records)):]
			records[0].keepPrefix(random.Int64N(records[0].length + 1))
		}
		lostCount += len(records)
		return undoWrites(strings.TrimSuffix(journalPath, journalSuffix), records)
	})
	return lostCount, errors.Join(err, ForgetUnsyncedWrites(directory))
}

// ForgetUnsyncedWrites treats everything as durable, as after the disk was replaced.
func ForgetUnsyncedWrites(directory string) error {
	return os.RemoveAll(filepath.Join(directory, undoSubdirectory))
}

// keepPrefix shrinks the record so that at most byteCount bytes of its write survive.
func (r *undoRecord) keepPrefix(byteCount int64) {
	if end := (r.offset + byteCount) / sectorBytes * sectorBytes; end > r.offset {
		r.overwritten = r.overwritten[min(end-r.offset, int64(len(r.overwritten))):]
		r.offset, r.fileSize = end, max(r.fileSize, end)
	}
}

func undoWrites(path string, records []undoRecord) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, record := range slices.Backward(records) {
		if _, err := file.WriteAt(record.overwritten, record.offset); err != nil {
			return err
		}
		if err := file.Truncate(record.fileSize); err != nil {
			return err
		}
	}
	return nil
}
