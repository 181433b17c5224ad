package simulator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
)

const (
	directoryPollInterval = 50 * time.Millisecond
	// moduleAlias is the only name that the process of a simulated test sees for the source tree.
	moduleAlias = "/dev/fd/4"
)

// moduleDirectory is resolved before a test can change the working directory. runtime.Caller has no absolute path with -trimpath.
var moduleDirectory = findModuleDirectory()

func findModuleDirectory() string {
	if os.Getenv(testVariable) != "" {
		return moduleAlias
	}
	directory, _ := os.Getwd()
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		_, err := os.Stat(filepath.Join(directory, "go.mod"))
		if err == nil {
			break
		}
	}
	return directory
}

// GetSourcePath returns the absolute form of a path that is relative to the module's directory internal.
func GetSourcePath(path string) string {
	return filepath.Join(moduleDirectory, "internal", path)
}

// createSharedDirectory returns a directory that all test processes of the user share.
func createSharedDirectory() (string, error) {
	directory := filepath.Join(os.TempDir(), fmt.Sprint("slotkv-simulated-", os.Getuid()))
	return directory, os.MkdirAll(directory, 0o700)
}

// acquireDirectory waits for one of as many empty directories as there are processors. That bounds the memory and the disk
// space of the simulated tests, however many packages the go command runs at once.
func acquireDirectory() (directory string, release func() error, err error) {
	parent, err := createSharedDirectory()
	for ; err == nil; time.Sleep(directoryPollInterval) {
		for index := range runtime.NumCPU() {
			directory = filepath.Join(parent, fmt.Sprintf("%04d", index))
			lock := flock.New(directory + ".lock")
			isLocked, err := lock.TryLock()
			if err != nil {
				return "", nil, err
			} else if !isLocked {
				continue
			}
			release = func() error { return errors.Join(os.RemoveAll(directory), lock.Close()) }
			err = errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
			if err != nil {
				return "", nil, errors.Join(err, lock.Close())
			}
			return directory, release, nil
		}
	}
	return "", nil, err
}
