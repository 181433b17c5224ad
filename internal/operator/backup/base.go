package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// openBase sets c.base and c.baseIDs.
func (c *creator) openBase(ctx context.Context) error {
	if c.BaseDirectory == "" && c.TrustsBase {
		return errors.New("--trust-base needs --base")
	} else if c.BaseDirectory == "" {
		return nil
	}
	base, err := openSession(ctx, nil, Options{Directory: c.BaseDirectory, S3: c.S3, StallTimeout: c.StallTimeout})
	if err != nil {
		return fmt.Errorf("--base: %w", err)
	} else if parent := path.Dir(base.location.Path); parent != path.Dir(c.location.Path) || parent == "s3:" {
		return fmt.Errorf("--base %s and --dir %s must have the same parent directory", base.location.Path, c.location.Path)
	} else if base.manifest.FormatVersion == 1 {
		return fmt.Errorf("--base %s has format version 1, which has no index; take one backup without --base", c.BaseDirectory)
	}
	baseName, err := findPermanentName(base.location)
	if err != nil {
		return fmt.Errorf("--base: %w", err)
	} else if baseName == "" {
		return fmt.Errorf("--base %s is a link to a backup that does not have the same parent directory as --dir %s", base.location.Path, c.location.Path)
	}
	c.baseSession, c.base = base, api.BackupBase{Name: baseName, Parts: base.manifest.Parts}
	c.baseIDs = map[string]string{}
	for _, name := range append(base.manifest.ListDependencies(), c.base.Name) {
		if c.baseIDs[name], err = archive.ReadID(ctx, base.store, name); err != nil {
			return fmt.Errorf("--base: %w", err)
		}
	}
	return nil
}

// findPermanentName follows a link such as "latest", which will later lead to another backup. It returns "" if
// the target has another parent directory.
func findPermanentName(location objectstore.Location) (string, error) {
	if location.IsS3() {
		return path.Base(location.Path), nil
	}
	target, parent, err := resolveTargetAndParent(location.Path)
	if err != nil || filepath.Dir(target) != parent {
		return "", err
	}
	return filepath.Base(target), nil
}

// resolveLink makes s.store independent of links that may be repointed. s.location keeps those among the parent directories
// of a sibling, because the nodes may know only that path. A node that fails to read a part there gets it from s.store.
func (s *session) resolveLink() error {
	if s.location.IsS3() {
		return nil
	}
	target, parent, err := resolveTargetAndParent(s.location.Path)
	if err != nil {
		return err
	} else if filepath.Dir(target) == parent {
		s.location.Path = filepath.Join(filepath.Dir(s.location.Path), filepath.Base(target))
	} else if len(s.manifest.ListDependencies()) == 0 {
		s.location.Path = target
	}
	root, rootErr := objectstore.Open(objectstore.Location{Path: target})
	siblings, siblingsErr := objectstore.Open(objectstore.Location{Path: parent})
	s.store = resolvedRoot{root, siblings}
	return errors.Join(rootErr, siblingsErr)
}

func resolveTargetAndParent(link string) (target, parent string, _ error) {
	target, targetErr := filepath.EvalSymlinks(link)
	parent, parentErr := filepath.EvalSymlinks(filepath.Dir(link))
	return target, parent, errors.Join(targetErr, parentErr)
}

// resolvedRoot is the target of a link. It reads the names of archive.GetSiblingPath from the link's parent directory.
type resolvedRoot struct {
	objectstore.Root
	parent objectstore.Store
}

func (r resolvedRoot) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if siblingName, isSibling := strings.CutPrefix(name, "../"); isSibling {
		return r.parent.Read(ctx, siblingName, offset, length)
	}
	return r.Root.Read(ctx, name, offset, length)
}

// findLinkedChain returns the target of location if that is a link into another directory, which has all of dependencies. Otherwise it returns "".
func findLinkedChain(ctx context.Context, location objectstore.Location, dependencies []string) string {
	if name, _ := findPermanentName(location); name != "" || len(dependencies) == 0 {
		return ""
	}
	target, err := filepath.EvalSymlinks(location.Path)
	if err != nil {
		return ""
	}
	root, err := objectstore.Open(objectstore.Location{Path: target})
	if err != nil {
		return ""
	}
	inventory, _ := archive.ReadInventory(ctx, root, target)
	for _, name := range dependencies {
		if id, _ := archive.ReadID(ctx, root, name); inventory == nil || id == "" || id != inventory.BaseIDs[name] {
			return ""
		}
	}
	return target
}

// reserveBases keeps Prune from deleting what the new backup may reuse.
func (c *creator) reserveBases(ctx context.Context) error {
	if c.baseSession == nil {
		return nil
	} else if err := archive.WriteBaseIDs(ctx, c.store, c.baseIDs); err != nil {
		return err
	}
	_, err := archive.ReadManifest(ctx, c.baseSession.store, c.BaseDirectory)
	return err
}

// checkIDs fails if the new backup, or one that it needs, was deleted or replaced while it was written.
func (c *creator) checkIDs(ctx context.Context) error {
	expectedIDs := map[string]string{path.Base(c.location.Path): c.manifest.ID}
	for _, name := range c.manifest.ListDependencies() {
		expectedIDs[name] = c.baseIDs[name]
	}
	for name, expectedID := range expectedIDs {
		sibling := name
		if expectedID == c.manifest.ID {
			sibling = ""
		}
		if id, err := archive.ReadID(ctx, c.store, sibling); err != nil {
			return err
		} else if id != expectedID {
			return fmt.Errorf("backup %s was deleted or replaced while this backup was written", name)
		}
	}
	return nil
}
