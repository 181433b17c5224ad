package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	// publishedUsersFileName keeps a restarted process from accepting an outdated users file before it has the catalog.
	publishedUsersFileName   = "published-users.json"
	publishedUsersFileFormat = 1
	usersSaveRetryDelay      = 10 * time.Second
)

func (p *process) getPublishedUsersPath() string {
	return filepath.Join(p.config.Directory, publishedUsersFileName)
}

// adoptUsers receives every copy of the catalog that the process learns. It does not block.
func (p *process) adoptUsers(document catalog.Catalog) {
	if p.credentials.Users.AdoptCatalog(document) {
		concurrent.Signal(p.usersSaveDue)
	}
}

// loadPublishedUsers only logs an error, because the catalog replaces the file.
func (p *process) loadPublishedUsers() {
	var document catalog.Catalog
	err := fsutil.ReadStateFile(p.getPublishedUsersPath(), publishedUsersFileFormat, &document)
	if err == nil {
		p.credentials.Users.AdoptCatalog(document)
	} else if !errors.Is(err, fs.ErrNotExist) {
		p.config.Logger.Error("ignoring the stored copy of the published users", "error", err)
	}
}

// savePublishedUsers stores each adopted revision until ctx ends.
func (p *process) savePublishedUsers(ctx context.Context) error {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-p.usersSaveDue:
			p.config.Logger.Info("the published users have changed", "version", p.credentials.Users.GetCatalog().GetVersion())
		case <-retry:
		}
		if err := fsutil.WriteStateFile(p.getPublishedUsersPath(), publishedUsersFileFormat, p.credentials.Users.GetCatalog()); err != nil {
			p.config.Logger.Error("cannot store the published users", "error", err)
			retry = time.After(usersSaveRetryDelay)
		}
	}
}
