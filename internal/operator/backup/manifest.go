// Package backup copies a live cluster to a directory, and loads that directory into a cluster with
// any number of shards. docs/backup.md describes the guarantees and the format.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// FormatVersion covers the manifest, the parts and the stored layout of the keys in them.
	FormatVersion = 1
	manifestName  = "manifest.json"
)

// Manifest describes a backup. It is written last, so a directory without it is incomplete.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`
	// PartCount detects a manifest that has lost a part without slots.
	PartCount int    `json:"part_count"`
	Parts     []Part `json:"parts"`
}

// Part is one file of a backup. It holds whole slots, or the scripts of a shard.
type Part struct {
	Name  string   `json:"name"`
	Slots slot.Set `json:"slots"`
	// Shard and Index name the log position at which the part was read.
	Shard api.ShardID `json:"shard"`
	Index uint64      `json:"index"`
	// RecordBytes is the uncompressed size of the part's records.
	RecordBytes int64  `json:"record_bytes"`
	KeyCount    int64  `json:"key_count"`
	FileBytes   int64  `json:"file_bytes"`
	SHA256      string `json:"sha256"`
}

// Summary totals the parts of a backup.
type Summary struct {
	Directory   string    `json:"directory"`
	ClusterID   string    `json:"cluster_id"`
	StartedAt   time.Time `json:"started_at"`
	FinishedAt  time.Time `json:"finished_at"`
	PartCount   int       `json:"part_count"`
	KeyCount    int64     `json:"key_count"`
	RecordBytes int64     `json:"record_bytes"`
	FileBytes   int64     `json:"file_bytes"`
}

func (m *Manifest) summarize(directory string) Summary {
	summary := Summary{Directory: directory, ClusterID: m.ClusterID, StartedAt: m.StartedAt, FinishedAt: m.FinishedAt, PartCount: len(m.Parts)}
	for _, part := range m.Parts {
		summary.KeyCount += part.KeyCount
		summary.RecordBytes += part.RecordBytes
		summary.FileBytes += part.FileBytes
	}
	return summary
}

// validate checks that the parts hold every slot exactly once.
func (m *Manifest) validate() error {
	if m.FormatVersion != FormatVersion {
		return fmt.Errorf("it has format version %d; this binary supports %d", m.FormatVersion, FormatVersion)
	}
	if m.PartCount != len(m.Parts) {
		return fmt.Errorf("it lists %d parts, expected %d", len(m.Parts), m.PartCount)
	}
	var covered slot.Set
	for _, part := range m.Parts {
		if part.Name != filepath.Base(part.Name) || !filepath.IsLocal(part.Name) {
			return fmt.Errorf("part name %q is not a file name", part.Name)
		}
		if repeated := covered.Intersect(part.Slots); !repeated.IsEmpty() {
			return fmt.Errorf("slots %s are in more than one part", repeated)
		}
		covered = covered.Union(part.Slots)
	}
	if missing := slot.NewFullSet().Subtract(covered); !missing.IsEmpty() {
		return fmt.Errorf("slots %s are in no part", missing)
	}
	return nil
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err = json.Unmarshal(encoded, manifest); err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is invalid: %w", path, err)
	}
	return manifest, nil
}

// writeManifest makes the parts' directory entries durable before the manifest's.
func writeManifest(directory string, manifest *Manifest) error {
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	if err := fsutil.SyncDirectory(directory); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, manifestName), append(encoded, '\n'), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return errors.Join(fsutil.SyncDirectory(directory), fsutil.SyncDirectory(filepath.Dir(directory)))
}
