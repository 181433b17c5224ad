package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

const (
	// stateFormatVersion covers the files in the directory of a live import.
	stateFormatVersion = 2
	planName           = "import.json"
	// shardDirectoryName holds the files of the followers.
	shardDirectoryName = "shards"
	lockDirectoryName  = "locks"
	lockPollInterval   = 10 * time.Millisecond
)

// The locks of the directory. The kernel releases those of a killed importer.
const (
	// lockFiles covers one change of the plan or of the scripts' statuses.
	lockFiles = "files"
	// lockStart covers the checks and fences at the start of a session.
	lockStart = "start"
	// lockSession is shared by the importers that follow, or held by one exclusive command.
	lockSession = "session"
	// lockHandover is held by an exclusive command, and makes the others end their sessions.
	lockHandover = "handover"
	// Each importer holds a numbered lockImporter during its session, and a lockAssignment for each of its followers.
	lockImporter   = "importer-"
	lockAssignment = "assignment-"
)

// directory is the --dir that the importers of a live import share.
type directory string

func (d directory) getPath(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

func (d directory) getFollowerPrefix(assignmentID int) string {
	return d.getPath(shardDirectoryName, strconv.Itoa(assignmentID))
}

// create also makes the entries durable.
func (d directory) create() error {
	return errors.Join(os.MkdirAll(d.getPath(shardDirectoryName), 0o700), os.MkdirAll(d.getPath(lockDirectoryName), 0o700), fsutil.SyncDirectory(string(d)))
}

func (d directory) newLock(name string) *flock.Flock {
	// An exclusive lock on NFS needs a file that is open for writing.
	return flock.New(d.getPath(lockDirectoryName, name), flock.SetFlag(os.O_CREATE|os.O_RDWR))
}

func (d directory) runLocked(ctx context.Context, name string, run func() error) error {
	lock := d.newLock(name)
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return err
	}
	return run()
}

// isLocked reports whether another holder has the exclusive lock.
func (d directory) isLocked(name string) (bool, error) {
	lock := d.newLock(name)
	defer lock.Close()
	isAcquired, err := lock.TryRLock()
	return !isAcquired, err
}

// registerImporter takes the first free lockImporter.
func (d directory) registerImporter() (*flock.Flock, error) {
	for index := 0; ; index++ {
		lock := d.newLock(lockImporter + strconv.Itoa(index))
		if isAcquired, err := lock.TryLock(); isAcquired || err != nil {
			return lock, err
		}
	}
}

func (d directory) countImporters() (count int, _ error) {
	for index := 0; ; index++ {
		name := lockImporter + strconv.Itoa(index)
		if _, err := os.Stat(d.getPath(lockDirectoryName, name)); errors.Is(err, fs.ErrNotExist) {
			return max(count, 1), nil
		} else if isLocked, err := d.isLocked(name); err != nil {
			return 0, err
		} else if isLocked {
			count++
		}
	}
}

// readPlan returns a plan without a phase if there is none.
func (d directory) readPlan() (plan protocol.Plan, err error) {
	if err = fsutil.ReadStateFile(d.getPath(planName), stateFormatVersion, &plan); errors.Is(err, fs.ErrNotExist) {
		return plan, nil
	} else if err != nil {
		err = fmt.Errorf("%w; only the release that has started an import can continue it, and 'slotkv import abandon' deletes it", err)
	}
	return plan, err
}

// updatePlan returns the plan once change is durable.
func (d directory) updatePlan(ctx context.Context, change func(*protocol.Plan) error) (plan protocol.Plan, err error) {
	err = d.runLocked(ctx, lockFiles, func() (err error) {
		if plan, err = d.readPlan(); err != nil {
			return err
		}
		before, _ := json.Marshal(plan) // WriteStateFile reports a failure.
		if err := change(&plan); err != nil {
			return err
		} else if after, _ := json.Marshal(plan); bytes.Equal(before, after) {
			return nil
		}
		return fsutil.WriteStateFile(d.getPath(planName), stateFormatVersion, plan)
	})
	return plan, err
}

func (d directory) applyEvent(ctx context.Context, event protocol.Event) (protocol.Plan, error) {
	return d.updatePlan(ctx, func(p *protocol.Plan) error { return p.ApplyEvent(event) })
}

// advanceEpoch gives router an epoch that no other has had, so that its next write to a slot invalidates all delayed requests
// for it. It precedes each reset or deletion of markers, without which a slot would apply such a request again.
func (d directory) advanceEpoch(ctx context.Context, router *bulkRouter) error {
	plan, err := d.updatePlan(ctx, func(p *protocol.Plan) error { p.ImportID++; return nil })
	if err == nil {
		router.importID.Store(uint64(plan.ImportID))
	}
	return err
}

// removeFollowerFiles deletes the files of an assignment that the plan no longer has.
func (d directory) removeFollowerFiles(assignmentID int) (err error) {
	for _, suffix := range []string{stateSuffix, snapshotSuffix, spoolSuffix, checkpointSuffix, librariesSuffix} {
		err = errors.Join(err, os.RemoveAll(d.getFollowerPrefix(assignmentID)+suffix))
	}
	return err
}

// makeImportID returns the first epoch of a new import, and never 0.
func makeImportID() keyspace.ImportID { return keyspace.ImportID(1+rand.Uint64N(math.MaxUint32)) << 32 }
