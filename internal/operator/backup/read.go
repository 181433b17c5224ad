package backup

import (
	"context"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Part holds whole slots, or the scripts of a shard.
type Part = api.BackupPart

// ReadParts passes each part of the backup in options.Directory to process, one at a time. read visits
// the part's records in slot order, and fails if the part is damaged.
func ReadParts(ctx context.Context, options Options,
	process func(part Part, read func(visit func(effects.Group) error) error) error,
) error {
	options.Concurrency = 1
	s, err := openSession(ctx, nil, options)
	if err != nil {
		return err
	}
	return s.visitParts(ctx, "reading", slot.NewFullSet(), func(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) error {
		return process(part, func(visit func(effects.Group) error) error {
			return changelog.ReadPart(ctx, s.store, part, archive.Selection{Slots: slots}, func(group effects.Group) error {
				onProgress(len(group.Effects))
				return visit(group)
			})
		})
	})
}
