package shard

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// functionEditTimeout is below the timeouts of a router and of a forwarded command.
	functionEditTimeout = 1500 * time.Millisecond
	functionRetryDelay  = 20 * time.Millisecond
)

type functionEdit = func(catalog.FunctionSet) (catalog.FunctionSet, error)

// GetFunctions implements command.Host.
func (x *execution) GetFunctions() *command.FunctionIndex {
	return x.leader.shard.catalog.Load().functions
}

// GetFunctions implements command.Host. A follower may apply a catalog before its leader does, whose later calls would then run older code.
func (f *followerRead) GetFunctions() *command.FunctionIndex {
	f.RequireLeader()
	return f.shard.catalog.Load().functions
}

// EditFunctions implements command.Host.
func (f *followerRead) EditFunctions(functionEdit) error { return f.requireLeader() }

// EditFunctions implements command.Host.
func (x *execution) EditFunctions(edit functionEdit) error {
	if x.request != nil {
		return errNestedShardCommand
	}
	s := x.leader.shard
	if s.config.Controllers == nil || !s.Supports(clusterversion.Catalog) {
		return command.Errorf("ERR functions need cluster version %d; finish the upgrade", clusterversion.Catalog)
	}
	x.prepareNetworkWait()
	ctx, cancel := context.WithTimeout(context.Background(), functionEditTimeout)
	defer cancel()
	version, err := x.leader.commitFunctions(ctx, edit)
	// If the leader term ends now, the command must not be repeated as one that had no effect.
	x.hasVisitedWithEffects = err == nil || outcome.Classify(err).Kind == outcome.Unknown
	if err != nil {
		return err
	}
	for {
		status, err := api.SyncCatalog.CallLeader(ctx, s.config.Controllers, api.Empty{})
		if err == nil && len(status.UnconfirmedShards) == 0 && catalog.Functions.Select(status.Catalog).GetVersion() >= version {
			return nil
		} else if err != nil || clock.Sleep(ctx, functionRetryDelay) != nil {
			return outcome.NewUnknown(outcome.Interrupted).WithDetailf(
				"the functions are saved, but not every shard has confirmed them (unconfirmed: %v); repeat the command",
				slices.Sorted(maps.Keys(status.UnconfirmedShards)))
		}
	}
}

// commitFunctions has the controllers commit the edit, and returns the version of the section.
// It edits the copy that this leader has applied, so a deposed leader that resumes cannot undo a later change.
func (l *Leader) commitFunctions(ctx context.Context, edit functionEdit) (version uint64, _ error) {
	s, mayHaveCommitted := l.shard, false
	for {
		applied := s.catalog.Load()
		if l.hasEnded() {
			break
		}
		edited, err := edit(applied.functions.Set)
		if err == nil {
			if err = edited.Validate(); err != nil {
				err = command.Errorf("ERR %v", err)
			}
		}
		if err != nil && mayHaveCommitted {
			break
		} else if err != nil {
			return 0, err
		}
		change := catalog.Functions.NewChange(applied.document, edited)
		status, err := api.SyncCatalog.CallLeader(ctx, s.config.Controllers, api.Empty{})
		current := catalog.Functions.Select(status.Catalog)
		switch {
		case err != nil:
		case status.Catalog.GetStandbyID() != 0 && !mayHaveCommitted:
			return 0, keyspace.ErrStandby
		case bytes.Equal(current[change.Section].Value, change.Value):
			return current.GetVersion(), nil
		case current.GetVersion() == change.PreviousVersion:
			// A refusal can follow an earlier attempt of the same call, which has committed.
			mayHaveCommitted = true
			if status, err = api.ChangeCatalog.CallLeader(ctx, s.config.Controllers, change); err == nil {
				return catalog.Functions.Select(status.Catalog).GetVersion(), nil
			} else if transport.HasCode(err, api.CodeRefused) && !catalog.IsConflict(err) {
				return 0, command.Errorf("ERR %v", err)
			}
		}
		if clock.Sleep(ctx, functionRetryDelay) != nil {
			break
		}
	}
	if mayHaveCommitted {
		return 0, outcome.NewUnknown(outcome.NoAnswer).WithDetailf("the controllers have not confirmed the change of the functions; repeat the command")
	}
	return 0, outcome.NewRefusal(outcome.Timeout).WithDetailf("a change of the functions needs the controllers and this shard's leader; the command was not executed")
}
