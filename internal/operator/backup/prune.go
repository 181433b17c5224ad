package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
)

// Retention selects the backups that Prune keeps. The newest restorable one of each cluster always stays.
type Retention struct {
	// Count is the number of restorable backups to keep of each cluster, and Duration the age up to which all stay.
	Count    int
	Duration time.Duration
	// DeletesIncomplete also deletes backups without a manifest, which fails one that is still running.
	DeletesIncomplete bool
	IsDryRun          bool
}

// State is what a backup is after Prune.
type State string

// The states.
const (
	StateKept State = "kept"
	// StateBroken is a kept backup that needs a missing one.
	StateBroken State = "broken"
	// StateIncomplete is a backup that is running or has failed.
	StateIncomplete State = "incomplete"
	// StateExpired cannot be restored, and holds data of the backups that need it.
	StateExpired State = "expired"
	StateDeleted State = "deleted"
)

// Entry is one backup of a parent directory.
type Entry struct {
	Name      string    `json:"name"`
	State     State     `json:"state"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// Dependencies names the backups that it needs, and Missing those of them that are deleted or replaced.
	Dependencies []string `json:"dependencies,omitempty"`
	Missing      []string `json:"missing,omitempty"`

	inventory *archive.Inventory
	root      objectstore.Root
}

// getIdentity is equal for a backup and a link to it.
func (e *Entry) getIdentity() string { return cmp.Or(e.inventory.ID, "/"+e.Name) }

// Prune expires the backups under options.Directory that retention does not keep, and deletes those that no other
// needs. It returns all of them, the newest first.
//
// A new backup records its bases and then checks that its base has a manifest. Prune removes manifests and
// then reads those records, so that one of the two notices the other.
func Prune(ctx context.Context, options Options, retention Retention) ([]*Entry, error) {
	parent, err := newSession(nil, options)
	if err != nil {
		return nil, err
	}
	entries, err := parent.listBackups(ctx)
	if err != nil {
		return nil, err
	} else if len(entries) == 0 {
		return nil, fmt.Errorf("%s holds no backups; --dir is the parent directory of the backups", options.Directory)
	}
	expiring := selectExpired(entries, retention, time.Now())
	current := entries
	if !retention.IsDryRun {
		for _, entry := range expiring {
			if err := archive.Expire(ctx, entry.root); err != nil {
				return nil, err
			}
		}
		if current, err = parent.listBackups(ctx); err != nil {
			return nil, err
		}
	}
	neededIdentities := findNeededIdentities(current)
	for _, entry := range entries {
		if entry.State != StateExpired || neededIdentities[entry.getIdentity()] {
			continue
		}
		if entry.State = StateDeleted; !retention.IsDryRun {
			if err := archive.DeleteExpired(ctx, entry.root); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

// listBackups fails for a backup that it cannot read, because that may need any other.
func (s *session) listBackups(ctx context.Context) (entries []*Entry, _ error) {
	names, err := s.store.List(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		name, isDirectory := strings.CutSuffix(name, "/")
		if !isDirectory || name == "lost+found" {
			continue
		}
		entry, location := &Entry{Name: name}, s.location
		location.Path += "/" + name
		if entry.root, err = objectstore.Open(location); err != nil {
			return nil, err
		} else if entry.inventory, err = archive.ReadInventory(ctx, entry.root, location.Path); err != nil {
			return nil, err
		}
		switch inventory := entry.inventory; {
		case inventory == nil:
			continue
		case inventory.IsExpired:
			entry.State = StateExpired
		case inventory.Manifest == nil:
			entry.State, entry.Dependencies = StateIncomplete, slices.Sorted(maps.Keys(inventory.BaseIDs))
		default:
			entry.State, entry.StartedAt, entry.Dependencies = StateKept, inventory.Manifest.StartedAt, inventory.Manifest.ListDependencies()
		}
		entries = append(entries, entry)
	}
	markBroken(entries)
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Or(b.StartedAt.Compare(a.StartedAt), cmp.Compare(a.Name, b.Name)) })
	return entries, nil
}

func indexByName(entries []*Entry) map[string]*Entry {
	entriesByName := map[string]*Entry{}
	for _, entry := range entries {
		entriesByName[entry.Name] = entry
	}
	return entriesByName
}

func markBroken(entries []*Entry) {
	entriesByName := indexByName(entries)
	for _, entry := range entries {
		for _, name := range entry.Dependencies {
			base := entriesByName[name]
			isPresent := base != nil && base.inventory.ID != ""
			if expectedID, isRecorded := entry.inventory.BaseIDs[name]; isPresent && isRecorded {
				isPresent = base.inventory.ID == expectedID
			} else if isPresent {
				isPresent = base.StartedAt.Before(entry.StartedAt)
			}
			if !isPresent && entry.State != StateIncomplete {
				entry.State, entry.Missing = StateBroken, append(entry.Missing, name)
			}
		}
	}
}

// selectExpired sets StateExpired, and returns the entries that did not have it. entries has the newest first.
func selectExpired(entries []*Entry, retention Retention, now time.Time) (expiring []*Entry) {
	keptCounts, isKept := map[string]int{}, map[string]bool{}
	for _, entry := range entries {
		switch identity := entry.getIdentity(); {
		case entry.State == StateExpired, isKept[identity]:
		case entry.State == StateIncomplete && !retention.DeletesIncomplete:
		case entry.State != StateIncomplete &&
			(keptCounts[entry.inventory.Manifest.ClusterID] < max(retention.Count, 1) || now.Sub(entry.StartedAt) < retention.Duration):
			if isKept[identity] = true; entry.State == StateKept {
				keptCounts[entry.inventory.Manifest.ClusterID]++
			}
		default:
			entry.State, entry.Missing, expiring = StateExpired, nil, append(expiring, entry)
		}
	}
	return expiring
}

// findNeededIdentities needs no recursion, because a backup lists every backup that holds one of its chunks.
func findNeededIdentities(entries []*Entry) map[string]bool {
	entriesByName, isNeeded := indexByName(entries), map[string]bool{}
	for _, entry := range entries {
		for _, name := range entry.Dependencies {
			if base := entriesByName[name]; base != nil && entry.State != StateExpired {
				isNeeded[base.getIdentity()] = true
			}
		}
	}
	return isNeeded
}

// CheckChains returns an error for each entry that has StateBroken.
func CheckChains(entries []*Entry) (err error) {
	for _, entry := range entries {
		if entry.State == StateBroken {
			err = errors.Join(err, fmt.Errorf("backup %s cannot be restored: it needs %s, deleted or replaced since", entry.Name, strings.Join(entry.Missing, " and ")))
		}
	}
	return err
}
