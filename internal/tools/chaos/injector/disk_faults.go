package injector

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const lostDiskSuffix = ".lost"

func (f *fault) emptyDisk(ctx context.Context) error {
	return f.replaceDisk(ctx, func(string) error { return nil })
}

// restoreOldDisk brings back the disk that the target lost at its previous disk fault, or a copy
// that was taken while it ran, and so may be inconsistent.
func (f *fault) restoreOldDisk(ctx context.Context) error {
	directory := f.Cluster.GetDataDirectory(f.targets[0])
	copyDirectory := directory + ".copy"
	defer os.RemoveAll(copyDirectory)
	if !f.IsWorstCase && f.random.IntN(2) == 0 && os.Rename(directory+lostDiskSuffix, copyDirectory) == nil {
		f.addNote("from its previous disk fault")
	} else if err := copyLiveDirectory(directory, copyDirectory); err != nil {
		return err
	}
	f.hold(ctx)
	return f.replaceDisk(ctx, func(directory string) error { return os.Rename(copyDirectory, directory) })
}

// replaceDisk half of the time creates the worst case: the third replica lags,
// and the only one with all acknowledged writes is down when the target returns.
func (f *fault) replaceDisk(ctx context.Context, fillDirectory func(directory string) error) error {
	group, target := f.groups[0], f.targets[0]
	changeDisk := func(p *localcluster.Process) error {
		directory := f.Cluster.GetDataDirectory(p)
		err := errors.Join(os.RemoveAll(directory+lostDiskSuffix), os.Rename(directory, directory+lostDiskSuffix),
			faulthook.ForgetUnsyncedWrites(f.getHookDirectory(p)), fillDirectory(directory))
		if f.random.IntN(2) == 0 {
			f.addNote("rebooted")
			err = errors.Join(err, replica.RemoveDurabilityMarkers(directory))
		}
		return err
	}
	if f.random.IntN(2) == 0 && !f.IsWorstCase {
		return f.restart(ctx, f.targets, changeDisk)
	}
	others := localcluster.ExcludeProcesses(group.processes, target)
	lagging, current := others[0], others[1]
	if lagging == group.findLeader(f.GetStatus()) {
		lagging, current = current, lagging
	}
	f.addNote("%s lags, %s is down", lagging.Name, current.Name)
	unblock := f.Network.Partition(localcluster.ListPeerAddresses(lagging), localcluster.ListPeerAddresses(target, current))
	defer unblock()
	f.hold(ctx)
	return f.restart(ctx, []*localcluster.Process{current}, func(*localcluster.Process) error {
		return f.restart(ctx, f.targets, func(p *localcluster.Process) error {
			f.Network.Disconnect(lagging.PeerAddress)
			unblock()
			return changeDisk(p)
		})
	})
}

// copyLiveDirectory skips files that disappear during the copy.
func copyLiveDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.Mkdir(filepath.Join(destination, path), 0o700)
		default:
			if content, err = os.ReadFile(filepath.Join(source, path)); err == nil {
				err = os.WriteFile(filepath.Join(destination, path), content, 0o600)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
