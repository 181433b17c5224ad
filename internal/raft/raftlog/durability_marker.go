package raftlog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The durability marker is a file on tmpfs that holds the end of the last synced batch. It survives a process
// crash but not a reboot, and no copy of the data directory includes it. Its layout is
//
//	version uint64 | segment salt uint64 | segment length uint64 | absolute path of the log |
//	0 uint8 | segment salt uint64 | term uint64 | last index uint64
//
// Release 0.2.0 neither writes nor updates the second line, which counts only if the salts are equal.
//
// The file is named after the owner and the group ID, so all copies of a log share it, wherever they lie. Before
// the group has an ID, and in releases up to 0.3.0, it is named after the owner and the path.
const (
	durabilityMarkerVersion = 1
	durabilityMarkerBytes   = 3 * 8
	markerSuffixBytes       = 3 * 8
	tmpfsDirectory          = "/dev/shm"
)

// Freshness says whether a log still holds everything that its replica has acknowledged.
type Freshness int

// The values of Freshness.
const (
	// FreshnessUnknown means that there is no durability marker, as after a reboot, that the log has been
	// written since without it, as on another host, or that another process uses it.
	FreshnessUnknown Freshness = iota
	// FreshnessProven means that the log ends at its durability marker, or one batch after it.
	FreshnessProven
	// FreshnessStale means that the log has lost a synced batch.
	FreshnessStale
)

// markerContent describes the log after a batch.
type markerContent struct {
	end          mark
	logDirectory string
	// term and lastIndex are zero if release 0.2.0 wrote the marker.
	term, lastIndex uint64
}

func (c markerContent) encode(buffer []byte) []byte {
	buffer = append(appendIntegers(buffer[:0], durabilityMarkerVersion, c.end.salt, c.end.length), c.logDirectory...)
	return appendIntegers(append(buffer, 0), c.end.salt, c.term, c.lastIndex)
}

// determineFreshness is compareWithMarkers, except that the markers of a live process prove nothing.
func (l *Log) determineFreshness(previousEnd mark) Freshness {
	paths := []string{getDurabilityMarkerPath(l.options.Directory, ""), getDurabilityMarkerPath(l.options.Directory, l.options.Owner), l.getMarkerPath(l.metadata)}
	isInUse := slices.ContainsFunc(paths, func(path string) bool { return !l.markerLocks.lockFile(path, lockTimeout) })
	freshness := l.compareWithMarkers(previousEnd)
	isInUse = isInUse || slices.ContainsFunc(paths, func(path string) bool { return !l.markerLocks.holdsFile(path) })
	if freshness == FreshnessProven && isInUse {
		l.options.Logger.Warn("another process uses the durability marker of the Raft log; the replica needs proof from the peers")
		freshness = FreshnessUnknown
	}
	if freshness != FreshnessProven {
		l.markerLocks.unlockAllFiles()
	}
	return freshness
}

// compareWithMarkers proves the log only if each marker that may be its own does. previousEnd is that of compareWithMarker.
func (l *Log) compareWithMarkers(previousEnd mark) Freshness {
	pathMarker, hasPathMarker := readDurabilityMarker(getDurabilityMarkerPath(l.options.Directory, l.options.Owner))
	ownerless, isOwnerless := readDurabilityMarker(getDurabilityMarkerPath(l.options.Directory, ""))
	if isOwnerless = isOwnerless && l.options.Owner != ""; isOwnerless {
		// An earlier version wrote it. It supersedes the owner's, which that version does not update after a downgrade.
		pathMarker, hasPathMarker = ownerless, true
	}
	freshness, hasGroupID := FreshnessUnknown, l.getGroupID(l.metadata) != 0
	if hasPathMarker {
		freshness = l.compareWithMarker(pathMarker, previousEnd)
	}
	if freshness == FreshnessStale && (isOwnerless || hasGroupID) {
		freshness = FreshnessUnknown // The marker may be that of another log at this path.
	}
	if groupMarker, hasGroupMarker := readDurabilityMarker(l.getMarkerPath(l.metadata)); hasGroupID && hasGroupMarker {
		if result := l.compareWithMarker(groupMarker, previousEnd); result != FreshnessProven || !hasPathMarker {
			return result
		}
	}
	return freshness
}

// compareWithMarker takes the end of the log before its last batch, which a crash may have left unmarked.
func (l *Log) compareWithMarker(marked markerContent, previousEnd mark) Freshness {
	if len(l.segments) > 0 && (marked.end == l.getEndMark() || marked.end == previousEnd) {
		return FreshnessProven
	}
	for _, s := range l.segments {
		if s.header.salt != marked.end.salt {
			continue
		}
		if uint64(s.length) < marked.end.length {
			return FreshnessStale
		}
		return FreshnessUnknown
	}
	// The marked segment has been lost, or truncated after later writes.
	if l.state.Term > marked.term || l.index.getLastIndex() > marked.lastIndex {
		return FreshnessUnknown
	}
	return FreshnessStale
}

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
	l.monitorOnce.Do(func() { go l.monitorMarker() })
	return l.switchMarker(l.getMarkerPath(l.GetMetadata()), l.makeMarkerContent(resolvePath(l.options.Directory)))
}

func (l *Log) makeMarkerContent(logDirectory string) markerContent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return markerContent{l.getEndMark(), logDirectory, l.state.Term, l.index.getLastIndex()}
}

// switchMarker makes the file at path the only durability marker. One that is no longer updated would prove an old copy.
func (l *Log) switchMarker(path string, content markerContent) (err error) {
	obsoletePaths := []string{getDurabilityMarkerPath(l.options.Directory, ""), getDurabilityMarkerPath(l.options.Directory, l.options.Owner)}
	if previous := l.durabilityMarker; previous != nil {
		obsoletePaths, l.durabilityMarker, err = append(obsoletePaths, previous.Name()), nil, previous.Close()
	}
	if created, createErr := l.createDurabilityMarker(path, content); createErr == nil {
		l.durabilityMarker = &markerFile{File: created, logDirectory: content.logDirectory}
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(other string) bool { return other == path })
	} else {
		l.options.Logger.Warn("cannot keep a durability marker of the Raft log; a restart will need proof from the peers", "error", createErr)
		obsoletePaths = append(obsoletePaths, path)
	}
	return errors.Join(err, removeMarkerFiles(obsoletePaths...))
}

func removeMarkerFiles(paths ...string) (err error) {
	for _, path := range paths {
		if _, hasDurabilityMarker := readDurabilityMarker(path); hasDurabilityMarker {
			if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	return err
}

// RemoveDurabilityMarker deletes the durability markers of the logs with this Options.Directory and Options.Owner, if any.
func RemoveDurabilityMarker(logDirectory, owner string) error {
	if hasDirectory := checkDurabilityMarkerDirectory() == nil; !hasDirectory {
		return nil
	}
	return errors.Join(removeMarkerFiles(getDurabilityMarkerPath(logDirectory, owner)), removeMarkersBelow(logDirectory, formatOwnerPrefix(owner)))
}

func (l *Log) getGroupID(metadata []byte) uint64 {
	if l.options.DecodeGroupID == nil {
		return 0
	}
	return l.options.DecodeGroupID(metadata)
}

// getMarkerPath returns the path of the marker that a log with metadata keeps up to date.
func (l *Log) getMarkerPath(metadata []byte) string {
	if groupID := l.getGroupID(metadata); groupID != 0 {
		return filepath.Join(getDurabilityMarkerDirectory(), fmt.Sprintf("%s%016x", formatOwnerPrefix(l.options.Owner), groupID))
	}
	return getDurabilityMarkerPath(l.options.Directory, l.options.Owner)
}

func formatOwnerPrefix(owner string) string {
	digest := sha256.Sum256([]byte(owner))
	return fmt.Sprintf("%x-", digest[:16])
}

func getDurabilityMarkerDirectory() string {
	return filepath.Join(tmpfsDirectory, fmt.Sprintf("slotkv-witness-%d", os.Getuid()))
}

// checkDurabilityMarkerDirectory refuses a directory that another user could write to, or that is not on a tmpfs.
func checkDurabilityMarkerDirectory() error {
	info, err := os.Lstat(getDurabilityMarkerDirectory())
	if err != nil {
		return err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); !isUnix || !info.IsDir() || int(status.Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a private directory of this user", getDurabilityMarkerDirectory())
	}
	return checkTmpfs(getDurabilityMarkerDirectory())
}

// checkTmpfs refuses a directory on a disk, whose snapshot would include a marker that proves the old log.
func checkTmpfs(directory string) error {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(directory, &fileSystem)
	if err == nil && fileSystem.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is on a file system of type %#x, expected a tmpfs", directory, fileSystem.Type)
	}
	return err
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

func readDurabilityMarkerFile(path string) (marked markerContent, isValid bool) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < durabilityMarkerBytes || readInteger(content, 0) != durabilityMarkerVersion {
		return marked, false
	}
	logDirectory, suffix, _ := bytes.Cut(content[durabilityMarkerBytes:], []byte{0})
	marked = markerContent{end: mark{salt: readInteger(content, 1), length: readInteger(content, 2)}, logDirectory: string(logDirectory)}
	// The end of a marker with a longer path may follow.
	if len(suffix) >= markerSuffixBytes && readInteger(suffix, 0) == marked.end.salt {
		marked.term, marked.lastIndex = readInteger(suffix, 1), readInteger(suffix, 2)
	}
	return marked, true
}

func readDurabilityMarker(path string) (marked markerContent, hasDurabilityMarker bool) {
	if checkDurabilityMarkerDirectory() != nil {
		return marked, false
	}
	return readDurabilityMarkerFile(path)
}

// createDurabilityMarker locks the file. It replaces one that another process has locked.
func (l *Log) createDurabilityMarker(path string, content markerContent) (*os.File, error) {
	if err := os.Mkdir(getDurabilityMarkerDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkDurabilityMarkerDirectory(); err != nil {
		return nil, err
	}
	if !l.markerLocks.lockFile(path, 0) {
		_ = os.Remove(path) // After a failure, the next lock fails too.
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if !l.markerLocks.lockFile(path, 0) {
		return nil, errors.Join(fmt.Errorf("cannot lock %s", path), file.Close())
	}
	if _, err := file.WriteAt(content.encode(nil), 0); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

// markerFile is a durability marker that is kept up to date.
type markerFile struct {
	*os.File
	logDirectory string
	buffer       []byte
}

// writeMark records b, which ends at end. It uses one system call, which a process crash cannot tear.
func (l *Log) writeMark(end mark, b *batch) error {
	file := l.durabilityMarker
	if file == nil {
		return nil
	}
	_, last := l.GetBounds()
	if len(b.entries) > 0 {
		last = GetPosition(b.entries[len(b.entries)-1])
	} else if b.resetBase != nil {
		last = *b.resetBase
	}
	content := markerContent{end, file.logDirectory, b.state.Term, last.Index}
	if b.metadata != nil {
		if path := l.getMarkerPath(b.metadata); path != file.Name() {
			return l.switchMarker(path, content)
		}
	}
	if l.isMarkerCheckDue.Swap(false) {
		l.recreateUnlinkedMarker(content)
	}
	file.buffer = content.encode(file.buffer)
	_, err := file.WriteAt(file.buffer, 0)
	return err
}

// RemoveDurabilityMarkers deletes the durability markers of all logs in or below rootDirectory, as a reboot does.
func RemoveDurabilityMarkers(rootDirectory string) error {
	return removeMarkersBelow(rootDirectory, "")
}

func removeMarkersBelow(rootDirectory, namePrefix string) error {
	files, err := os.ReadDir(getDurabilityMarkerDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	prefix := strings.TrimSuffix(resolvePath(rootDirectory), "/") + "/"
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), namePrefix) {
			continue
		}
		path := filepath.Join(getDurabilityMarkerDirectory(), file.Name())
		if marked, isValid := readDurabilityMarkerFile(path); isValid && strings.HasPrefix(marked.logDirectory+"/", prefix) {
			err = errors.Join(err, removeMarkerFiles(path))
		}
	}
	return err
}
