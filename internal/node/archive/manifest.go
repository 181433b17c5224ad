// Package archive is the format of a backup, which nodes and the command line read and write.
// docs/design/backup.md describes it.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// FormatVersion covers the manifest, the parts and the stored layout of the keys in them.
	FormatVersion = 3
	// versionedFormat is FormatVersion with a Manifest.ClusterVersion. Release 0.4.0 would ignore that field, and refuses this number.
	versionedFormat = 4
	// IDName is the file that holds Manifest.ID. It is written first. A node that reads the expected ID
	// there sees the same location as the command, and not a directory of its own with that path.
	IDName       = "backup.id"
	manifestName = "manifest.json"
	// PartPrefix starts the name of every file that a node writes.
	PartPrefix = "part-"
)

var (
	// ErrNoManifest is wrapped by the error for an incomplete backup.
	ErrNoManifest = errors.New("it has no " + manifestName)
	// uniqueNamePattern matches the names of FormatNamePrefix. The files of 0.2.0 have only counters.
	uniqueNamePattern = regexp.MustCompile(`^` + PartPrefix + `[A-Z2-7]{26,}-`)
)

// FormatNamePrefix returns the start of the names of a job's files. Because of id, no other backup has
// such a file, not even one that replaces this backup under its name.
func FormatNamePrefix(id string, jobNumber int) string {
	return fmt.Sprintf("%s%s-%06d", PartPrefix, id, jobNumber)
}

// HasUniqueName reports whether name starts with a result of FormatNamePrefix.
func HasUniqueName(name string) bool { return uniqueNamePattern.MatchString(name) }

// Manifest describes a backup. It is written last, so a location without it is incomplete.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Checksum is the SHA-256 of the file with an empty string in its stead. The releases before 0.4.0 write none.
	Checksum *string `json:"checksum"`
	// ID is random. Format version 1 has none.
	ID         string    `json:"id,omitempty"`
	ClusterID  string    `json:"cluster_id"`
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	// CutAt is the commit timestamp of all slots. It is zero if they were read at different times.
	CutAt time.Time `json:"cut_at,omitzero"`
	// ClusterVersion is the version that a shard needs to load the records. It is omitted up to version 4.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	// PartCount detects a manifest that has lost a part without slots.
	PartCount int              `json:"part_count"`
	Parts     []api.BackupPart `json:"parts"`
	// Catalog holds the settings that a restore gives to a cluster that has never set them.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
}

// RequireClusterVersion records that the backup may hold records of version.
func (m *Manifest) RequireClusterVersion(version clusterversion.Version) {
	if version > clusterversion.Release040 {
		m.FormatVersion, m.ClusterVersion = versionedFormat, max(m.ClusterVersion, version)
	}
}

// Validate checks that the parts hold every slot exactly once.
func (m *Manifest) Validate() error {
	if m.FormatVersion < 1 || m.FormatVersion > versionedFormat {
		return fmt.Errorf("it has format version %d; this binary supports 1 to %d", m.FormatVersion, versionedFormat)
	}
	if m.PartCount != len(m.Parts) {
		return fmt.Errorf("it lists %d parts, expected %d", len(m.Parts), m.PartCount)
	}
	var covered slot.Set
	for _, part := range m.Parts {
		if !IsFileName(part.Name) {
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

// ListDependencies returns the sorted names of the other backups that hold its chunks.
func (m *Manifest) ListDependencies() (names []string) {
	for _, part := range m.Parts {
		names = append(names, part.Dependencies...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsLaterInLogs reports whether m was read after other in the logs of all shards that they share, and there is one.
// Both are of one cluster.
func (m *Manifest) IsLaterInLogs(other *Manifest) (isLater bool) {
	lastIndexes := map[api.ShardID]uint64{}
	for _, part := range other.Parts {
		lastIndexes[part.Shard] = max(lastIndexes[part.Shard], part.Index)
	}
	for _, part := range m.Parts {
		if lastIndex, isShared := lastIndexes[part.Shard]; isShared && part.Index <= lastIndex {
			return false
		} else if isShared {
			isLater = true
		}
	}
	return isLater
}

// IsFileName reports whether name stays within its directory.
func IsFileName(name string) bool {
	return name != "." && name == path.Base(name) && filepath.IsLocal(name)
}

// ReadManifest returns the valid manifest of the backup in store. Errors name it as location.
func ReadManifest(ctx context.Context, store objectstore.Store, location string) (*Manifest, error) {
	encoded, err := store.Read(ctx, manifestName, 0, objectstore.ToEnd)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: %w", location, ErrNoManifest)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err = json.Unmarshal(encoded, manifest); err == nil {
		err = cmp.Or(manifest.Validate(), manifest.verifyChecksum(encoded))
	}
	if err != nil {
		return nil, fmt.Errorf("%s/%s is invalid: %w", location, manifestName, err)
	}
	return manifest, nil
}

func (m *Manifest) verifyChecksum(encoded []byte) error {
	if m.Checksum != nil && hashFile(bytes.Replace(encoded, []byte(*m.Checksum), nil, 1)) != *m.Checksum {
		return errors.New("it fails its checksum")
	}
	return nil
}

func (m Manifest) encodeWithChecksum(checksum string) ([]byte, error) {
	m.Checksum = &checksum
	encoded, err := json.MarshalIndent(&m, "", "  ")
	return append(encoded, '\n'), err
}

// WriteManifest completes a backup.
func WriteManifest(ctx context.Context, store objectstore.Store, manifest *Manifest) error {
	encoded, err := manifest.encodeWithChecksum("")
	if err == nil {
		encoded, err = manifest.encodeWithChecksum(hashFile(encoded))
	}
	if err != nil {
		return err
	}
	return store.Put(ctx, manifestName, encoded)
}
