package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// destination is the cluster of a live import. Its slots are fenced from before the first write until the release.
type destination struct {
	client   *admin.Client
	router   *bulkRouter
	reporter *reporter
}

func openDestination(ctx context.Context, client *admin.Client, options Options) (destination, error) {
	shards, err := client.DiscoverShards(ctx)
	if err != nil {
		return destination{}, err
	}
	router := newBulkRouter(&client.Pool, shards, options.StallTimeout)
	router.bypassesFence = true
	return destination{client: client, router: router, reporter: newReporter(options)}, nil
}

// makeImportID never returns 0.
func makeImportID() uint64 { return rand.Uint64() | 1 }

func (d *destination) inspectSlots(ctx context.Context, importID uint64) (api.RestoreInspection, error) {
	return backup.RunStep(ctx, d.client, api.RestoreStepInspect, importID, backup.Options{StallTimeout: d.reporter.StallTimeout})
}

func (d *destination) runStep(ctx context.Context, step api.RestoreStep, importID uint64, slots slot.Set, acceptsKeys bool) error {
	if slots.IsEmpty() {
		return nil
	}
	_, err := backup.RunStep(ctx, d.client, step, importID, backup.Options{StallTimeout: d.reporter.StallTimeout, Slots: slots, ReplacesKeys: acceptsKeys})
	return err
}

// checkDestination fails unless every slot is fenced by this import or can be. It returns the latter, and whether they have keys.
func (l *liveImport) checkDestination(ctx context.Context) (unfenced slot.Set, hasKeys bool, err error) {
	inspection, err := l.inspectSlots(ctx, l.plan.ImportID)
	if err != nil {
		return unfenced, false, err
	}
	unfenced = slot.NewFullSet().Subtract(inspection.Matching)
	withKeys := inspection.WithKeys.Intersect(unfenced)
	switch foreign, released := inspection.Fenced.Intersect(unfenced), inspection.Matching.Subtract(inspection.Importing); {
	case !foreign.IsEmpty():
		err = fmt.Errorf("%d slots are fenced by a restore, or by an import with another --dir, which 'slotkv import abandon' deletes", foreign.Len())
	case !released.IsEmpty() && !l.plan.IsCompared:
		err = fmt.Errorf("%d slots of the import in %s have been released; 'slotkv import release' without --dir releases any others", released.Len(), l.Directory)
	case !unfenced.IsEmpty() && l.plan.IsFenced && !l.Restarts:
		err = fmt.Errorf("%d slots of the import in %s have been flushed or abandoned; start again with an empty --dir", unfenced.Len(), l.Directory)
	case !withKeys.IsEmpty() && (l.plan.IsFenced || !l.plan.IsCompared):
		err = l.requireMarkers(ctx, withKeys)
	}
	return unfenced, !withKeys.IsEmpty(), err
}

// requireMarkers accepts the keys that an importer without fences has written for this plan.
func (l *liveImport) requireMarkers(ctx context.Context, slots slot.Set) error {
	notEmptyErr := fmt.Errorf("a live import requires an empty cluster, but %d slots have keys", slots.Len())
	if l.plan.ShardSlots == nil {
		return notEmptyErr
	}
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newKeyRequest("EXISTS", []byte(slot.MakeKey(id, markerPrefix))))
	}
	replies, err := l.router.doAll(ctx, requests)
	if slices.ContainsFunc(replies, func(reply resp.Value) bool { return reply.Integer == 0 }) {
		return notEmptyErr
	}
	return err
}

// ensureFenced saves the plan first, so that a later run recognizes the fences of an interrupted one.
func (l *liveImport) ensureFenced(ctx context.Context) error {
	unfenced, hasKeys, err := l.checkDestination(ctx)
	if err != nil || unfenced.IsEmpty() && l.plan.IsFenced {
		return err
	} else if err := l.savePlan(); err != nil {
		return err
	} else if err := l.runStep(ctx, api.ImportStepFence, l.plan.ImportID, unfenced, hasKeys); err != nil {
		return fmt.Errorf("%w; some slots may refuse commands until the import is repeated, or 'slotkv import abandon' is run", err)
	}
	l.waitUntilFencesAreReported(ctx)
	l.plan.IsFenced = true
	return l.savePlan()
}

// waitUntilFencesAreReported keeps a partly loaded cluster from looking healthy. The fences do not depend on it.
func (d *destination) waitUntilFencesAreReported(ctx context.Context) {
	_ = clock.Retry(ctx, d.reporter.StallTimeout, retryInterval, func() error {
		status, err := d.client.GetStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool { return !shard.FencedSlots.IsEmpty() }) {
			err = errors.New("no shard reports a fence")
		}
		return err
	})
}

func (d *destination) findImportingSlots(ctx context.Context) (slot.Set, error) {
	inspection, err := d.inspectSlots(ctx, makeImportID())
	if err == nil && inspection.Importing.IsEmpty() {
		err = errors.New("no slot is fenced by a live import")
	}
	return inspection.Importing, err
}

// Abandon deletes the keys of the slots that a live import has fenced, makes them serve commands, and returns them.
func Abandon(ctx context.Context, client *admin.Client, options Options) (slot.Set, error) {
	d := destination{client: client, reporter: newReporter(options)}
	slots, err := d.findImportingSlots(ctx)
	if err != nil {
		return slots, err
	}
	return slots, d.runStep(ctx, api.ImportStepAbandon, makeImportID(), slots, false)
}
