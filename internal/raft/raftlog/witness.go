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

// The witness is a file on tmpfs that holds the end of the last synced batch. It survives a process
// crash but not a reboot, and no copy of the data directory includes it. Its layout is
//
//	version uint64 | segment salt uint64 | segment length uint64 | absolute path of the log
const (
	witnessVersion   = 1
	witnessMarkBytes = 3 * 8
	tmpfsDirectory   = "/dev/shm"
)

// Currency says whether a log still holds everything that its replica has acknowledged.
type Currency int

// Currencies.
const (
	// CurrencyUnknown means that there is no witness, as after a reboot.
	CurrencyUnknown Currency = iota
	// CurrencyProven means that the log reaches its witness.
	CurrencyProven
	// CurrencyStale means that the log has lost a synced batch.
	CurrencyStale
)

// GetCurrency returns what the witness said when the log was opened.
func (l *Log) GetCurrency() Currency { return l.currency }

// StartWitness declares the log current. From now on the witness is updated before each write
// returns. Without tmpfs there is no witness, and every restart needs proof from the peers.
func (l *Log) StartWitness() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.witness != nil || l.writer.failure != nil {
		return l.writer.failure
	}
	l.mutex.Lock()
	var end mark
	if len(l.segments) > 0 {
		end = l.segments[len(l.segments)-1].getEndMark()
	}
	l.mutex.Unlock()
	// A witness that is no longer updated would vouch for an old copy.
	if err := RemoveWitness(l.options.Directory, ""); err != nil {
		return err
	}
	created, err := createWitness(l.options.Directory, l.options.Owner, end)
	if err == nil {
		l.witness = created
		return nil
	}
	l.options.Logger.Warn("cannot keep a witness of the Raft log; a restart will need proof from the peers", "error", err)
	return RemoveWitness(l.options.Directory, l.options.Owner)
}

// RemoveWitness deletes the witness of the log with this Options.Directory and Options.Owner, if any.
func RemoveWitness(logDirectory, owner string) error {
	if _, hasWitness := readWitness(logDirectory, owner); !hasWitness {
		return nil
	}
	if err := os.Remove(getWitnessPath(logDirectory, owner)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

type witness struct {
	file   *os.File
	buffer []byte
}

func getWitnessDirectory() string {
	return filepath.Join(tmpfsDirectory, fmt.Sprintf("slotkv-witness-%d", os.Getuid()))
}

// checkWitnessDirectory refuses a directory that another user could write to.
func checkWitnessDirectory() error {
	info, err := os.Lstat(getWitnessDirectory())
	if err != nil {
		return err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); !isUnix || !info.IsDir() || int(status.Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a private directory of this user", getWitnessDirectory())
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

func getWitnessPath(logDirectory, owner string) string {
	name := resolvePath(logDirectory)
	if owner != "" {
		name += "\x00" + owner
	}
	digest := sha256.Sum256([]byte(name))
	return filepath.Join(getWitnessDirectory(), fmt.Sprintf("%x", digest[:16]))
}

func readWitnessFile(path string) (witnessed mark, logDirectory string, isValid bool) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < witnessMarkBytes || readInteger(content, 0) != witnessVersion {
		return mark{}, "", false
	}
	return mark{salt: readInteger(content, 1), length: readInteger(content, 2)}, string(content[witnessMarkBytes:]), true
}

func readWitness(logDirectory, owner string) (witnessed mark, hasWitness bool) {
	if checkWitnessDirectory() != nil {
		return mark{}, false
	}
	witnessed, _, hasWitness = readWitnessFile(getWitnessPath(logDirectory, owner))
	return witnessed, hasWitness
}

func createWitness(logDirectory, owner string, end mark) (*witness, error) {
	if err := os.Mkdir(getWitnessDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkWitnessDirectory(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(getWitnessPath(logDirectory, owner), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	content := append(appendIntegers(nil, witnessVersion, end.salt, end.length), resolvePath(logDirectory)...)
	if _, err := file.WriteAt(content, 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &witness{file: file}, nil
}

// writeMark uses one system call, which a process crash cannot tear. w may be nil.
func (w *witness) writeMark(end mark) error {
	if w == nil {
		return nil
	}
	w.buffer = appendIntegers(w.buffer[:0], witnessVersion, end.salt, end.length)
	_, err := w.file.WriteAt(w.buffer, 0)
	return err
}

func (w *witness) close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}

// RemoveWitnesses deletes the witnesses of all logs in or below rootDirectory, as a reboot does.
func RemoveWitnesses(rootDirectory string) error {
	files, err := os.ReadDir(getWitnessDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	prefix := strings.TrimSuffix(resolvePath(rootDirectory), "/") + "/"
	for _, file := range files {
		path := filepath.Join(getWitnessDirectory(), file.Name())
		if _, logDirectory, isValid := readWitnessFile(path); isValid && strings.HasPrefix(logDirectory+"/", prefix) {
			if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	return err
}
