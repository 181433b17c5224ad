package clusterstate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// rebuildGap is added to a counter whose highest lost value may be known only to a silent node.
const rebuildGap = 1_000_000

// FindStaleness returns the fact in heartbeat that this state lacks, or "". The state must hold
// every command that was committed before the heartbeat arrived.
func (s *State) FindStaleness(heartbeat api.Heartbeat) string {
	if heartbeat.MapVersion > s.Version {
		return fmt.Sprintf("node %s had map version %d, and the controllers had %d", heartbeat.PeerAddress, heartbeat.MapVersion, s.Version)
	}
	report := heartbeat.Replica
	if report == nil {
		return ""
	}
	shard, leadership := s.Shards[report.Shard], report.Leadership
	// An older heartbeat may name slots that have been exported since, or a replica that has been replaced.
	isRecent := heartbeat.MapVersion == s.Version
	switch {
	case shard == nil && (!slices.Contains(s.RemovedShards, report.Shard) || isRecent && leadership != nil && leadership.OwnsSlots):
		return fmt.Sprintf("node %s held a replica of shard %d, which the controllers did not list", heartbeat.PeerAddress, report.Shard)
	case leadership == nil:
		return ""
	case leadership.HighestEpoch > s.Epoch:
		return fmt.Sprintf("shard %d had seen migration %d, and the controllers' epoch was %d", report.Shard, leadership.HighestEpoch, s.Epoch)
	case shard != nil && isRecent && s.hasNewerVoters(shard, report):
		return fmt.Sprintf("shard %d had the voters %v, and the controllers listed %v", report.Shard, leadership.Voters, shard.ListPeers())
	}
	return ""
}

// hasNewerVoters reports whether the voters of a leader's report must replace the record of shard. Voters that
// are all unknown may be another Raft group with the same shard ID, whose terms say nothing; the group with slots counts.
func (s *State) hasNewerVoters(shard *Shard, report *api.ReplicaReport) bool {
	peers, voters := shard.ListPeers(), report.Leadership.Voters
	switch {
	case containsAll(peers, voters):
		return false
	case containsAny(peers, voters):
		return report.Term >= shard.Term
	}
	return report.Leadership.OwnsSlots || report.Term >= shard.Term && s.Slots.GroupByShard()[shard.ID] == nil
}

func containsAll(addresses, subset []string) bool {
	return !slices.ContainsFunc(subset, func(address string) bool { return !slices.Contains(addresses, address) })
}

func containsAny(addresses, others []string) bool {
	return slices.ContainsFunc(others, func(address string) bool { return slices.Contains(addresses, address) })
}

// AdoptCluster gives controllers that have formed no cluster the ID of an existing one.
type AdoptCluster struct {
	ClusterID string `json:"cluster_id"`
}

func (c AdoptCluster) apply(s *State, _ time.Time) ([]uint64, error) {
	switch {
	case c.ClusterID == s.ClusterID:
	case c.ClusterID == "":
		return nil, Refusef("the cluster ID is empty")
	case s.IsFormed():
		return nil, Refusef("the controllers hold the state of cluster %s, and the node belongs to cluster %s", s.ClusterID, c.ClusterID)
	default:
		s.ClusterID = c.ClusterID
		clear(s.Nodes)
	}
	return nil, nil
}

// RebuildRecord describes the latest Rebuild.
type RebuildRecord struct {
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	// UnreportedShards had no reachable leader, so their records are the best that a map offered.
	UnreportedShards []api.ShardID `json:"unsurveyed_shards,omitempty"`
}

// Rebuild brings a state that is behind the cluster up to date with what the nodes hold. The newest
// map is the starting point, and the shards' own logs override it.
type Rebuild struct {
	Reason string `json:"reason"`
	// Map is the newest map of any node, or nil if none is newer than the state.
	Map *api.MapUpdate `json:"map,omitempty"`
	// Nodes have neither maps nor migrations.
	Nodes []api.NodeReport `json:"nodes"`
	// Migrations holds one status for each ID.
	Migrations map[api.Epoch]api.Migration `json:"migrations"`
}

// AddReport merges the answer of one node into the command.
func (c *Rebuild) AddReport(report api.NodeReport) {
	if report.Map != nil && (c.Map == nil || report.Map.Version > c.Map.Version) {
		c.Map = report.Map
	}
	report.Map = nil
	if report.Replica == nil {
		report.Leadership = nil
	}
	if leadership := report.Leadership; leadership != nil {
		if c.Migrations == nil {
			c.Migrations = map[api.Epoch]api.Migration{}
		}
		for _, migration := range leadership.Migrations {
			// Of the two shards' records, the one that has seen the end counts. Of two migrations with one ID, the active one does.
			if known, isKnown := c.Migrations[migration.ID]; !isKnown || known.IsActive() == known.IsSameMigration(&migration.MigrationSpec) {
				c.Migrations[migration.ID] = migration
			}
		}
		leadership.Migrations = nil
	}
	c.Nodes = append(c.Nodes, report)
}

// DropDuplicateShards ignores the leader of a Raft group without slots if a group of other nodes owns
// slots under the same shard ID.
func (c *Rebuild) DropDuplicateShards() {
	for index, node := range c.Nodes {
		if node.Leadership != nil && len(node.Leadership.Slots) == 0 && slices.ContainsFunc(c.Nodes, func(other api.NodeReport) bool {
			return other.Leadership != nil && other.Replica.Shard == node.Replica.Shard && len(other.Leadership.Slots) > 0 &&
				!containsAny(other.Leadership.Members, node.Leadership.Members)
		}) {
			c.Nodes[index].Leadership = nil
		}
	}
}

// AssignUnownedSlots gives each slot that no leader owns to the destination of its last successful migration, if that
// shard has lost the import in a forced recovery. The shard takes the slot once the map lists it.
func (c *Rebuild) AssignUnownedSlots() {
	var assigned slot.Set
	recovered := map[api.ShardID]*api.OwnershipReport{}
	for _, node := range c.Nodes {
		if node.Leadership == nil {
			continue
		}
		for _, owned := range node.Leadership.Slots {
			assigned.AddRange(owned.Range)
		}
		if known := recovered[node.Replica.Shard]; node.Leadership.IsRecovered && (known == nil || known.Term < node.Leadership.Term) {
			recovered[node.Replica.Shard] = node.Leadership
		}
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(c.Migrations))) {
		migration := c.Migrations[id]
		if migration.State != api.MigrationSucceeded {
			continue
		}
		if destination := recovered[migration.Destination]; destination != nil {
			for _, slotRange := range migration.Slots.Subtract(assigned).ListRanges() {
				destination.Slots = append(destination.Slots, api.Ownership{Range: slotRange, Shard: migration.Destination, Epoch: id})
			}
		}
		assigned = assigned.Union(migration.Slots)
	}
}

// CompleteRecoveredShards adds listed replicas to the members of a forced survivor that state does not list.
// The shard would otherwise keep fewer than api.ReplicaCount replicas.
func (c *Rebuild) CompleteRecoveredShards(state *State) {
	for _, node := range c.Nodes {
		leadership := node.Leadership
		// With a newer map, the replicas in state are outdated.
		if leadership == nil || !leadership.IsRecovered || c.Map != nil && c.Map.Version > state.Version || state.Shards[node.Replica.Shard] == nil {
			continue
		}
		for _, address := range state.Shards[node.Replica.Shard].Replicas {
			if len(leadership.Members) < api.ReplicaCount && !slices.Contains(leadership.Members, address) {
				leadership.Members = append(leadership.Members, address)
			}
		}
	}
}

// TrimHistory drops the ended migrations that state would neither keep nor needs to finish.
func (c *Rebuild) TrimHistory(state *State) {
	ids := slices.Sorted(maps.Keys(c.Migrations))
	for _, id := range ids[:max(len(ids)-maxFinishedMigrationCount, 0)] {
		if !c.Migrations[id].IsActive() && state.FindActiveMigration(id) == nil {
			delete(c.Migrations, id)
		}
	}
}

func (c Rebuild) apply(s *State, now time.Time) ([]uint64, error) {
	if c.Map != nil && c.Map.Version <= s.Version {
		c.Map = nil
	}
	leaders := map[api.ShardID]*api.OwnershipReport{}
	for _, node := range c.Nodes {
		if node.Leadership != nil && (leaders[node.Replica.Shard] == nil || leaders[node.Replica.Shard].Term < node.Leadership.Term) {
			leaders[node.Replica.Shard] = node.Leadership
		}
	}
	records, removedShards := c.mergeShardRecords(s, leaders)
	slots := s.Slots
	var ownerships []api.Ownership
	if c.Map != nil {
		ownerships = slices.Clone(c.Map.Slots)
	}
	for _, id := range slices.Sorted(maps.Keys(leaders)) {
		ownerships = append(ownerships, leaders[id].Slots...)
	}
	for _, ownership := range ownerships {
		if _, isKnown := records[ownership.Shard]; isKnown {
			slots.Merge(ownership)
		}
	}
	for id, owner := range slots {
		if owner.Epoch == 0 {
			return nil, Refusef("none of the %d nodes that answered knows the owner of slot %d", len(c.Nodes), id)
		}
	}

	if plan := s.GetActivePlan(); plan != nil {
		if _, err := (SetPlanState{ID: plan.ID, State: api.PlanCancelled, Message: "the controllers were behind the cluster"}).apply(s, now); err != nil {
			return nil, err
		}
	}
	if c.Map != nil {
		s.Version = c.Map.Version
	}
	// The gap makes every node take the complete map, whichever lost versions it has seen.
	s.Version += rebuildGap
	s.Slots = slots
	s.installShards(records, removedShards)
	c.installNodes(s)
	s.recordEvent(api.EventMembership, nil, "the controllers rebuilt their state from the nodes, so earlier events may be missing: %s", c.Reason)
	s.LastRebuild = &RebuildRecord{Time: now, Reason: c.Reason}
	for _, shard := range s.ListShards() {
		if leaders[shard.ID] == nil {
			s.LastRebuild.UnreportedShards = append(s.LastRebuild.UnreportedShards, shard.ID)
		}
	}
	c.installMigrations(s, leaders, now)
	s.publishAll()
	return nil, nil
}

// mergeShardRecords returns a record of every shard that the state or a node lists, and the shards
// that have been removed. It does not modify s.
func (c Rebuild) mergeShardRecords(s *State, leaders map[api.ShardID]*api.OwnershipReport) (records map[api.ShardID]api.ShardRecord, isRemoved map[api.ShardID]bool) {
	records, isRemoved = map[api.ShardID]api.ShardRecord{}, map[api.ShardID]bool{}
	for _, id := range s.RemovedShards {
		isRemoved[id] = true
	}
	for id, shard := range s.Shards {
		records[id], isRemoved[id] = shard.ShardRecord, c.Map != nil
	}
	if c.Map != nil {
		for _, record := range c.Map.Shards {
			records[record.ID], isRemoved[record.ID] = record, false
		}
		for _, id := range c.Map.RemovedShards {
			isRemoved[id] = true
		}
	}
	for _, node := range c.Nodes {
		for _, id := range node.RetiredShards {
			isRemoved[id] = true
		}
		if node.Replica == nil {
			continue
		}
		id := node.Replica.Shard
		record, isKnown := records[id]
		if !isKnown {
			record = api.ShardRecord{ID: id, Replicas: node.Replica.Peers}
		}
		if leadership := node.Leadership; leadership != nil && leadership == leaders[id] {
			record.Leader, record.Term = node.PeerAddress, leadership.Term
			if !containsAll(record.ListPeers(), leadership.Members) {
				record.Replicas, record.Retiring = splitMembers(leadership.Members, record.Replicas)
			}
		}
		records[id] = record
	}
	// A shard that takes part in a recorded migration and that no node lists has been removed.
	for _, migration := range c.Migrations {
		for _, id := range []api.ShardID{migration.Source, migration.Destination} {
			if _, isKnown := records[id]; !isKnown {
				isRemoved[id] = true
			}
		}
	}
	return records, isRemoved
}

// splitMembers returns the replicas of a Raft group whose record is outdated. Members that the
// record does not list are the newer ones, so they stay.
func splitMembers(members, recorded []string) (replicas, retiring []string) {
	addresses := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return slices.Contains(recorded, address) })
	for _, address := range recorded {
		if slices.Contains(members, address) {
			addresses = append(addresses, address)
		}
	}
	count := min(len(addresses), api.ReplicaCount)
	return slices.Clone(addresses[:count]), addresses[count:]
}

func (s *State) installShards(records map[api.ShardID]api.ShardRecord, isRemoved map[api.ShardID]bool) {
	previous, slotsByShard := s.Shards, s.Slots.GroupByShard()
	s.Shards, s.RemovedShards = map[api.ShardID]*Shard{}, nil
	if !s.IsFormed() {
		s.InitialShardCount = 0 // It is the --shards of the new controllers, not of the cluster.
	}
	for id, record := range records {
		if record.InitialSlots != nil {
			s.InitialShardCount = max(s.InitialShardCount, int(id)+1)
		}
		if !isRemoved[id] || slotsByShard[id] != nil {
			s.Shards[id] = &Shard{ShardRecord: record, IsDraining: previous[id] != nil && previous[id].IsDraining}
		}
	}
	for index := range s.InitialShardCount {
		isRemoved[api.ShardID(index)] = true
	}
	for _, id := range slices.Sorted(maps.Keys(isRemoved)) {
		if s.Shards[id] == nil {
			s.RemovedShards = append(s.RemovedShards, id)
		}
	}
}

// installNodes derives each node's shard from the shard records.
func (c Rebuild) installNodes(s *State) {
	if c.Map != nil {
		for _, record := range c.Map.Nodes {
			if s.Nodes[record.PeerAddress] == nil {
				s.Nodes[record.PeerAddress] = &Node{}
			}
			s.Nodes[record.PeerAddress].NodeRecord = record
		}
	}
	heldShards := map[string]*api.Assignment{}
	for _, report := range c.Nodes {
		if s.Nodes[report.PeerAddress] == nil {
			s.Nodes[report.PeerAddress] = &Node{}
		}
		s.Nodes[report.PeerAddress].NodeIdentity, s.Nodes[report.PeerAddress].IsDown = report.NodeIdentity, false
		heldShards[report.PeerAddress] = report.Replica
	}
	shards := map[string]*api.ShardID{}
	for _, shard := range s.ListShards() {
		for _, address := range shard.ListPeers() {
			if s.Nodes[address] == nil {
				// The node's registration corrects the client address.
				s.Nodes[address] = &Node{NodeRecord: api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}, IsDown: true}}
			}
			if held := heldShards[address]; shards[address] == nil || held != nil && held.Shard == shard.ID {
				shards[address] = new(shard.ID)
			}
		}
	}
	for address, node := range s.Nodes {
		shard := shards[address]
		if (shard == nil) != (node.Shard == nil) || shard != nil && *shard != *node.Shard {
			node.Shard, node.AssignedVersion = shard, s.Version+1
		}
		if requested := node.RequestedShard; requested != nil && (shard != nil || s.Shards[*requested] != nil || slices.Contains(s.RemovedShards, *requested)) {
			node.RequestedShard = nil
		}
	}
}

// installMigrations takes over the shards' migrations, and raises the epoch above all of them.
func (c Rebuild) installMigrations(s *State, leaders map[api.ShardID]*api.OwnershipReport, now time.Time) {
	for _, active := range slices.Clone(s.ActiveMigrations) {
		finish := FinishMigration{ID: active.ID, State: api.MigrationFailed, Message: "the controllers were behind the cluster, and the outcome is unknown"}
		status, isRecorded := c.Migrations[active.ID]
		source := leaders[active.Source]
		switch {
		case isRecorded && !status.CreatedAt.Equal(active.CreatedAt):
		case isRecorded && !status.IsActive():
			finish.State, finish.Message, finish.Progress = status.State, status.Message, status.Progress
		case s.Shards[active.Source] == nil || s.Shards[active.Destination] == nil:
		case isRecorded || source == nil || source.ForgottenEpoch < active.ID:
			continue // Its source decides the outcome.
		}
		_, _ = finish.apply(s, now) // The state is terminal.
	}
	s.FinishedMigrations = slices.DeleteFunc(s.FinishedMigrations, func(finished api.Migration) bool {
		status, isRecorded := c.Migrations[finished.ID]
		return isRecorded && !status.CreatedAt.Equal(finished.CreatedAt)
	})
	isFinished := map[api.Epoch]bool{}
	for _, finished := range s.FinishedMigrations {
		isFinished[finished.ID] = true
	}
	var adopted []*Migration
	for _, id := range slices.Sorted(maps.Keys(c.Migrations)) {
		switch status := c.Migrations[id]; {
		case isFinished[id] || s.FindActiveMigration(id) != nil:
		case !status.IsActive():
			s.FinishedMigrations = append(s.FinishedMigrations, status)
		case s.Shards[status.Source] != nil && s.Shards[status.Destination] != nil:
			adopted = append(adopted, &Migration{MigrationSpec: status.MigrationSpec, IsReleaseRequested: status.IsReleased})
		}
	}
	s.FinishedMigrations = keepLast(s.FinishedMigrations, maxFinishedMigrationCount)
	s.ActiveMigrations = append(s.ActiveMigrations, adopted...)
	slices.SortFunc(s.ActiveMigrations, func(a, b *Migration) int { return cmp.Compare(a.ID, b.ID) })

	for id := range slot.Count {
		s.Epoch = max(s.Epoch, s.Slots[id].Epoch)
	}
	for _, leader := range leaders {
		s.Epoch = max(s.Epoch, leader.HighestEpoch)
	}
	if len(s.LastRebuild.UnreportedShards) > 0 {
		s.Epoch += rebuildGap
	}
}
