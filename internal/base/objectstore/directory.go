package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

type directory string

func (d directory) Create(context.Context) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	} else if entries, err := os.ReadDir(string(d)); err != nil {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", d)
	}
	return fsutil.SyncDirectory(filepath.Dir(string(d)))
}

func (d directory) Put(ctx context.Context, name string, data []byte) error {
	_, err := runUntilCanceled(ctx, func() ([]byte, error) {
		if err := d.createSubdirectory(filepath.Dir(name)); err != nil {
			return nil, err
		}
		path := filepath.Join(string(d), name)
		if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
			return nil, err
		}
		return nil, fsutil.SyncDirectory(filepath.Dir(path))
	})
	return err
}

// createSubdirectory fails if d itself is absent, as it is while its file system is not mounted.
func (d directory) createSubdirectory(name string) error {
	if name == filepath.Dir(name) {
		return nil
	}
	if err := d.createSubdirectory(filepath.Dir(name)); err != nil {
		return err
	}
	path := filepath.Join(string(d), name)
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

func (d directory) OpenSubdirectory(name string) Root {
	return directory(filepath.Join(string(d), name))
}

func (d directory) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runUntilCanceled(ctx, func() ([]byte, error) {
		file, err := os.Open(filepath.Join(string(d), name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		if remainingBytes := max(info.Size()-offset, 0); length == ToEnd || length > remainingBytes {
			length = remainingBytes
		}
		data := make([]byte, length)
		count, err := file.ReadAt(data, offset)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:count], err
	})
}

func (d directory) List(ctx context.Context) ([]string, error) {
	return runUntilCanceled(ctx, d.listNames)
}

func (d directory) listNames() (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		name := entry.Name()
		if !entry.Type().IsRegular() {
			if info, err := os.Stat(filepath.Join(string(d), name)); err == nil && info.IsDir() {
				name += "/"
			}
		}
		names = append(names, name)
	}
	return names, ignoreAbsence(err)
}

func (d directory) Delete(ctx context.Context, name string) error {
	_, err := runUntilCanceled(ctx, func() (any, error) { return nil, d.deleteFile(name) })
	return err
}

func (d directory) deleteFile(name string) error {
	if err := ignoreAbsence(os.Remove(filepath.Join(string(d), name))); err != nil || syscall.Rmdir(string(d)) == nil {
		return err
	}
	return ignoreAbsence(fsutil.SyncDirectory(string(d)))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// runUntilCanceled abandons operation when ctx ends, because a network file system can block forever.
func runUntilCanceled[Result any](ctx context.Context, operation func() (Result, error)) (none Result, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var data Result
	result := make(chan error, 1)
	go func() {
		var err error
		data, err = operation()
		result <- err
	}()
	select {
	case err := <-result:
		return data, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
