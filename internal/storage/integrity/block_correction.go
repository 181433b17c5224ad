package integrity

import (
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// invertBitUntilValid inverts the one bit of data that makes isValid true, and reports whether there is one.
func invertBitUntilValid(data []byte, isValid func() bool) bool {
	for bit := range 8 * len(data) {
		if data[bit/8] ^= 1 << (bit % 8); isValid() {
			return true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// blockCorrectingFS undoes one flipped bit in each block below minCheckedBlockBytes that is read from a table,
// without changing the file.
type blockCorrectingFS struct{ vfs.FS }

// WithCorrectedBlocks wraps fs in a blockCorrectingFS.
func WithCorrectedBlocks(fs vfs.FS) vfs.FS { return blockCorrectingFS{fs} }

func (fs blockCorrectingFS) Unwrap() vfs.FS { return fs.FS }

func (fs blockCorrectingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !IsTable(path) {
		return file, err
	}
	return blockCorrectingFile{file}, nil
}

type blockCorrectingFile struct{ vfs.File }

func (f blockCorrectingFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	isValid := func() bool {
		return CheckBlockChecksum(data, block.Handle{Length: uint64(count - block.TrailerLen)}) == nil
	}
	if err == nil && block.TrailerLen < count && count < minCheckedBlockBytes && !isValid() {
		invertBitUntilValid(data, isValid)
	}
	return count, err
}
