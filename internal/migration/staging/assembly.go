package staging

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

const (
	sectorBytes = 512
	// maxCombinationCount bounds the digests that one assembly computes.
	maxCombinationCount = 64
)

// tableConflict is a run of sectors in which the copies of a table differ.
type tableConflict struct {
	offset int64
	// candidates are the distinct contents that the run may have had, the likeliest first.
	candidates [][]byte
}

// assembleTable combines the chunks that readCopies returns for each offset. The file appears at path only if
// it has the expected digest. Conflicts beyond maxCombinationCount keep their first candidate.
func assembleTable(path string, expected transfer.Digest, readCopies func(offset int64) ([][]byte, error)) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // The sweep removes what remains.
	var conflicts []tableConflict
	combinationCount := 1
	for offset := int64(0); offset < expected.FileBytes; offset += salvageChunkBytes {
		copies, err := readCopies(offset)
		if err != nil {
			return err
		}
		chunk := bytes.Clone(copies[0][:min(salvageChunkBytes, expected.FileBytes-offset)])
		for start := 0; start < len(chunk); start += sectorBytes {
			end := findConflictEnd(copies, start, len(chunk))
			if end == start {
				continue
			}
			candidates := listCandidates(copies, start, end)
			copy(chunk[start:], candidates[0])
			if combinationCount*len(candidates) <= maxCombinationCount {
				combinationCount *= len(candidates)
				conflicts = append(conflicts, tableConflict{offset + int64(start), candidates})
			}
			start = end
		}
		if _, err := file.Write(chunk); err != nil {
			return err
		}
	}
	if err := resolveConflicts(file.File, conflicts, expected); err != nil {
		return fmt.Errorf("none of %d combinations of the copies is intact: %w", combinationCount, err)
	} else if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

// findConflictEnd returns the offset of the first sector from start on in which all copies agree, or limit.
func findConflictEnd(copies [][]byte, start, limit int) int {
	for ; start < limit; start += sectorBytes {
		end := min(start+sectorBytes, limit)
		if !slices.ContainsFunc(copies[1:], func(other []byte) bool { return !bytes.Equal(other[start:end], copies[0][start:end]) }) {
			return start
		}
	}
	return limit
}

// listCandidates returns the contents of copies from start to end. With three copies, the majority of each bit is first.
func listCandidates(copies [][]byte, start, end int) (candidates [][]byte) {
	if len(copies) >= 3 {
		majority := make([]byte, end-start)
		for index := range majority {
			a, b, c := copies[0][start+index], copies[1][start+index], copies[2][start+index]
			majority[index] = a&b | a&c | b&c
		}
		candidates = append(candidates, majority)
	}
	for _, chunk := range copies {
		if !slices.ContainsFunc(candidates, func(candidate []byte) bool { return bytes.Equal(candidate, chunk[start:end]) }) {
			candidates = append(candidates, bytes.Clone(chunk[start:end]))
		}
	}
	return candidates
}

// resolveConflicts writes each combination of the candidates of conflicts to file, until that has the expected digest.
func resolveConflicts(file *os.File, conflicts []tableConflict, expected transfer.Digest) (err error) {
	if len(conflicts) == 0 {
		return verifyFileDigest(file.Name(), expected)
	}
	for _, candidate := range conflicts[0].candidates {
		if _, err := file.WriteAt(candidate, conflicts[0].offset); err != nil {
			return err
		}
		if err = resolveConflicts(file, conflicts[1:], expected); err == nil {
			break
		}
	}
	return err
}
