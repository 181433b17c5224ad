package controllerclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	identityFileName = "node.json"
	identityFormat   = 1
	// firstLeaderTerm follows the term of the first entry, which a new Raft group writes without a leader.
	firstLeaderTerm = 2
)

var (
	errReleaseUnconfirmed = errors.New("the Raft group has not confirmed the release")
	errMapOutdated        = errors.New("the map is older than one that the node knows of")
)

// identity ties a data directory to a cluster, an address and a replica. It is written before the
// replica is created or destroyed, so a restart completes either.
type identity struct {
	ClusterID   string `json:"cluster_id"`
	ClusterName string `json:"cluster_name"`
	PeerAddress string `json:"peer_address"`
	// MapVersion is the version of the map that the fields below were taken from.
	MapVersion      uint64 `json:"map_version"`
	AssignedVersion uint64 `json:"assigned_version"`
	// Assignment is nil while the directory must hold no replica.
	Assignment *api.Assignment `json:"assignment,omitempty"`
	// RetiredShards lets this node confirm a release after the Raft group of its shard has dissolved.
	RetiredShards []api.ShardID `json:"retired_shards,omitempty"`
	// RetiredGroupIDs does the same for a node that has never known this one as a peer.
	RetiredGroupIDs []uint64 `json:"retired_group_ids,omitempty"`
}

func (a *agent) getIdentityPath() string { return filepath.Join(a.config.Directory, identityFileName) }

func (a *agent) loadIdentity() error {
	a.identity = identity{ClusterName: a.config.ClusterName, PeerAddress: a.config.Endpoint.GetAddress()}
	err := fsutil.ReadStateFile(a.getIdentityPath(), identityFormat, &a.identity)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, fsutil.ErrCorruptStateFile):
		// The controller knows the assignment, and the replica checks its own data.
		a.config.Logger.Error("recovering the node's identity from the controller", "error", err)
		return nil
	case err != nil:
		return err
	case a.identity.ClusterName != a.config.ClusterName:
		return fmt.Errorf("data directory %s belongs to another cluster: its name is %q, not %q", a.config.Directory, a.identity.ClusterName, a.config.ClusterName)
	case a.identity.PeerAddress != a.config.Endpoint.GetAddress():
		return fmt.Errorf("data directory %s belongs to the node with peer address %s, not %s", a.config.Directory, a.identity.PeerAddress, a.config.Endpoint.GetAddress())
	}
	return nil
}

func (a *agent) saveIdentity() error {
	return fsutil.WriteStateFile(a.getIdentityPath(), identityFormat, a.identity)
}

// followAssignment keeps the replica as the map prescribes.
func (a *agent) followAssignment(ctx context.Context) error {
	var reportedTerm uint64
	var loggedError string
	for {
		changed, versionChanged := a.config.View.GetMemberChangeSignal(), a.config.View.GetChangeSignal()
		var retry <-chan time.Time
		switch err := a.updateAssignment(ctx); {
		case errors.Is(err, errMapOutdated):
			changed = versionChanged
		case errors.Is(err, errReleaseUnconfirmed):
			if retry = time.After(releaseRetryDelay); err.Error() != loggedError {
				loggedError = err.Error()
				a.config.Logger.Warn("keeping a replica that the map does not list", "error", err)
			}
		case err != nil:
			return err
		}
		if self := a.config.View.GetSelf(); self.Shard != nil {
			if shard, _ := a.config.View.GetShard(*self.Shard); shard.Leader == self.PeerAddress && shard.Term != reportedTerm {
				reportedTerm = shard.Term
				a.requestReport()
				// Without a known leader, every map names the first replica. So a formation needs no broadcast.
				if shard.Term > firstLeaderTerm || shard.Replicas[0] != self.PeerAddress {
					go a.elections.AnnounceElection(ctx, api.Election{Shard: shard.ID, Leader: shard.Leader, Term: shard.Term})
				}
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
	}
}

func (a *agent) updateAssignment(ctx context.Context) error {
	self, shard, version := a.config.View.GetAssignment()
	if version == 0 || version < a.identity.MapVersion || version < a.newestVersion.Load() {
		return errMapOutdated
	}
	var assignment *api.Assignment
	if shard != nil {
		assignment = new(api.NewAssignment(*shard))
	}
	// A replica that has left and rejoined the same shard stays open; its leader gives it a new member ID.
	if held := a.identity.Assignment; held != nil && (assignment == nil || assignment.Shard != held.Shard) {
		release, groupID, err := a.requestRelease(ctx)
		if err != nil {
			return fmt.Errorf("%w: %w", errReleaseUnconfirmed, err)
		}
		if release.IsShardRetired {
			a.identity.RetiredShards = append(a.identity.RetiredShards, held.Shard)
			if groupID != 0 {
				a.identity.RetiredGroupIDs = append(a.identity.RetiredGroupIDs, groupID)
			}
			a.publishRetirements()
		}
		a.config.Logger.Info("the node was released from its shard", "shard", a.identity.Assignment.Shard)
		a.identity.Assignment, a.identity.AssignedVersion, a.identity.MapVersion = nil, self.AssignedVersion, version
		if err := a.saveIdentity(); err != nil {
			return err
		}
		if err := a.applyIdentity(); err != nil {
			return err
		}
	}
	if reflect.DeepEqual(assignment, a.identity.Assignment) {
		return nil
	}
	isNew := a.identity.Assignment == nil
	a.identity.Assignment, a.identity.AssignedVersion, a.identity.MapVersion = assignment, self.AssignedVersion, version
	if !isNew {
		if !assignment.MayBootstrap {
			// After the restore of an old disk, the replica may know none of its current peers.
			a.useShard(func(shard *openShard) { shard.GetReplica().SetPeers(assignment.Peers) })
		}
		// An open replica does not depend on the update, so a full disk must not stop the node.
		if err := a.saveIdentity(); err != nil {
			a.config.Logger.Error("cannot save the node's assignment", "error", err)
		}
		return nil
	}
	// The map goes first: a node that restarts without a controller needs both.
	a.saveMap()
	if err := a.saveIdentity(); err != nil {
		return err
	}
	return a.applyIdentity()
}

// applyIdentity opens the assigned replica, or destroys a released one.
func (a *agent) applyIdentity() error {
	assignment := a.identity.Assignment
	if assignment == nil {
		if a.identity.MapVersion == 0 {
			return nil // The controller has released nothing.
		}
		a.setShard(nil)
		return a.config.Host.DestroyShard()
	}
	// The stored map may name this node as the leader, and nothing corrects it before the replica is open.
	// Clients would be redirected to this node in a loop.
	self := a.config.Endpoint.GetAddress()
	a.config.View.ObserveIsolation(slices.DeleteFunc(slices.Clone(assignment.Peers), func(address string) bool { return address == self }))
	defer a.config.View.ObserveIsolation(nil)
	startedAt := time.Now()
	shard, member, err := a.config.Host.OpenShard(fmt.Sprintf("%s/shard-%d", a.identity.ClusterID, assignment.Shard), *assignment)
	if err != nil {
		return fmt.Errorf("open the replica of shard %d: %w", assignment.Shard, err)
	}
	a.config.Logger.Info("opened the replica", "shard", assignment.Shard, "duration", time.Since(startedAt))
	a.setShard(&openShard{Shard: shard, replica: member, assignment: *assignment})
	a.requestReport()
	return nil
}

func (a *agent) setShard(shard *openShard) {
	a.shardMutex.Lock()
	defer a.shardMutex.Unlock()
	a.shard = shard
}
