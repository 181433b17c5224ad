package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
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

func (d *destination) runStep(ctx context.Context, step api.RestoreStep, importID keyspace.ImportID, slots slot.Set) error {
	if slots.IsEmpty() {
		return nil
	}
	_, err := backup.RunStep(ctx, d.client, step, uint64(importID), backup.Options{StallTimeout: d.reporter.StallTimeout, Slots: slots})
	return err
}

// readClusterID fails unless the cluster keeps the expired keys of fenced slots.
func (d *destination) readClusterID(ctx context.Context) (string, error) {
	status, err := d.client.GetStatus(ctx)
	if err == nil && !status.ControllerClusterVersion.Supports(clusterversion.SuspendedExpiry) {
		err = fmt.Errorf("a live import needs cluster version %d, which is reached when all nodes and controllers run this release", clusterversion.SuspendedExpiry)
	}
	return status.ClusterID, err
}

// admitCommand is protocol.Plan.Admit on the current fences. It sets releasedSlots.
func (l *liveImport) admitCommand(ctx context.Context, command protocol.Command) (fences *protocol.Fences, needsFences bool, err error) {
	plan, err := l.directory.readPlan()
	if err != nil {
		return nil, false, err
	} else if plan.Phase == protocol.PhaseFinished {
		return nil, false, protocol.ErrEnded
	}
	inspection, err := l.inspectSlots(ctx)
	if err != nil {
		return nil, false, err
	}
	importID := plan.ImportID.GetLastEpoch()
	fences = &protocol.Fences{Own: inspection.fencedByImport[importID], Released: inspection.releasedByImport[importID], Any: inspection.Fenced, WithKeys: inspection.WithKeys}
	if needsFences, err = plan.Admit(command, fences); err != nil {
		return nil, false, fmt.Errorf("%s: %w", l.directory, err)
	}
	l.releasedSlots = fences.Released
	return fences, needsFences, nil
}

// fenceSlots fences every slot with a new epoch, after which no request of an earlier run can change or release it.
// It saves the plan first, so that a later run recognizes the fences of an interrupted one.
func (l *liveImport) fenceSlots(ctx context.Context, command protocol.Command, fences *protocol.Fences) error {
	plan, err := l.directory.updatePlan(ctx, func(p *protocol.Plan) error { p.PrepareFences(fences, makeImportID()); return nil })
	if err != nil {
		return err
	} else if err := l.runStep(ctx, api.ImportStepFence, plan.ImportID, slot.NewFullSet().Subtract(l.releasedSlots)); err != nil {
		return fmt.Errorf("%w; some slots may refuse commands until the import or an interrupted 'slotkv import release' is repeated, or 'slotkv import abandon' is run", err)
	}
	if plan.Phase == protocol.PhaseReleasing || plan.Phase == protocol.PhaseReleasingUncompared {
		// A delayed request may have released further slots before the new epoch.
		if _, _, err := l.admitCommand(ctx, command); err != nil || !l.releasedSlots.IsEmpty() {
			return err
		}
	}
	l.waitUntilFencesAreReported(ctx)
	_, err = l.directory.applyEvent(ctx, protocol.EventFenced)
	return err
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
		return d.runStep(ctx, api.ImportStepAbandon, importID, slots)
	})
}
