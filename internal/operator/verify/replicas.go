package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// replicaState is the summary of one replica at the log index of a snapshot.
type replicaState struct {
	address     string
	roles       api.SlotRoles
	slots       map[slot.ID]api.SlotChecksum
	corruptKeys []api.CorruptKey
	// err is set if the replica could not be read.
	err error
}

// checkShard compares the replicas at a new log index. It starts again if a replica cannot be read,
// unless the others already show a problem.
func (v *verifier) checkShard(ctx context.Context, shard api.ShardStatus) (report ShardReport) {
	hasMembershipChanged := false
	v.retryUntilSettled(ctx, func() bool {
		hasMembershipChanged = false
		report = ShardReport{ID: shard.ID, Problems: []string{}}
		request := api.OpenSnapshotRequest{Shard: shard.ID, IsOnAllReplicas: true}
		info, _, err := admin.CallShardLeader(ctx, v.client, shard, api.OpenSnapshot, request)
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
			if admin.IsPermissionDenied(err) {
				return true
			}
		} else if report.addReplicas(info, v.readReplicas(ctx, shard, info.SnapshotID)) {
			return true
		}
		status, err := v.client.GetStatus(ctx)
		if err != nil {
			return false
		}
		current, err := status.FindShard(shard.ID)
		if err != nil {
			if shard.Slots.IsEmpty() { // Only such a shard can be removed. Outdated controllers can lack any.
				report = ShardReport{ID: shard.ID, Problems: []string{}}
			}
			return true
		}
		hasMembershipChanged = !slices.Equal(listAddresses(shard), listAddresses(current))
		shard = current // The leader or the replicas may have changed.
		return false
	})
	if hasMembershipChanged {
		// A removed replica never applies the marker, so waiting for it has used up SettleTimeout.
		return v.checkShard(ctx, shard)
	}
	return report
}

func listAddresses(shard api.ShardStatus) (addresses []string) {
	for _, replica := range shard.Replicas {
		addresses = append(addresses, replica.ClientAddress)
	}
	slices.Sort(addresses)
	return addresses
}

func (v *verifier) readReplicas(ctx context.Context, shard api.ShardStatus, id api.SnapshotID) []replicaState {
	// The spare of a deferred replacement has not joined the group yet.
	replicas := slices.DeleteFunc(slices.Clone(shard.Replicas), func(replica api.NodeStatus) bool { return replica.IsDeferred })
	states := make([]replicaState, len(replicas))
	var group sync.WaitGroup
	for i, replica := range replicas {
		group.Go(func() {
			state := &states[i]
			state.address = replica.ClientAddress
			state.err = v.readReplica(ctx, id, state)
			v.client.CloseSnapshot(ctx, state.address, id)
		})
	}
	group.Wait()
	return states
}

func (v *verifier) readReplica(ctx context.Context, id api.SnapshotID, state *replicaState) error {
	describeContext, cancel := context.WithTimeout(ctx, v.SettleTimeout)
	defer cancel()
	info, err := admin.CallNode(describeContext, v.client, state.address, api.DescribeSnapshot, id)
	if err != nil {
		return err
	}
	state.roles, state.slots = info.Roles, map[slot.ID]api.SlotChecksum{}
	var keyCheck api.KeyCheck
	for next := new(api.SnapshotCursor); next != nil; {
		page, err := admin.CallNode(ctx, v.client, state.address, api.ChecksumSnapshot, api.SnapshotPageRequest{SnapshotID: id, Start: *next, KeyCheck: &keyCheck})
		if err != nil {
			return err
		}
		for _, part := range page.Slots {
			state.slots[part.Slot] = addChecksums(part, state.slots[part.Slot])
		}
		next, keyCheck, state.corruptKeys = page.Next, page.KeyCheck, append(state.corruptKeys, page.CorruptKeys...)
	}
	return nil
}

func addChecksums(sum, part api.SlotChecksum) api.SlotChecksum {
	sum.Checksum += part.Checksum
	sum.OwnershipChecksum += part.OwnershipChecksum
	sum.ByteCount += part.ByteCount
	sum.KeyCount += part.KeyCount
	sum.ForeignKeyCount += part.ForeignKeyCount
	sum.RestoreFenceCount += part.RestoreFenceCount
	return sum
}

// addReplicas fills in the report, and returns false if its only problems are unreadable replicas.
func (r *ShardReport) addReplicas(info api.SnapshotInfo, states []replicaState) (isFinal bool) {
	r.Index, r.SlotCount = info.Index, info.Roles.Owned.Len()
	var reference *replicaState
	unreadableCount := 0
	for i := range states {
		state := &states[i]
		if state.err != nil {
			unreadableCount++
			r.addProblem(state, "could not be read: %v", state.err)
			continue
		}
		r.addContents(state)
		if reference == nil {
			reference = state
		} else {
			r.compareReplicas(reference, state)
		}
	}
	return unreadableCount == 0 || len(r.Problems) > unreadableCount
}

func (r *ShardReport) addProblem(state *replicaState, format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf("replica %s of shard %d ", state.address, r.ID)+fmt.Sprintf(format, arguments...))
}

// addContents adds the totals of one replica and checks that it may store what it stores.
func (r *ShardReport) addContents(state *replicaState) {
	var total api.SlotChecksum
	var stored, withForeignKeys, restoring slot.Set
	r.KeyCount = 0
	for id, sum := range state.slots {
		if sum.OwnershipChecksum != 0 {
			sum.Checksum = sum.OwnershipChecksum
		}
		sum.Checksum *= 2*uint64(id) + 1 // Equal records in another slot give another total.
		total = addChecksums(total, sum)
		if id >= slot.Count {
			continue
		}
		stored.Add(id)
		if sum.ForeignKeyCount > 0 {
			withForeignKeys.Add(id)
		}
		if state.roles.Owned.Contains(id) {
			r.KeyCount += sum.KeyCount
			if sum.RestoreFenceCount > 0 {
				restoring.Add(id)
			}
		}
	}
	r.Replicas = append(r.Replicas, ReplicaReport{Address: state.address, Checksum: fmt.Sprintf("%016x", total.Checksum), ByteCount: total.ByteCount})
	if stray := stored.Subtract(state.roles.Owned).Subtract(state.roles.Importing).Subtract(state.roles.HandedOff); !stray.IsEmpty() {
		r.addProblem(state, "keeps keys of slots %s, which it neither owns nor moves", stray)
	}
	if !restoring.IsEmpty() {
		r.addProblem(state, "has an incomplete restore or live import of slots %s; if none is running, repeat the restore with --replace, or finish or abandon the import", restoring)
	}
	for _, key := range state.corruptKeys {
		if state.roles.Owned.Contains(key.Slot) { // An import or a purge may be halfway through any other slot.
			r.addProblem(state, "stores the corrupt key %s in slot %d; DEL removes it", key.QuotedName, key.Slot)
		}
	}
	if !withForeignKeys.IsEmpty() {
		r.addProblem(state, "stores keys under slots %s that hash to other slots", withForeignKeys)
	}
}

// hasDifferentOwnership is false beside a release before 0.4.0. That reports only its stored encoding, which depends on the binaries that it has run.
func hasDifferentOwnership(a, b api.SlotChecksum) bool {
	return a.OwnershipChecksum != 0 && b.OwnershipChecksum != 0 && a.OwnershipChecksum != b.OwnershipChecksum
}

func (r *ShardReport) compareReplicas(reference, state *replicaState) {
	var differing slot.Set
	for id := range slot.ID(slot.Count) {
		if state.slots[id] != reference.slots[id] {
			differing.Add(id)
		}
	}
	reportDifference := func(subject string) {
		r.addProblem(state, "differs from replica %s at log index %d in %s", reference.address, r.Index, subject)
	}
	if !differing.IsEmpty() {
		reportDifference("slots " + differing.String())
	}
	if state.slots[storage.ScriptSlot] != reference.slots[storage.ScriptSlot] {
		reportDifference("its scripts")
	}
	if hasDifferentOwnership(state.slots[storage.MetadataSlot], reference.slots[storage.MetadataSlot]) || state.roles != reference.roles {
		reportDifference("its ownership records")
	}
}
