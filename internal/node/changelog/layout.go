// Package changelog is the format of an archive: the committed logs of all shards, and bases to replay them on.
// Restores, status reports and pruning read it through one Reader. See docs/design/change-log.md.
package changelog

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	formatVersion = 1
	// IDName is the file that holds the archive's ID. A node that reads the expected ID there sees the right location.
	IDName      = "archive.id"
	idSeparator = " "

	spanDirectory = "spans"
	baseDirectory = "bases"
	logDirectory  = "log"
	horizonName   = "horizon.json"
	periodsName   = "periods.json"
	headName      = "head.json"
	manifestName  = "manifest.json"

	recordSuffix    = ".json"
	endMarkerFormat = "%d-%d.ended-%d"
	segmentSuffix   = ".segment"
	scriptsSuffix   = "-scripts" + segmentSuffix
	hourLayout      = "2006-01-02T15"
)

// ErrNoArchive is wrapped by the error for a location without IDName.
var ErrNoArchive = errors.New("it has no file " + IDName)

// CreateArchive returns the ID of the archive of clusterID in root, which it creates if root is empty.
func CreateArchive(ctx context.Context, root objectstore.Root, clusterID string) (archiveID string, _ error) {
	archiveID, err := ReadArchiveID(ctx, root)
	if errors.Is(err, ErrNoArchive) {
		if err := root.Create(ctx); err != nil {
			return "", err
		}
		archiveID = clusterID + idSeparator + rand.Text()
		return archiveID, root.Put(ctx, IDName, []byte(archiveID))
	}
	if err == nil && GetClusterID(archiveID) != clusterID {
		return "", fmt.Errorf("the location holds the archive of cluster %q, expected %s; choose an empty one", GetClusterID(archiveID), clusterID)
	}
	return archiveID, err
}

// ReadArchiveID returns the content of IDName.
func ReadArchiveID(ctx context.Context, store objectstore.Store) (string, error) {
	const maxIDBytes = 256
	id, err := store.Read(ctx, IDName, 0, maxIDBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return "", ErrNoArchive
	}
	return string(id), err
}

// Periods are those of the last start. They outlast a stop, because a restart with the defaults could prune weeks of history.
type Periods struct {
	Retention    time.Duration `json:"retention"`
	BaseInterval time.Duration `json:"base_interval"`
	// GivenBaseInterval points to 0 if BaseInterval is the default. It is nil in a file of release 0.5.0.
	GivenBaseInterval *time.Duration `json:"given_base_interval,omitempty"`
}

// ReadPeriods returns zero values for a new archive.
func ReadPeriods(ctx context.Context, store objectstore.Store) (periods Periods, err error) {
	err = readOptionalRecord(ctx, store, periodsName, &periods)
	return periods, err
}

// WritePeriods precedes each start.
func WritePeriods(ctx context.Context, store objectstore.Store, periods Periods) error {
	return writeRecord(ctx, store, periodsName, periods)
}

// GetClusterID returns the ID of the cluster that writes an archive.
func GetClusterID(archiveID string) string {
	clusterID, _, _ := strings.Cut(archiveID, idSeparator)
	return clusterID
}

// IsDataName reports whether name may be a segment or a file of a base.
func IsDataName(name string) bool {
	return fs.ValidPath(name) && (strings.HasPrefix(name, logDirectory+"/") || strings.HasPrefix(name, baseDirectory+"/"))
}

// formatName names a span or a base.
func formatName(timestamp hlc.Timestamp, shard api.ShardID) string {
	return fmt.Sprintf("%d-%d", timestamp, shard)
}

func formatSpanPath(id api.SpanID) string {
	return path.Join(spanDirectory, formatName(id.Start, id.Shard)+recordSuffix)
}

func formatEndMarkerPath(id api.SpanID, end hlc.Timestamp) string {
	return path.Join(spanDirectory, fmt.Sprintf(endMarkerFormat, id.Start, id.Shard, end))
}

func parseEndMarker(name string) (id api.SpanID, end hlc.Timestamp, isMarker bool) {
	_, err := fmt.Sscanf(name, endMarkerFormat, &id.Start, &id.Shard, &end)
	return id, end, err == nil && name == path.Base(formatEndMarkerPath(id, end))
}

// isRecordName excludes the temporary files of a directory, and the files of other programs.
func isRecordName(name string) bool {
	var id api.SpanID
	_, err := fmt.Sscanf(name, "%d-%d", &id.Start, &id.Shard)
	return err == nil && name == formatName(id.Start, id.Shard)+recordSuffix
}

func formatLogPath(id api.SpanID) string {
	return path.Join(logDirectory, formatName(id.Start, id.Shard))
}

// formatHour names the directory of the segments that end in the hour of timestamp, as List returns it.
func formatHour(timestamp hlc.Timestamp) string { return timestamp.ToTime().Format(hourLayout) + "/" }

func formatSegmentName(segment api.Segment) string {
	suffix := segmentSuffix
	if segment.HasScripts {
		suffix = scriptsSuffix
	}
	return fmt.Sprintf("%d-%d%s", segment.Start, segment.End, suffix)
}

func formatSegmentPath(id api.SpanID, segment api.Segment) string {
	return path.Join(formatLogPath(id), formatHour(segment.End), formatSegmentName(segment))
}

func parseSegmentName(name string) (segment api.Segment, isSegment bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &segment.Start, &segment.End)
	segment.HasScripts = strings.HasSuffix(name, scriptsSuffix)
	return segment, err == nil && name == formatSegmentName(segment)
}

// checkedRecord is the format of each JSON file. Checksum is the XXH3 hash of Value.
type checkedRecord struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint64          `json:"checksum,string"`
	Value         json.RawMessage `json:"value"`
}

func writeRecord(ctx context.Context, store objectstore.Store, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		encoded, err = json.Marshal(checkedRecord{formatVersion, xxh3.Hash(encoded), encoded})
	}
	if err != nil {
		return err
	}
	return store.Put(ctx, name, encoded)
}

func readRecord(ctx context.Context, store objectstore.Store, name string, value any) error {
	encoded, err := store.Read(ctx, name, 0, objectstore.ToEnd)
	if err != nil {
		return err
	}
	var record checkedRecord
	err = json.Unmarshal(encoded, &record)
	switch {
	case err != nil:
	case record.FormatVersion > formatVersion:
		return fmt.Errorf("file %s of the archive has format version %d; this binary supports %d", name, record.FormatVersion, formatVersion)
	case xxh3.Hash(record.Value) != record.Checksum:
		err = errChecksum
	default:
		err = json.Unmarshal(record.Value, value)
	}
	return newDamageError(name, err)
}

// readOptionalRecord leaves value unchanged if the file is absent.
func readOptionalRecord(ctx context.Context, store objectstore.Store, name string, value any) error {
	if err := readRecord(ctx, store, name, value); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

var (
	errDamaged  = archive.ErrDamaged
	errChecksum = errors.New("it fails its checksum")
)

func newDamageError(name string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("file %s of the archive %w: %w", name, errDamaged, cause)
}
