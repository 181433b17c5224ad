package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/storage"
)

// Check reads the whole backup in options.Directory, and fails if it is damaged or incomplete.
func Check(ctx context.Context, options Options) (Summary, error) {
	options = options.applyDefaults()
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	return manifest.summarize(options.Directory), checkParts(ctx, manifest, options)
}

func checkParts(ctx context.Context, manifest *Manifest, options Options) error {
	return visitParts(ctx, "checking", manifest, options, func(_ context.Context, _ Part, read groupSource) error {
		return read(func(storage.Group) error { return nil })
	})
}

// groupSource calls visit with each group of a part.
type groupSource func(visit func(storage.Group) error) error

// visitParts runs process on the parts concurrently, and reports what it has read as the progress of phase.
func visitParts(ctx context.Context, phase string, manifest *Manifest, options Options, process func(context.Context, Part, groupSource) error) error {
	meter := newProgressMeter(phase, options)
	totalBytes := float64(max(manifest.summarize("").RecordBytes, 1))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency)
	for _, part := range manifest.Parts {
		group.Go(func() error {
			return process(ctx, part, func(visit func(storage.Group) error) error {
				return readPart(options.Directory, part, func(group storage.Group) error {
					if err := ctx.Err(); err != nil {
						return err
					}
					meter.addProgress(float64(len(group.Effects))/totalBytes, int64(len(group.Effects)))
					return visit(group)
				})
			})
		})
	}
	err := group.Wait()
	if err == nil {
		meter.addProgress(1, 0)
	}
	return err
}
