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
	// StateRestoring is a backup that stays only because a running or failed restore needs it.
	StateRestoring State = "restoring"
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
	location  objectstore.Location
	// permanentName is the result of findPermanentName. Nothing is deleted through a link.
	permanentName    string
	hasRestoreMarker bool
}

// getIdentity is equal for a backup, a link to it and a copy of it.
func (e *Entry) getIdentity() string {
	if m := e.inventory.Manifest; m != nil {
		return cmp.Or(m.ID, fmt.Sprint(m.ClusterID, m.StartedAt))
	}
	return cmp.Or(e.inventory.ID, "/"+e.Name)
}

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
	expiring, newest := selectExpired(entries, retention, time.Now())
	// The missing base of a kept backup may be one of the others, under a changed name.
	if slices.ContainsFunc(entries, func(e *Entry) bool { return e.State == StateBroken && !slices.Contains(expiring, e) }) {
		return entries, nil
	}
	for _, entry := range newest {
		if _, err := Check(ctx, Options{Directory: entry.location.Path, S3: options.S3, StallTimeout: options.StallTimeout}); err != nil {
			return nil, fmt.Errorf("nothing was deleted, because the newest backup, %s, fails its check: %w", entry.Name, err)
		}
	}
	for _, entry := range expiring {
		if entry.hasRestoreMarker {
			continue
		} else if err := entry.expireBackup(ctx, retention.IsDryRun); err != nil {
			return nil, err
		}
	}
	current := entries
	if !retention.IsDryRun {
		if current, err = parent.listBackups(ctx); err != nil {
			return nil, err
		}
	}
	expiringByName := indexByName(expiring)
	for _, entry := range current {
		if entry.hasRestoreMarker && entry.State == StateKept && expiringByName[entry.Name] != nil {
			entry.State = StateRestoring
		}
	}
	return current, deleteUnneeded(ctx, entries, current, retention.IsDryRun)
}

// changeBackup fails if the name of e has been given to another backup since the listing.
func (e *Entry) changeBackup(ctx context.Context, isDryRun bool, change func(context.Context, objectstore.Root) error) error {
	if isDryRun || e.permanentName != e.Name {
		return nil
	} else if id, err := archive.ReadID(ctx, e.root, ""); err != nil {
		return err
	} else if id != e.inventory.ID {
		return fmt.Errorf("backup %s was deleted or replaced during this prune; repeat it", e.Name)
	}
	return change(ctx, e.root)
}

func (e *Entry) expireBackup(ctx context.Context, isDryRun bool) error {
	expire := archive.Expire
	if e.State == StateIncomplete {
		expire = archive.ExpireIncomplete
	}
	err := e.changeBackup(ctx, isDryRun, expire)
	if errors.Is(err, archive.ErrRestoring) {
		return nil
	}
	e.State, e.Missing = StateExpired, nil
	return err
}

// deleteUnneeded deletes the backups that are expired, and needed by no other, in both listings.
func deleteUnneeded(ctx context.Context, previous, current []*Entry, isDryRun bool) error {
	previousByName, wasNeeded, isNeeded := indexByName(previous), findNeededIdentities(previous), findNeededIdentities(current)
	for _, entry := range current {
		earlier := previousByName[entry.Name]
		if earlier == nil || earlier.State != StateExpired || entry.State != StateExpired || earlier.inventory.ID != entry.inventory.ID {
			continue
		}
		entry.StartedAt, entry.Dependencies = earlier.StartedAt, earlier.Dependencies
		if wasNeeded[earlier.getIdentity()] || isNeeded[entry.getIdentity()] {
			continue
		}
		entry.State = StateDeleted
		if err := entry.changeBackup(ctx, isDryRun, archive.DeleteExpired); err != nil {
			return err
		}
	}
	sortEntries(current)
	return nil
}

func sortEntries(entries []*Entry) {
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Or(b.StartedAt.Compare(a.StartedAt), cmp.Compare(a.Name, b.Name)) })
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
		if entry.permanentName, err = findPermanentName(location); err != nil {
			return nil, err
		} else if entry.hasRestoreMarker, err = archive.HasRestoreMarker(ctx, entry.root); err != nil {
			return nil, err
		}
		entry.location, entries = location, append(entries, entry)
	}
	markBroken(entries)
	for _, entry := range entries {
		if entry.State == StateBroken && findLinkedChain(ctx, entry.location, entry.Dependencies) != "" {
			entry.State, entry.Missing = StateKept, nil
		}
	}
	sortEntries(entries)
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

// selectExpired returns the entries to expire, and the newest kept backup of each cluster that loses a complete one.
// entries has the newest first.
func selectExpired(entries []*Entry, retention Retention, now time.Time) (expiring []*Entry, newest map[string]*Entry) {
	countedByCluster, isKept, newest := map[string][]*Entry{}, map[string]bool{}, map[string]*Entry{}
	for _, entry := range entries {
		manifest := entry.inventory.Manifest
		if entry.permanentName == "" || isKept[entry.getIdentity()] {
			continue
		} else if manifest == nil {
			if entry.State == StateIncomplete && retention.DeletesIncomplete {
				expiring = append(expiring, entry)
			}
			continue
		}
		// The order of the logs exposes a time that was taken from a wrong clock.
		newer := slices.DeleteFunc(slices.Clone(countedByCluster[manifest.ClusterID]), func(counted *Entry) bool {
			return manifest.IsLaterInLogs(counted.inventory.Manifest)
		})
		if len(newer) >= max(retention.Count, 1) && now.Sub(entry.StartedAt) >= retention.Duration {
			expiring, newest[manifest.ClusterID] = append(expiring, entry), cmp.Or(newest[manifest.ClusterID], newer[0])
			continue
		}
		isKept[entry.getIdentity()] = true
		mayBeDeleted := entry.inventory.IsMarked || entry.inventory.ID != manifest.ID
		if entry.State == StateKept && !mayBeDeleted && !entry.StartedAt.After(now) {
			countedByCluster[manifest.ClusterID] = append(countedByCluster[manifest.ClusterID], entry)
		}
	}
	return expiring, newest
}

// findNeededIdentities needs no recursion, because a backup lists every backup that holds one of its chunks.
func findNeededIdentities(entries []*Entry) map[string]bool {
	entriesByName, isNeeded := indexByName(entries), map[string]bool{}
	for _, entry := range entries {
		for _, name := range entry.Dependencies {
			if base := entriesByName[name]; base != nil && entry.State != StateExpired {
				isNeeded[base.getIdentity()] = true
			}
			// Beside the target of a link, the name may be a link to any backup of this directory.
			if entry.permanentName == "" && entry.State == StateKept {
				isNeeded[entry.inventory.BaseIDs[name]] = true
			}
		}
	}
	return isNeeded
}

// CheckChains returns an error for each entry that has StateBroken.
func CheckChains(entries []*Entry) (err error) {
	for _, entry := range entries {
		if entry.State == StateBroken {
			err = errors.Join(err, fmt.Errorf("backup %s cannot be restored: it needs %s, deleted or replaced since; no backup is pruned until you repair or remove it", entry.Name, strings.Join(entry.Missing, " and ")))
		}
	}
	return err
}
