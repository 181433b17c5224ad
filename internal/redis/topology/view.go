// Package topology holds a node's routing map and encodes it as the CLUSTER replies. The map is a
// hint: only a shard's own log grants the right to serve a slot.
package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// nodeIDBytes gives the 40 hexadecimal digits of a Redis Cluster node ID.
const nodeIDBytes = 20

// DeriveNodeID returns the ID of the node with the given peer address.
func DeriveNodeID(peerAddress string) string {
	digest := sha256.Sum256([]byte(peerAddress))
	return hex.EncodeToString(digest[:nodeIDBytes])
}

// Node is a member of the cluster.
type Node struct {
	// ID is the node's name in the CLUSTER replies.
	ID string
	api.NodeRecord
}

func newNode(record api.NodeRecord) Node {
	return Node{ID: DeriveNodeID(record.PeerAddress), NodeRecord: record}
}

// Shard is a shard with its nodes resolved.
type Shard struct {
	api.ShardRecord
	// Primary is the node that clients are sent to: the leader or, if none is known to be alive,
	// another replica.
	Primary   Node
	Followers []Node
}

type shardEntry struct {
	record api.ShardRecord
	// isRedirectedTo is set by lookups and cleared by TakeRedirectedShards.
	isRedirectedTo atomic.Bool
}

// View merges the controller's map with a node's own observations, by highest epoch per slot and
// highest term per shard. It is safe for concurrent use, and no method waits for I/O.
type View struct {
	// SaveMutex is for the callers that store the result of Export. The View does not use it.
	SaveMutex sync.Mutex

	mutex     sync.RWMutex
	self      Node
	clusterID string
	version   uint64
	nodes     map[string]Node // by peer address
	shards    map[api.ShardID]*shardEntry
	slots     SlotTable
	// removedShards is only kept for Export.
	removedShards []api.ShardID
	// fallbackAddresses is the argument of ObserveIsolation.
	fallbackAddresses []string
	// changed is closed and replaced at every change, and membersChanged unless only slots have moved.
	changed, membersChanged chan struct{}

	replies atomic.Pointer[replyCache]
	// isListed is set by the encoded replies and cleared by TakeIsListed.
	isListed atomic.Bool
}

// NewView returns the empty map of the node self.
func NewView(self api.NodeIdentity) *View {
	v := &View{
		self:    newNode(api.NodeRecord{NodeIdentity: self}),
		nodes:   map[string]Node{},
		shards:  map[api.ShardID]*shardEntry{},
		changed: make(chan struct{}), membersChanged: make(chan struct{}),
	}
	v.replies.Store(newReplyCache(v))
	return v
}

// Merge applies an update from the controller. It ignores one that is not newer than the map.
func (v *View) Merge(update api.MapUpdate) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if update.Version <= v.version {
		return
	}
	v.clusterID, v.version = cmp.Or(update.ClusterID, v.clusterID), update.Version
	previousShards := v.shards
	if update.IsComplete {
		v.nodes = make(map[string]Node, len(update.Nodes))
		v.shards = make(map[api.ShardID]*shardEntry, len(update.Shards))
		v.self.Shard, v.self.AssignedVersion, v.removedShards = nil, 0, update.RemovedShards
	}
	for _, record := range update.Nodes {
		if record.PeerAddress == v.self.PeerAddress {
			// The process knows its own addresses and liveness better than the controller does.
			v.self.Shard, v.self.AssignedVersion = record.Shard, record.AssignedVersion
			record = v.self.NodeRecord
		}
		v.nodes[record.PeerAddress] = newNode(record)
	}
	for _, record := range update.Shards {
		if previous := previousShards[record.ID]; previous != nil && previous.record.Term > record.Term && haveCommonPeer(previous.record, record) {
			record.Leader, record.Term = previous.record.Leader, previous.record.Term
		}
		v.shards[record.ID] = &shardEntry{record: record}
	}
	for _, ownership := range update.Slots {
		v.slots.Merge(ownership)
	}
	if update.MovesOnlySlots() {
		v.publishSlotChange()
	} else {
		v.publishChange()
	}
}

// haveCommonPeer is false for two Raft groups to which restored controllers have given one shard ID. Their terms are unrelated.
func haveCommonPeer(first, second api.ShardRecord) bool {
	return slices.ContainsFunc(first.ListPeers(), func(address string) bool { return slices.Contains(second.ListPeers(), address) })
}

// ObserveOwnership records that shard has owned slots since epoch.
func (v *View) ObserveOwnership(slots slot.Set, shard api.ShardID, epoch api.Epoch) {
	var ranges []api.Ownership
	for _, slotRange := range slots.ListRanges() {
		ranges = append(ranges, api.Ownership{Range: slotRange, Shard: shard, Epoch: epoch})
	}
	v.ObserveRanges(ranges)
}

// ObserveRanges is ObserveOwnership for ranges with different owners or epochs.
func (v *View) ObserveRanges(ranges []api.Ownership) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isChanged := false
	for _, ownership := range ranges {
		isChanged = v.slots.Merge(ownership) || isChanged
	}
	if isChanged {
		v.publishSlotChange()
	}
}

// ObserveLeader records the leader of a term. It ignores an empty peerAddress: a replica that has
// lost contact is more often cut off than right, so the last leader remains the best guess.
func (v *View) ObserveLeader(shard api.ShardID, peerAddress string, term uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if entry := v.shards[shard]; entry != nil && peerAddress != "" && term > entry.record.Term {
		entry.record.Leader, entry.record.Term = peerAddress, term
		v.publishChange()
	}
}

// ObserveIsolation records that this node has lost its quorum as a leader, and that the replicas at
// fallbackAddresses may know its successor. No addresses end the isolation.
func (v *View) ObserveIsolation(fallbackAddresses []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Equal(v.fallbackAddresses, fallbackAddresses) {
		v.fallbackAddresses = fallbackAddresses
		v.publishChange()
	}
}

// HasRemotePrimary reports whether the shard's clients are sent to another node, which is not known to be down.
func (v *View) HasRemotePrimary(id api.ShardID) bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	entry := v.shards[id]
	if entry == nil {
		return false
	}
	primary := v.selectPrimary(&entry.record)
	return primary.PeerAddress != "" && primary.PeerAddress != v.self.PeerAddress && !primary.IsDown
}

// IsLastKnownLeader reports whether this node knows no later leader of the shard than itself.
func (v *View) IsLastKnownLeader(id api.ShardID) bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	entry := v.shards[id]
	return entry != nil && entry.record.Leader == v.self.PeerAddress
}

// publishChange requires the write lock.
func (v *View) publishChange() {
	close(v.membersChanged)
	v.membersChanged = make(chan struct{})
	v.publishSlotChange()
}

func (v *View) publishSlotChange() {
	v.replies.Store(newReplyCache(v))
	close(v.changed)
	v.changed = make(chan struct{})
}

// GetChangeSignal returns a channel that is closed at the next change of the map.
func (v *View) GetChangeSignal() <-chan struct{} {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.changed
}

// GetMemberChangeSignal returns a channel that is closed at the next change of a node, a shard or a leader. Every
// node sees every migration, which should wake no goroutine.
func (v *View) GetMemberChangeSignal() <-chan struct{} {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.membersChanged
}

// GetVersion returns the version of the last update merged, or 0.
func (v *View) GetVersion() uint64 {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.version
}

// GetClusterID returns the ID of the cluster whose map this is, or "".
func (v *View) GetClusterID() string {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.clusterID
}

// HasSlots reports whether the map names the owner of any slot.
func (v *View) HasSlots() bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return slices.ContainsFunc(v.slots[:], func(owner Owner) bool { return owner.Epoch != 0 && v.shards[owner.Shard] != nil })
}

// GetSelf returns this node.
func (v *View) GetSelf() Node {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.self
}

// GetAssignment returns this node and its shard, which is nil for a spare, as of one version.
func (v *View) GetAssignment() (self Node, shard *api.ShardRecord, version uint64) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if id := v.self.Shard; id != nil && v.shards[*id] != nil {
		shard = new(v.shards[*id].record)
	}
	return v.self, shard, v.version
}

// GetOwner returns the owner of a slot.
func (v *View) GetOwner(id slot.ID) (owner Owner, isKnown bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.slots[id], v.slots[id].Epoch != 0
}

// LocateSlot returns the client address that a MOVED reply for the slot names, or "" if the owner
// is unknown. It does not allocate.
func (v *View) LocateSlot(id slot.ID) string {
	if owner, isKnown := v.GetOwner(id); isKnown {
		return v.LocateShard(owner.Shard)
	}
	return ""
}

// LocateOtherReplica is LocateSlot for a node that cannot serve. Instead of itself it names a follower, or "".
func (v *View) LocateOtherReplica(id slot.ID) string {
	owner, _ := v.GetOwner(id)
	shard, _ := v.GetShard(owner.Shard)
	for _, node := range shard.listNodes() {
		if node.ID != v.GetSelf().ID && !node.IsDown {
			return node.ClientAddress
		}
	}
	return ""
}

// LocatePeer is LocateSlot for the peer address.
func (v *View) LocatePeer(id slot.ID) string {
	owner, isKnown := v.GetOwner(id)
	if !isKnown {
		return ""
	}
	return v.locatePrimary(owner.Shard).PeerAddress
}

// LocateShard returns the client address of the shard's primary, or "" if the shard is unknown.
func (v *View) LocateShard(id api.ShardID) string { return v.locatePrimary(id).ClientAddress }

func (v *View) locatePrimary(id api.ShardID) Node {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	entry := v.shards[id]
	if entry == nil {
		return Node{}
	}
	raiseFlag(&entry.isRedirectedTo)
	return v.selectPrimary(&entry.record)
}

// selectPrimary avoids a leader that is down, because some clients cannot connect to a cluster
// that lists a dead primary. A node trusts its own replica about the leader of its own shard.
func (v *View) selectPrimary(shard *api.ShardRecord) Node {
	leader, hasLeader := v.nodes[shard.Leader]
	isOwnShard := v.self.Shard != nil && *v.self.Shard == shard.ID
	if isOwnShard && shard.Leader == v.self.PeerAddress {
		if fallback, isFound := v.findLiveNode(v.fallbackAddresses); isFound {
			return fallback
		}
	}
	if hasLeader && (!leader.IsDown || isOwnShard) {
		return leader
	}
	if replica, isFound := v.findLiveNode(shard.Replicas); isFound {
		return replica
	}
	if hasLeader || len(shard.Replicas) == 0 {
		return leader
	}
	return v.nodes[shard.Replicas[0]]
}

// findLiveNode returns the first node at peerAddresses that is not down.
func (v *View) findLiveNode(peerAddresses []string) (node Node, isFound bool) {
	for _, address := range peerAddresses {
		if node, isKnown := v.nodes[address]; isKnown && !node.IsDown {
			return node, true
		}
	}
	return Node{}, false
}

// FindNode returns the node with the given ID.
func (v *View) FindNode(nodeID string) (node Node, isFound bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for _, node := range v.nodes {
		if node.ID == nodeID {
			return node, true
		}
	}
	return Node{}, false
}

// GetNode returns the node with the given peer address.
func (v *View) GetNode(peerAddress string) (node Node, isFound bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	node, isFound = v.nodes[peerAddress]
	return node, isFound
}

// GetShard returns the shard with the given ID.
func (v *View) GetShard(id api.ShardID) (shard Shard, isFound bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	entry := v.shards[id]
	if entry == nil {
		return Shard{}, false
	}
	return v.resolveShard(entry.record), true
}

func (v *View) resolveShard(record api.ShardRecord) Shard {
	shard := Shard{ShardRecord: record, Primary: v.selectPrimary(&record)}
	for _, address := range record.Replicas {
		if node, isKnown := v.nodes[address]; isKnown && address != shard.Primary.PeerAddress {
			shard.Followers = append(shard.Followers, node)
		}
	}
	return shard
}

// ListShardIDs returns the IDs of all shards in increasing order.
func (v *View) ListShardIDs() []api.ShardID {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return slices.Sorted(maps.Keys(v.shards))
}

// ListOwnership returns the ranges of a shard.
func (v *View) ListOwnership(shard api.ShardID) []api.Ownership {
	return v.ListOwnershipWith(shard, slot.Set{})
}

// ListOwnershipWith returns the ranges of a shard, and those that cover otherSlots.
func (v *View) ListOwnershipWith(shard api.ShardID, otherSlots slot.Set) []api.Ownership {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.slots.ListRanges(func(id slot.ID) bool { return v.slots[id].Shard == shard || otherSlots.Contains(id) })
}

// Export returns an update that rebuilds the map in an empty View.
func (v *View) Export() api.MapUpdate {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	update := api.MapUpdate{ClusterID: v.clusterID, Version: v.version, IsComplete: true, Slots: v.slots.ListRanges(nil), RemovedShards: v.removedShards}
	for _, node := range v.nodes {
		update.Nodes = append(update.Nodes, node.NodeRecord)
	}
	for _, entry := range v.shards {
		update.Shards = append(update.Shards, entry.record)
	}
	return update
}

// TakeRedirectedShards returns up to limit of the shards that clients were sent to since a call
// last returned them.
func (v *View) TakeRedirectedShards(limit int) (ids []api.ShardID) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for id, entry := range v.shards {
		if len(ids) < limit && entry.isRedirectedTo.Swap(false) {
			ids = append(ids, id)
		}
	}
	return ids
}

// TakeIsListed reports whether a client has asked for the whole map since the previous call.
func (v *View) TakeIsListed() bool { return v.isListed.Swap(false) }

// raiseFlag reads before it writes, so that concurrent requests share the flag's cache line.
func raiseFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}
