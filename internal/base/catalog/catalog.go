// Package catalog defines the cluster-wide configuration that the controllers order and each shard commits in its own
// log. See docs/design/catalog.md.
package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"time"
)

// MaxBytes bounds the values of all sections, which every cutover carries.
const MaxBytes = 64 << 10

// Catalog maps the name of a section to its latest revision. It is never modified, and nil is the empty catalog.
// Sections that this release does not know are stored and passed on unchanged.
type Catalog map[string]Revision

// Revision is one value of a section. The zero value is that of a section that was never set.
type Revision struct {
	Version uint64          `json:"version"`
	Value   json.RawMessage `json:"value"`
}

// supersedes is a total order, also if controllers that have lost their state assign a version twice.
func (r Revision) supersedes(other Revision) bool {
	return cmp.Or(cmp.Compare(r.Version, other.Version), bytes.Compare(r.Value, other.Value)) > 0
}

// GetVersion returns the version of the latest change, or 0.
func (c Catalog) GetVersion() (version uint64) {
	for _, revision := range c {
		version = max(version, revision.Version)
	}
	return version
}

// Covers reports whether no section of other supersedes that of c.
func (c Catalog) Covers(other Catalog) bool {
	for name, revision := range other {
		if revision.supersedes(c[name]) {
			return false
		}
	}
	return true
}

// Merge returns the later revision of each section. It is commutative, associative and idempotent, so copies agree
// whatever the order and the number of their deliveries.
func (c Catalog) Merge(other Catalog) Catalog {
	if c.Covers(other) {
		return c
	}
	merged := maps.Clone(other)
	for name, revision := range c {
		if revision.supersedes(merged[name]) {
			merged[name] = revision
		}
	}
	return merged
}

// Change replaces the value of one section, provided that the section still has PreviousVersion.
type Change struct {
	Section         string          `json:"section"`
	Value           json.RawMessage `json:"value"`
	PreviousVersion uint64          `json:"previous_version"`
}

// ApplyChange returns c with change, or c itself if the section already has that value. The new version is at least
// now in Unix milliseconds, so that it also exceeds the versions that recovered controllers have not seen yet.
func (c Catalog) ApplyChange(change Change, now time.Time) (Catalog, error) {
	current := c[change.Section]
	if bytes.Equal(current.Value, change.Value) {
		return c, nil
	}
	if current.Version != change.PreviousVersion {
		return nil, fmt.Errorf("catalog section %q was changed concurrently: it has version %d, expected %d; repeat the command",
			change.Section, current.Version, change.PreviousVersion)
	}
	version := max(c.GetVersion()+1, uint64(max(now.UnixMilli(), 0)))
	changed, byteCount := c.Merge(Catalog{change.Section: {version, change.Value}}), 0
	for _, revision := range changed {
		byteCount += len(revision.Value)
	}
	if byteCount > MaxBytes {
		return nil, fmt.Errorf("the catalog would have %d bytes, expected at most %d", byteCount, MaxBytes)
	}
	return changed, nil
}
