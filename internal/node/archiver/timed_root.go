package archiver

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

// requestTimeout ends a request to a file system that hangs.
const requestTimeout = time.Minute

// timedRoot bounds each request of a task whose total duration grows with the archive.
type timedRoot struct{ objectstore.Root }

func (r timedRoot) OpenSubdirectory(name string) objectstore.Root {
	return timedRoot{r.Root.OpenSubdirectory(name)}
}

func (r timedRoot) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.Root.Put(ctx, name, data)
}

func (r timedRoot) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.Root.Read(ctx, name, offset, length)
}

func (r timedRoot) List(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.Root.List(ctx)
}

func (r timedRoot) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.Root.Delete(ctx, name)
}
