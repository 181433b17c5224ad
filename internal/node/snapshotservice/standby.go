package snapshotservice

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// A step runs its slots in chunks, on up to maxStandbyWorkers goroutines.
const (
	standbyChunkSlots = 256
	maxStandbyWorkers = 4
)

// standbyStep is one api.StandbyRequest on the leader.
type standbyStep struct {
	*Service
	request *api.StandbyRequest
	changes map[slot.ID]keyspace.StagedChanges
}

func (s *Service) serveStandbyStep(_ context.Context, request api.StandbyRequest) (response api.StandbyResponse, _ error) {
	leader, err := s.getLeader(request.Shard)
	if err != nil {
		return response, err
	} else if !s.shard.GetReplica().GetClusterVersion().Supports(clusterversion.Standby) {
		return api.StandbyResponse{Refusal: fmt.Sprintf("its cluster version is below %d; finish the upgrade first", clusterversion.Standby)}, nil
	}
	if response.Generation = s.shard.GetReplica().GetStatus().Generation; !request.AcceptsGeneration(response.Generation) {
		response.Refusal = "it has had a forced recovery"
		return response, nil
	}
	step := &standbyStep{Service: s, request: &request}
	step.changes, err = decodeChanges(&request)
	if err != nil {
		response.Refusal = err.Error()
		return response, nil
	}
	s.observeRestoreClock(request.Timestamp)
	// A slot that is committed after the scripts takes them to its next owner.
	if len(request.Scripts) > 0 {
		if future, err := leader.RestoreScripts(request.Scripts); err != nil || future.Wait() != shard.Confirmed {
			return response, cmp.Or(err, errNotCommitted)
		}
	}
	chunks := slices.Collect(slices.Chunk(slices.Collect(request.Slots.All()), standbyChunkSlots))
	for _, part := range concurrent.Map(chunks, maxStandbyWorkers, step.runOnSlots) {
		if response.Committed = response.Committed.Union(part.Committed); part.Committed.Contains(keyspace.CutSlot) {
			response.State, response.Catalog = part.State, part.Catalog
		}
		response.Refusal, response.Delay = cmp.Or(response.Refusal, part.Refusal), cmp.Or(response.Delay, part.Delay)
	}
	if request.Step == api.StandbyStepAdopt || request.Step == api.StandbyStepDemote || request.Step == api.StandbyStepPromote {
		s.restoreStepCount.Add(1)
	}
	if request.Step == api.StandbyStepAdopt || request.Step == api.StandbyStepDemote {
		for id := range response.Committed.All() {
			leader.EndSubscriptions(id)
		}
	}
	response.Timestamp = s.shard.GetClock().AllocateTimestamp()
	return response, nil
}

func decodeChanges(request *api.StandbyRequest) (bySlot map[slot.ID]keyspace.StagedChanges, err error) {
	if err := effects.Effects(request.Scripts).Validate(); err != nil || len(request.Changes) == 0 {
		return nil, err
	} else if length, err := s2.DecodedLen(request.Changes); err != nil || length > transport.MaxMessageBytes {
		return nil, errors.New("the changes have an invalid length")
	}
	var changes keyspace.StagedChanges
	changes, err = s2.Decode(nil, request.Changes)
	// The first pass only counts, because appending would copy a large value five times.
	byteCounts := map[slot.ID]int{}
	for rest := changes; err == nil && len(rest) > 0; {
		var group effects.Group
		_, group, rest, err = rest.CutChange()
		byteCounts[group.Slot] += keyspace.GetChangeSize(group.Effects)
	}
	for bySlot = map[slot.ID]keyspace.StagedChanges{}; err == nil && len(changes) > 0; {
		timestamp, group, rest, cutErr := changes.CutChange()
		staged := slices.Grow(bySlot[group.Slot], byteCounts[group.Slot]-len(bySlot[group.Slot]))
		bySlot[group.Slot], changes, err = staged.AppendChange(timestamp, group.Effects), rest, cutErr
	}
	return bySlot, err
}

func (s *standbyStep) runOnSlots(ids []slot.ID) (response api.StandbyResponse) {
	c, arrival := &command.Context{Reply: &resp.Writer{}}, time.Now()
	results, isDeferred := make([]shard.Result, len(ids)), make([]bool, len(ids))
	var state api.StandbyState
	var sections catalog.Catalog
	for i, id := range ids {
		results[i] = s.shard.Execute(c, &shard.Request{
			Slot: id, Arrival: arrival, IsWrite: s.request.Step != api.StandbyStepRead, FreesSpace: len(s.changes[id]) == 0,
			AccessesWholeSlot: true, IgnoresPreparedParts: true,
			Run: func(c *command.Context) error {
				err := s.runOnSlot(c)
				if isDeferred[i] = errors.Is(err, keyspace.ErrStagingDeferred); isDeferred[i] {
					err = nil
				}
				if id == keyspace.CutSlot && err == nil {
					state, err = decodeStandbyState(c.ReadCutRecord())
				}
				if id == keyspace.CutSlot && err == nil && s.request.Step == api.StandbyStepRead {
					sections, err = readCutCatalog(c)
				}
				return err
			},
		})
	}
	for i, result := range results {
		switch {
		case result.Status != shard.Executed || result.CommitFuture.Wait() != shard.Confirmed:
		case outcome.IsNotExecuted(result.Err):
			response.Delay = result.Err.Error()
		case result.Err != nil:
			response.Refusal = result.Err.Error()
		case !isDeferred[i]:
			response.Committed.Add(ids[i])
		}
	}
	if response.Committed.Contains(keyspace.CutSlot) {
		response.State, response.Catalog = state, sections
	}
	return response
}

func (s *standbyStep) runOnSlot(c *command.Context) error {
	state, id := s.request.State, c.Txn.GetSlot()
	switch s.request.Step {
	case api.StandbyStepRead:
		return nil
	case api.StandbyStepAdopt:
		return c.AdoptRestoredSlot(state.ID)
	case api.StandbyStepDemote:
		if err := c.DemoteSlot(state.ID); err != nil || id != keyspace.CutSlot {
			return err
		}
		return advanceCut(c, state, nil)
	case api.StandbyStepCopy:
		return c.CopyChanges(state.ID, state.Cut, s.changes[id])
	case api.StandbyStepAdvance:
		return advanceCut(c, state, s.request.Catalog)
	case api.StandbyStepEndSwitch:
		return editStandbyState(c, state, func(stored *api.StandbyState) { stored.IsSwitching = false })
	case api.StandbyStepRecordLoss:
		return editStandbyState(c, state, func(stored *api.StandbyState) { stored.HasLostData = true })
	case api.StandbyStepPromote:
		return c.PromoteSlot(state.ID, state.Cut)
	}
	return fmt.Errorf("unknown standby step %q", s.request.Step)
}

// editStandbyState edits the stored state, or initial if there is none.
func editStandbyState(c *command.Context, initial api.StandbyState, edit func(*api.StandbyState)) error {
	stored, err := decodeStandbyState(c.ReadCutRecord())
	if err := cmp.Or(c.RequireStandby(initial.ID), err); err != nil {
		return err
	} else if stored.ID != initial.ID {
		stored = initial
	}
	edit(&stored)
	encoded, err := json.Marshal(stored)
	c.PutCutRecord(encoded)
	return err
}

func advanceCut(c *command.Context, state api.StandbyState, revisions catalog.Catalog) error {
	err := editStandbyState(c, state, func(stored *api.StandbyState) {
		isFinal := stored.IsSealed || stored.HasLostData
		stored.IsSealed = stored.IsSealed || state.IsSealed && !stored.IsSwitchCommitted()
		if isFinal {
			revisions = nil
		} else {
			stored.Cut = max(stored.Cut, state.Cut)
		}
	})
	if err != nil || len(revisions) == 0 {
		return err
	}
	sections, err := readCutCatalog(c)
	if err == nil && !sections.Covers(revisions) {
		var encoded []byte
		encoded, err = json.Marshal(sections.Merge(revisions))
		c.PutCutCatalog(encoded)
	}
	return err
}

func readCutCatalog(c *command.Context) (sections catalog.Catalog, err error) {
	if record := c.ReadCutCatalog(); len(record) > 0 {
		err = json.Unmarshal(record, &sections)
	}
	return sections, err
}

func decodeStandbyState(record []byte) (state api.StandbyState, err error) {
	if record != nil {
		err = json.Unmarshal(record, &state)
	}
	return state, err
}

// MeasureStandbyLag returns 0 unless this replica leads the first slot of a standby that has a cut.
func (s *Service) MeasureStandbyLag() time.Duration {
	var state api.StandbyState
	if s.shard.IsLeader() && s.shard.OwnsSlot(keyspace.CutSlot) {
		// A closed store has no state, and the steps report a malformed record.
		_ = s.useStore(s.shard.ID(), func(store *storage.Store) { state, _ = decodeStandbyState(keyspace.ReadStoredCutRecord(store)) })
	}
	if state.Cut == 0 {
		return 0
	}
	return max(s.shard.GetClock().ReadPhysicalTime().GetDurationSince(state.Cut), 0)
}
