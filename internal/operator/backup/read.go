package backup

import (
	"context"

	"github.com/slotkv/slotkv/internal/storage"
)

// ReadParts passes each part of the backup in options.Directory to process, one at a time. read visits
// the part's records in slot order, and fails if the part is damaged.
func ReadParts(ctx context.Context, options Options, process func(part Part, read func(visit func(storage.Group) error) error) error) error {
	options = options.applyDefaults()
	options.Concurrency = 1
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return err
	}
	return visitParts(ctx, "reading", manifest, options, func(_ context.Context, part Part, read groupSource) error {
		return process(part, func(visit func(storage.Group) error) error {
			return read(func(group storage.Group) error {
				if err := checkGroup(group); err != nil {
					return err
				}
				return visit(group)
			})
		})
	})
}
