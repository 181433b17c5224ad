package raftlog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// The durability marker is a file on tmpfs that holds the end of the last synced batch. It survives a process
// crash but not a reboot, and no copy of the data directory includes it. Its layout is
//
//	version uint64 | segment salt uint64 | segment length uint64 | absolute path of the log
const (
	durabilityMarkerVersion = 1
	durabilityMarkerBytes   = 3 * 8
	tmpfsDirectory          = "/dev/shm"
)

// Freshness says whether a log still holds everything that its replica has acknowledged.
type Freshness int

// The values of Freshness.
const (
	// FreshnessUnknown means that there is no durability marker, as after a reboot.
	FreshnessUnknown Freshness = iota
	// FreshnessProven means that the log reaches its durability marker.
	FreshnessProven
	// FreshnessStale means that the log has lost a synced batch.
	FreshnessStale
)

// GetFreshness returns what the durability marker said when the log was opened.
func (l *Log) GetFreshness() Freshness { return l.freshness }

// StartDurabilityMarker declares the log current. From now on the durability marker is updated before each write
// returns. Without tmpfs there is no durability marker, and every restart needs proof from the peers.
func (l *Log) StartDurabilityMarker() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.durabilityMarker != nil || l.writer.failure != nil {
		return l.writer.failure
	}
	l.mutex.Lock()
	end := l.getEndMark()
	l.mutex.Unlock()
	// A durability marker that is no longer updated would vouch for an old copy.
	if err := RemoveDurabilityMarker(l.options.Directory, ""); err != nil {
		return err
	}
	created, err := createDurabilityMarker(l.options.Directory, l.options.Owner, end)
	if err == nil {
		l.durabilityMarker = created
		return nil
	}
	l.options.Logger.Warn("cannot keep a durability marker of the Raft log; a restart will need proof from the peers", "error", err)
	return RemoveDurabilityMarker(l.options.Directory, l.options.Owner)
}

// RemoveDurabilityMarker deletes the durability marker of the log with this Options.Directory and Options.Owner, if any.
func RemoveDurabilityMarker(logDirectory, owner string) error {
	if _, hasDurabilityMarker := readDurabilityMarker(logDirectory, owner); !hasDurabilityMarker {
		return nil
	}
	if err := os.Remove(getDurabilityMarkerPath(logDirectory, owner)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func getDurabilityMarkerDirectory() string {
	return filepath.Join(tmpfsDirectory, fmt.Sprintf("slotkv-witness-%d", os.Getuid()))
}

// checkDurabilityMarkerDirectory refuses a directory that another user could write to.
func checkDurabilityMarkerDirectory() error {
	info, err := os.Lstat(getDurabilityMarkerDirectory())
	if err != nil {
		return err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); !isUnix || !info.IsDir() || int(status.Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a private directory of this user", getDurabilityMarkerDirectory())
	}
	return nil
}

// resolvePath returns one spelling of path, which need not exist.
func resolvePath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}

func getDurabilityMarkerPath(logDirectory, owner string) string {
	name := resolvePath(logDirectory)
	if owner != "" {
		name += "\x00" + owner
	}
	digest := sha256.Sum256([]byte(name))
	return filepath.Join(getDurabilityMarkerDirectory(), fmt.Sprintf("%x", digest[:16]))
}

func readDurabilityMarkerFile(path string) (marked mark, logDirectory string, isValid bool) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < durabilityMarkerBytes || readInteger(content, 0) != durabilityMarkerVersion {
		return mark{}, "", false
	}
	return mark{salt: readInteger(content, 1), length: readInteger(content, 2)}, string(content[durabilityMarkerBytes:]), true
}

func readDurabilityMarker(logDirectory, owner string) (marked mark, hasDurabilityMarker bool) {
	if checkDurabilityMarkerDirectory() != nil {
		return mark{}, false
	}
	marked, _, hasDurabilityMarker = readDurabilityMarkerFile(getDurabilityMarkerPath(logDirectory, owner))
	return marked, hasDurabilityMarker
}

func createDurabilityMarker(logDirectory, owner string, end mark) (*os.File, error) {
	if err := os.Mkdir(getDurabilityMarkerDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkDurabilityMarkerDirectory(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(getDurabilityMarkerPath(logDirectory, owner), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	content := append(appendIntegers(nil, durabilityMarkerVersion, end.salt, end.length), resolvePath(logDirectory)...)
	if _, err := file.WriteAt(content, 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeMark uses one system call, which a process crash cannot tear.
func (l *Log) writeMark(end mark) (err error) {
	if l.durabilityMarker != nil {
		_, err = l.durabilityMarker.WriteAt(appendIntegers(l.writer.scratch[:0], durabilityMarkerVersion, end.salt, end.length), 0)
	}
	return err
}

// RemoveDurabilityMarkers deletes the durability markers of all logs in or below rootDirectory, as a reboot does.
func RemoveDurabilityMarkers(rootDirectory string) error {
	files, err := os.ReadDir(getDurabilityMarkerDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	prefix := strings.TrimSuffix(resolvePath(rootDirectory), "/") + "/"
	for _, file := range files {
		path := filepath.Join(getDurabilityMarkerDirectory(), file.Name())
		if _, logDirectory, isValid := readDurabilityMarkerFile(path); isValid && strings.HasPrefix(logDirectory+"/", prefix) {
			if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	return err
}
