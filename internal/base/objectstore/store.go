// Package objectstore reads and writes whole files in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"time"
)

// ToEnd is the length that reads the rest of an object.
const ToEnd = -1

const s3Scheme = "s3://"

// Store is safe for concurrent use. A name is a relative path.
type Store interface {
	// Put returns once the object is durable. It is never visible in part. It creates the directories of name, but not the location.
	Put(ctx context.Context, name string, data []byte) error
	// Read returns fewer than length bytes only at the end of the object. The error for a missing
	// object wraps fs.ErrNotExist.
	Read(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// Root is a Store with the operations on its whole location.
type Root interface {
	Store
	// Create fails if the location has objects.
	Create(ctx context.Context) error
	// List returns the names of its objects, and those of its subdirectories with a final slash.
	List(ctx context.Context) ([]string, error)
	// OpenSubdirectory returns the Root at a relative path, which need not exist. It shares the connections.
	OpenSubdirectory(name string) Root
	// Delete succeeds for a missing object too. A directory disappears with its last object.
	Delete(ctx context.Context, name string) error
}

// Location names a Root.
type Location struct {
	// Path is a directory, or s3://BUCKET/PREFIX.
	Path string    `json:"path"`
	S3   S3Options `json:"s3,omitzero"`
	// RetryTimeout is how long transient errors of a bucket are retried, beyond the few seconds of its library.
	// A node has none, because the command repeats its failed job.
	RetryTimeout time.Duration `json:"-"`
}

// IsS3 reports whether l is in a bucket.
func (l Location) IsS3() bool { return strings.HasPrefix(strings.ToLower(l.Path), s3Scheme) }

// Normalize returns l with a path that means the same in every process.
func (l Location) Normalize() (_ Location, err error) {
	switch {
	case l.IsS3():
		l.Path = s3Scheme + strings.TrimPrefix(path.Clean("/"+l.Path[len(s3Scheme):]), "/")
	case l.Path == "" || strings.Contains(l.Path, "://"):
		err = fmt.Errorf("location %q is neither a directory nor s3://BUCKET/PREFIX", l.Path)
	default:
		l.S3 = S3Options{}
		l.Path, err = filepath.Abs(l.Path)
	}
	return l, err
}

// Open connects on first use. l is normalized.
func Open(l Location) (Root, error) {
	if l.IsS3() {
		return openBucket(l)
	}
	return directory(l.Path), nil
}
