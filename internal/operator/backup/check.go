package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
)

// Check reads the whole backup in options.Directory, and fails if it is damaged or incomplete.
func Check(ctx context.Context, options Options) (Summary, error) {
	options = options.applyDefaults()
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	_, err = checkParts(ctx, manifest, options)
	return manifest.summarize(options.Directory), err
}

// slotSizes holds the estimated compressed size of each slot in bytes.
type slotSizes [slot.Count]int64

func checkParts(ctx context.Context, manifest *Manifest, options Options) (*slotSizes, error) {
	sizes := new(slotSizes)
	return sizes, visitParts(ctx, "checking", manifest, options, func(_ context.Context, part Part, read groupSource) error {
		return read(func(group storage.Group) error {
			if group.Slot < slot.Count { // No other part has this slot.
				sizes[group.Slot] += int64(float64(len(group.Effects)) * float64(part.FileBytes) / float64(max(part.RecordBytes, 1)))
			}
			return checkGroup(group)
		})
	})
}

// checkGroup refuses records that a restore cannot load or that are not the whole data of their slot.
func checkGroup(group storage.Group) error {
	for put := range group.Effects.IterateOperations() {
		if put.Kind != storage.OperationPut {
			return fmt.Errorf("slot %d has an operation of kind %d, expected a put", group.Slot, put.Kind)
		} else if keyspace.IsRestoreFence(put.Key, put.Value) {
			return fmt.Errorf("slot %d was read during an incomplete restore, so the backup would lack keys", group.Slot)
		}
	}
	return nil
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
