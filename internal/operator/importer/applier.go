package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	maxBatchBytes     = 256 << 10
	maxBatchUnitCount = 256
	maxRoundBytes     = 4 << 20
)

// unit is a sequence of commands of one slot that apply atomically and once.
type unit struct {
	position int64
	// encoded holds argumentCount arguments of IMPORTSLOT APPLY.
	encoded       []byte
	argumentCount int
	// key names the unit in errors.
	key string
}

// batch is one IMPORTSLOT APPLY.
type batch struct {
	slot slot.ID
	// previousPosition is that of the slot's preceding unit, so that no batch can overtake another.
	previousPosition int64
	units            []unit
	byteCount        int
}

// applier writes the commands of one source to the destination. The same input must yield the same
// positions in every run, which makes it safe to repeat any part of it.
type applier struct {
	router *bulkRouter
	// markerName is the name of each slot's marker key without its hash tag.
	markerName string
	generation int64
	// position is that of the last unit. The caller may advance it.
	position int64

	lastPositions [slot.Count]int64
	batches       []*batch
	openBatches   map[slot.ID]*batch
	roundBytes    int
	// roundResult is nil unless a round is in flight.
	roundResult chan error
}

func newApplier(router *bulkRouter, markerName string, generation int64) *applier {
	return &applier{router: router, markerName: markerName, generation: generation, openBatches: map[slot.ID]*batch{}}
}

// beginSlots creates the markers. mode is SHARED or EXCLUSIVE.
func (a *applier) beginSlots(ctx context.Context, slots slot.Set, mode string) error {
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newRequest(id, "IMPORTSLOT", "BEGIN", slot.MakeKey(id, a.markerName), formatInt(a.generation), mode))
	}
	for len(requests) > 0 {
		replies, err := a.router.doAll(ctx, requests)
		if err != nil {
			return err
		}
		var flushed []request
		for index, reply := range replies {
			if reply.Integer == 0 {
				flushed = append(flushed, requests[index])
			}
		}
		requests = flushed
	}
	return nil
}

func deleteMarkers(ctx context.Context, router *bulkRouter, markerName string, slots slot.Set) error {
	var requests []request
	for id := range slots.All() {
		requests = append(requests, newRequest(id, "DEL", slot.MakeKey(id, markerName)))
	}
	_, err := router.doAll(ctx, requests)
	return err
}

// addUnit copies commands, whose keys are in the slot of key. It may send a round.
func (a *applier) addUnit(ctx context.Context, key []byte, commands ...[][]byte) error {
	a.position++
	added := unit{position: a.position, key: string(key)}
	var w resp.Writer
	for _, args := range commands {
		w.WriteBulkInt(a.position)
		w.WriteBulkInt(int64(len(args)))
		for _, argument := range args {
			w.WriteBulk(argument)
		}
		added.argumentCount += 2 + len(args)
	}
	added.encoded = w.Bytes()
	id := slot.HashKey(key)
	open := a.openBatches[id]
	if open == nil || open.byteCount+w.Len() > maxBatchBytes || len(open.units) == maxBatchUnitCount {
		open = &batch{slot: id, previousPosition: a.lastPositions[id]}
		a.openBatches[id], a.batches = open, append(a.batches, open)
	}
	open.units, open.byteCount, a.lastPositions[id] = append(open.units, added), open.byteCount+w.Len(), a.position
	if a.roundBytes += w.Len(); a.roundBytes >= maxRoundBytes {
		return a.startRound(ctx)
	}
	return nil
}

// flush returns when every unit is applied.
func (a *applier) flush(ctx context.Context) error {
	if err := a.startRound(ctx); err != nil {
		return err
	}
	return a.waitForRound()
}

func (a *applier) waitForRound() (err error) {
	if a.roundResult != nil {
		err, a.roundResult = <-a.roundResult, nil
	}
	return err
}

func (a *applier) startRound(ctx context.Context) error {
	if err := a.waitForRound(); err != nil {
		return err
	}
	batches, result := a.batches, make(chan error, 1)
	a.batches, a.roundBytes, a.roundResult = nil, 0, result
	clear(a.openBatches)
	go func() { result <- a.sendBatches(ctx, batches) }()
	return ctx.Err()
}

// sendBatches splits a rejected batch into its units. That isolates the one at fault, and lifts
// the limit on the effects of a single command.
func (a *applier) sendBatches(ctx context.Context, batches []*batch) error {
	for {
		requests := make([]request, len(batches))
		for index, batch := range batches {
			requests[index] = a.encodeBatch(batch)
		}
		_, err := a.router.doAll(ctx, requests)
		rejection, isRejected := errors.AsType[*rejectionError](err)
		if !isRejected {
			return err
		}
		rejected := batches[rejection.requestIndex]
		if len(rejected.units) == 1 {
			return fmt.Errorf("the destination rejected key %.200q: %w", rejected.units[0].key, err)
		}
		var singles []*batch
		previousPosition := rejected.previousPosition
		for _, single := range rejected.units {
			singles = append(singles, &batch{slot: rejected.slot, previousPosition: previousPosition, units: []unit{single}})
			previousPosition = single.position
		}
		batches = slices.Replace(batches, rejection.requestIndex, rejection.requestIndex+1, singles...)
	}
}

func (a *applier) encodeBatch(batch *batch) request {
	header := []string{"IMPORTSLOT", "APPLY", slot.MakeKey(batch.slot, a.markerName), formatInt(a.generation), formatInt(batch.previousPosition)}
	argumentCount := len(header)
	for _, unit := range batch.units {
		argumentCount += unit.argumentCount
	}
	var w resp.Writer
	w.WriteArrayHeader(argumentCount)
	for _, argument := range header {
		w.WriteBulkString(argument)
	}
	for _, unit := range batch.units {
		w.WriteRaw(unit.encoded)
	}
	return request{batch.slot, w.Bytes()}
}
