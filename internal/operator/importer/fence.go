package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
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
	client.AddSeeds(shards)
	router := newBulkRouter(&client.Pool, shards, options.StallTimeout)
	router.bypassesFence = true
	return destination{client: client, router: router, reporter: newReporter(options)}, nil
}

// fenceInspection adds the slots of each import, by its last epoch, to an inspection.
type fenceInspection struct {
	api.RestoreInspection
	fencedByImport, releasedByImport map[keyspace.ImportID]slot.Set
}

func (d *destination) inspectSlots(ctx context.Context) (inspection fenceInspection, err error) {
	inspection.RestoreInspection, err = backup.RunStep(ctx, d.client, api.RestoreStepInspect, uint64(makeImportID()), backup.Options{StallTimeout: d.reporter.StallTimeout})
	if err != nil {
		return inspection, err
	}
	var requests []request
	readableSlots := slot.NewFullSet().Subtract(inspection.Fenced).Union(inspection.Importing)
	for id := range readableSlots.All() {
		requests = append(requests, newRequest(id, "IMPORTSLOT", "FENCE", slot.MakeKey(id, markerPrefix)))
	}
	replies, err := d.router.doAll(ctx, requests)
	if err != nil {
		return inspection, err
	}
	inspection.fencedByImport, inspection.releasedByImport = map[keyspace.ImportID]slot.Set{}, map[keyspace.ImportID]slot.Set{}
	for index, reply := range replies {
		id, importID, slotsByImport := requests[index].slot, keyspace.ImportID(reply.Elements[0].Integer).GetLastEpoch(), inspection.fencedByImport
		if reply.Elements[1].Integer != 0 {
			slotsByImport = inspection.releasedByImport
		} else if !inspection.Importing.Contains(id) {
			continue
		}
		slots := slotsByImport[importID]
		slots.Add(id)
		slotsByImport[importID] = slots
	}
	return inspection, nil
}

func (d *destination) runStep(ctx context.Context, step api.RestoreStep, importID keyspace.ImportID, slots slot.Set, acceptsKeys bool) error {
	if slots.IsEmpty() {
		return nil
	}
	_, err := backup.RunStep(ctx, d.client, step, uint64(importID), backup.Options{StallTimeout: d.reporter.StallTimeout, Slots: slots, ReplacesKeys: acceptsKeys})
	return err
}

// checkDestination fails unless every slot is fenced or released by this import, or can be fenced. It sets
// releasedSlots, and returns the slots that need a fence and whether they have keys.
func (l *liveImport) checkDestination(ctx context.Context) (unfenced slot.Set, hasKeys bool, err error) {
	inspection, err := l.inspectSlots(ctx)
	if err != nil {
		return unfenced, false, err
	}
	importID := l.plan.ImportID.GetLastEpoch()
	l.releasedSlots = inspection.releasedByImport[importID]
	unfenced = slot.NewFullSet().Subtract(inspection.fencedByImport[importID]).Subtract(l.releasedSlots)
	withKeys := inspection.WithKeys.Intersect(unfenced)
	// Release has no source, and may complete whatever another command has begun.
	mayCompleteRelease := l.source == nil || l.plan.IsCompared && !l.plan.IsComparisonWaived && l.Finishes && !l.Restarts
	switch foreign := inspection.Fenced.Intersect(unfenced); {
	case !foreign.IsEmpty():
		err = fmt.Errorf("%d slots are fenced by a restore, or by an import with another --dir, which 'slotkv import abandon' deletes", foreign.Len())
	case !l.releasedSlots.IsEmpty() && !mayCompleteRelease:
		err = fmt.Errorf("%d slots of the import in %s have been released; repeating the command that did so releases any others", l.releasedSlots.Len(), l.Directory)
	case !unfenced.IsEmpty() && l.plan.IsFenced && !l.Restarts:
		err = fmt.Errorf("%d slots of the import in %s have been flushed or abandoned; start again with an empty --dir", unfenced.Len(), l.Directory)
	case !withKeys.IsEmpty():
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

// ensureFenced fences every slot with a new epoch, after which no request of an earlier run can change it.
// It saves the plan first, so that a later run recognizes the fences of an interrupted one.
func (l *liveImport) ensureFenced(ctx context.Context) error {
	unfenced, hasKeys, err := l.checkDestination(ctx)
	if err != nil {
		return err
	} else if unfenced.Len() == slot.Count {
		l.plan.ImportID = makeImportID() // An abandoned import has used its last epoch.
	}
	if err := l.plan.advanceEpoch(); err != nil {
		return err
	} else if err := l.runStep(ctx, api.ImportStepFence, l.plan.ImportID, slot.NewFullSet().Subtract(l.releasedSlots), hasKeys); err != nil {
		return fmt.Errorf("%w; some slots may refuse commands until the import or an interrupted 'slotkv import release' is repeated, or 'slotkv import abandon' is run", err)
	}
	if l.plan.IsCompared || l.plan.IsComparisonWaived {
		// A delayed request may have released further slots before the new epoch.
		if _, _, err := l.checkDestination(ctx); err != nil {
			return err
		}
	}
	if !l.releasedSlots.IsEmpty() {
		return nil
	}
	l.waitUntilFencesAreReported(ctx)
	return l.plan.saveChange(func(p *plan) { p.IsFenced, p.IsCompared, p.IsComparisonWaived = true, false, false })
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

// endImports calls end for the fenced slots of each import, and returns all of them. The ID has the last epoch,
// and so supersedes an importer that is still running.
func (d *destination) endImports(ctx context.Context, end func(keyspace.ImportID, slot.Set) error) (slot.Set, error) {
	inspection, err := d.inspectSlots(ctx)
	if err != nil {
		return slot.Set{}, err
	} else if inspection.Importing.IsEmpty() {
		return slot.Set{}, errors.New("no slot is fenced by a live import")
	}
	for importID, slots := range inspection.fencedByImport {
		d.router.importID.Store(uint64(importID))
		if err := end(importID, slots); err != nil {
			return slot.Set{}, err
		}
	}
	return inspection.Importing, nil
}

// Abandon deletes the keys of the slots that a live import has fenced, makes them serve commands, and returns them.
func Abandon(ctx context.Context, client *admin.Client) (slot.Set, error) {
	d, err := openDestination(ctx, client, Options{StallTimeout: backup.DefaultStallTimeout})
	if err != nil {
		return slot.Set{}, err
	}
	return d.endImports(ctx, func(importID keyspace.ImportID, slots slot.Set) error {
		return d.runStep(ctx, api.ImportStepAbandon, importID, slots, false)
	})
}
