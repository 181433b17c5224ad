// Package fsutil has the file operations that need care: state files, which are JSON with a format
// version and a checksum and are replaced atomically, and deletion that does not delay the Raft log.
package fsutil

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
)

// ErrCorruptStateFile marks a file that is not what WriteStateFile wrote.
var ErrCorruptStateFile = errors.New("the file is corrupt")

type envelope struct {
	Format   int             `json:"format"`
	Checksum uint64          `json:"checksum"`
	Value    json.RawMessage `json:"value"`
}

// WriteStateFile replaces the file at path. After a crash the file holds the old value or the new one.
func WriteStateFile(path string, format int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data := fmt.Appendf(nil, `{"format":%d,"checksum":%d,"value":%s}`+"\n", format, computeChecksum(format, encoded), encoded)
	if err := renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadStateFile decodes the file at path into value. A missing file gives an error that matches
// fs.ErrNotExist.
func ReadStateFile(path string, format int, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored envelope
	if json.Unmarshal(data, &stored) != nil || stored.Checksum != computeChecksum(stored.Format, stored.Value) {
		return fmt.Errorf("read %s: %w", path, ErrCorruptStateFile)
	}
	if stored.Format != format {
		return fmt.Errorf("%s has format %d, and this version reads format %d", path, stored.Format, format)
	}
	if err := json.Unmarshal(stored.Value, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// computeChecksum covers the format too, so that a damaged format is not taken for a newer one.
func computeChecksum(format int, encoded []byte) uint64 {
	return xxh3.HashSeed(encoded, uint64(format))
}
