package integrity

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble keeps the name of its MANIFEST and its format version in the names of two empty files.
const (
	manifestMarkerName = "manifest"
	formatMarkerName   = "format-version"
)

// Location is the directory of a database.
type Location struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
}

var markerPattern = regexp.MustCompile(`^marker\.(manifest\.\d+\.MANIFEST-\d+|format-version\.\d+\.\d+|restore\.\d+\.[A-Z2-7]+)$`)

// strayFilteringFS omits from the listing of directory the files that hold no data, but would fail pebble.Open.
type strayFilteringFS struct {
	vfs.FS
	directory string
}

// WithoutStrayFiles wraps fs in a strayFilteringFS.
func WithoutStrayFiles(fs vfs.FS, directory string) vfs.FS { return strayFilteringFS{fs, directory} }

func (f strayFilteringFS) Unwrap() vfs.FS { return f.FS }

func (f strayFilteringFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if directory == f.directory {
		names = slices.DeleteFunc(names, f.isStray)
	}
	return names, err
}

func (f strayFilteringFS) isStray(name string) bool {
	if strings.HasPrefix(name, "OPTIONS-") {
		options := pebble.Options{Comparer: pebble.DefaultComparer, Merger: pebble.DefaultMerger}
		return options.CheckCompatibility(f.directory, string(ReadFileOrNil(f.FS, f.PathJoin(f.directory, name)))) != nil
	}
	return strings.HasPrefix(name, "marker.") && !markerPattern.MatchString(name)
}

// RecreateMarkers precedes a pebble.Open that may write. Without the marker of the MANIFEST, that call would create
// an empty database and delete every table.
func RecreateMarkers(location Location, pebbleFormat pebble.FormatMajorVersion) error {
	names, err := location.FS.List(location.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !slices.ContainsFunc(names, IsTable) {
		return err
	}
	err = ensureMarker(location, manifestMarkerName, func() (string, error) { return findLastManifest(location, names) })
	if err != nil {
		return err
	}
	return ensureMarker(location, formatMarkerName, func() (string, error) { return pebbleFormat.String(), nil })
}

func ensureMarker(location Location, name string, computeValue func() (string, error)) error {
	value, err := atomicfs.ReadMarker(location.FS, location.Directory, name)
	if err != nil || value != "" {
		return err
	}
	value, err = computeValue()
	if err != nil {
		return err
	}
	location.Logger.Warn("creating a missing marker file of the store", "directory", location.Directory, "marker", name, "value", value)
	marker, _, err := atomicfs.LocateMarker(location.FS, location.Directory, name)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(value), marker.Close())
}

// findLastManifest returns the MANIFEST with the highest number among names. Pebble switches to a MANIFEST only
// after its second record, so a shorter one may list too few tables.
func findLastManifest(location Location, names []string) (lastName string, _ error) {
	var lastNumber uint64
	for _, name := range names {
		digits, isManifest := strings.CutPrefix(name, "MANIFEST-")
		if number, err := strconv.ParseUint(digits, 10, 64); isManifest && err == nil && number > lastNumber {
			lastName, lastNumber = name, number
		}
	}
	if lastName == "" {
		return "", fmt.Errorf("%w: %s has tables, but no MANIFEST", ErrCorruption, location.Directory)
	}
	records := pebblerecord.NewReader(bytes.NewReader(ReadFileOrNil(location.FS, location.FS.PathJoin(location.Directory, lastName))), 0)
	for range 2 {
		record, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, record)
		}
		if err != nil {
			return "", fmt.Errorf("%w: %s has no marker.manifest file, and %s is incomplete: %w", ErrCorruption, location.Directory, lastName, err)
		}
	}
	return lastName, nil
}
