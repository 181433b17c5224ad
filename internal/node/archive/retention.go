package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

const (
	// baseIDsName precedes the parts, so that a prune also knows what a running backup needs.
	baseIDsName = "bases.json"
	// expiredName marks a backup that only holds chunks for others, or that is being deleted.
	expiredName          = "expired"
	maxConcurrentDeletes = 16
)

// Inventory is what the small files of a location say about it.
type Inventory struct {
	// ID is empty in format version 1.
	ID string
	// Manifest is nil unless the backup is complete.
	Manifest  *Manifest
	IsExpired bool
	// IsMarked is true from the first step of Expire or ExpireIncomplete on.
	IsMarked bool
	// BaseIDs maps the name of each backup that this one may need to its ID. Backups of 0.2.0 have none.
	BaseIDs map[string]string
}

// readOptional reports a missing object as nil.
func readOptional(ctx context.Context, store objectstore.Store, name string) ([]byte, error) {
	content, err := store.Read(ctx, name, 0, objectstore.ToEnd)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return append([]byte{}, content...), err
}

// ReadID returns the ID of the sibling backup, or that of store for "". It is empty if there is none.
func ReadID(ctx context.Context, store objectstore.Store, backup string) (string, error) {
	id, err := readOptional(ctx, store, GetSiblingPath(backup, IDName))
	return string(id), err
}

// ReadInventory returns nil if store holds no backup. Errors name it as location.
func ReadInventory(ctx context.Context, store objectstore.Store, location string) (*Inventory, error) {
	id, idErr := ReadID(ctx, store, "")
	marker, markerErr := readOptional(ctx, store, expiredName)
	baseIDs, baseErr := readOptional(ctx, store, baseIDsName)
	manifest, err := ReadManifest(ctx, store, location)
	if errors.Is(err, ErrNoManifest) {
		err = nil
	}
	if err := errors.Join(idErr, markerErr, baseErr, err); err != nil || id == "" && marker == nil && manifest == nil {
		return nil, err
	}
	inventory := &Inventory{ID: id, Manifest: manifest, IsExpired: marker != nil && manifest == nil, IsMarked: marker != nil}
	if baseIDs != nil {
		if err := json.Unmarshal(baseIDs, &inventory.BaseIDs); err != nil {
			return nil, fmt.Errorf("%s/%s is invalid: %w", location, baseIDsName, err)
		}
	}
	return inventory, nil
}

// WriteBaseIDs stores Inventory.BaseIDs.
func WriteBaseIDs(ctx context.Context, store objectstore.Store, baseIDs map[string]string) error {
	encoded, err := json.Marshal(baseIDs)
	if err != nil {
		return err
	}
	return store.Put(ctx, baseIDsName, encoded)
}

// Expire makes a backup unusable for a restore and as a base, or returns ErrRestoring. Its packs stay.
// It writes its marker and then looks for that of a restore. A restore does the reverse, so one of the two notices the other.
// The marker is never withdrawn, because a concurrent Expire may rely on it.
func Expire(ctx context.Context, root objectstore.Root) error {
	if err := checkNoRestoreMarker(ctx, root); err != nil {
		return err
	} else if err := markExpired(ctx, root); err != nil {
		return err
	} else if err := checkNoRestoreMarker(ctx, root); err != nil {
		return err
	}
	return root.Delete(ctx, manifestName)
}

// markExpired writes an empty file, which needs no block of a full disk.
func markExpired(ctx context.Context, store objectstore.Store) error {
	return store.Put(ctx, expiredName, nil)
}

// ExpireIncomplete is Expire unless the backup has a manifest by now. It writes the marker and then reads the
// manifest. CompleteBackup does the reverse, so one of the two notices the other.
func ExpireIncomplete(ctx context.Context, root objectstore.Root) error {
	if err := markExpired(ctx, root); err != nil {
		return err
	} else if manifest, err := readOptional(ctx, root, manifestName); err != nil || manifest == nil {
		return err
	}
	return root.Delete(ctx, expiredName)
}

// CompleteBackup writes manifest, and fails if a prune has begun to delete the backup.
func CompleteBackup(ctx context.Context, root objectstore.Root, manifest *Manifest) error {
	const unknownOutcomeFormat = "the backup may be complete, which 'slotkv backup check' shows: %w"
	if err := WriteManifest(ctx, root, manifest); err != nil {
		return fmt.Errorf(unknownOutcomeFormat, err)
	}
	// DeleteExpired removes the ID before the marker.
	marker, markerErr := readOptional(ctx, root, expiredName)
	id, err := ReadID(ctx, root, "")
	if err := errors.Join(markerErr, err); err != nil {
		return fmt.Errorf(unknownOutcomeFormat, err)
	} else if marker == nil && id == manifest.ID {
		return nil
	}
	if id == "" {
		err = Expire(ctx, root)
	}
	return errors.Join(errors.New("a prune has deleted this backup while it was written, or is about to"), err)
}

// DeleteExpired deletes only files of the format. The marker is the last, so an interrupted call can be repeated.
func DeleteExpired(ctx context.Context, root objectstore.Root) error {
	if manifest, err := readOptional(ctx, root, manifestName); err != nil {
		return err
	} else if manifest != nil {
		return errors.New("a backup has completed during this prune; repeat it")
	} else if err := root.Delete(ctx, IDName); err != nil {
		return err
	}
	names, err := root.List(ctx)
	if err != nil {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(maxConcurrentDeletes)
	for _, name := range names {
		// An interrupted Put leaves a file whose name starts with a dot.
		if isPart := strings.HasPrefix(strings.TrimPrefix(name, "."), PartPrefix) && !strings.HasSuffix(name, "/"); isPart || name == baseIDsName || name == manifestName || strings.HasPrefix(name, RestoreMarkerPrefix) {
			deletes.Go(func() error { return root.Delete(ctx, name) })
		}
	}
	if err := deletes.Wait(); err != nil {
		return err
	}
	return root.Delete(ctx, expiredName)
}
