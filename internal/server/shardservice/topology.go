package shardservice

import (
	"bytes"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// statePollInterval bounds the delay of the news that the node has opened or closed its replica. Other changes are signaled.
const statePollInterval = 100 * time.Millisecond

// statePublisher sends each change of the node's wire.ShardState to all streams. Its mutex is taken before that of a stream.
type statePublisher struct {
	service     *Service
	streamCount atomic.Int32

	mutex   sync.Mutex
	streams map[*stream]struct{}
	// published is the last state's frame, with a commit index of 0 or 1.
	published []byte
	// stop ends the goroutine that runs while there are streams.
	stop chan struct{}
}

func (p *statePublisher) addStream(st *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.streams) == 0 {
		p.streams, p.stop = map[*stream]struct{}{}, make(chan struct{})
		go p.watchState(p.stop)
	}
	state := p.publishStateLocked()
	p.streams[st] = struct{}{}
	p.streamCount.Add(1)
	st.unlockOutput(state.AppendFrame(st.lockOutput(0)))
}

func (p *statePublisher) removeStream(st *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.streams, st)
	p.streamCount.Add(-1)
	if len(p.streams) == 0 {
		close(p.stop)
	}
}

func (p *statePublisher) countStreams() int { return int(p.streamCount.Load()) }

func (p *statePublisher) watchState(stop <-chan struct{}) {
	config, poll := &p.service.config, time.NewTicker(statePollInterval)
	defer poll.Stop()
	go p.reportProgressUntil(stop)
	for {
		var shardChanged <-chan struct{}
		if local := config.Shard(); local != nil {
			shardChanged = local.GetChangeSignal()
		}
		membersChanged := config.View.GetMemberChangeSignal()
		p.publishState()
		select {
		case <-shardChanged:
		case <-membersChanged:
		case <-poll.C:
		case <-stop:
			return
		}
	}
}

// publishState does nothing if the state is unchanged.
func (p *statePublisher) publishState() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.publishStateLocked()
}

func (p *statePublisher) publishStateLocked() (state wire.ShardState) {
	view, local := p.service.config.View, p.service.config.Shard()
	state.ClusterID = view.GetClusterID()
	var position uint64
	if local != nil {
		state.HasShard, state.Route, position = true, describeRoute(view, local.ID()), local.GetAttemptPosition()
		peerAddress, term := local.GetReplica().GetLeader()
		state.Leader, state.Term = findNode(view, peerAddress).ClientAddress, term
		state.AcceptsShardPipelines = local.Supports(clusterversion.ShardPipelines)
		state.IsDegraded = local.GetReplica().IsDegraded() || !local.IsLeader() && local.IsSendingTables()
	}
	state.CommitIndex = min(position, 1)
	frame := state.AppendFrame(nil)
	state.CommitIndex = position
	if bytes.Equal(frame, p.published) {
		return state
	}
	p.published, frame = frame, state.AppendFrame(nil)
	for st := range p.streams {
		st.unlockOutput(append(st.lockOutput(0), frame...))
		st.conn.Wake()
	}
	return state
}

// findNode returns the zero node if peerAddress is unknown.
func findNode(view *topology.View, peerAddress string) topology.Node {
	if self := view.GetSelf(); self.PeerAddress == peerAddress {
		return self
	}
	node, _ := view.GetNode(peerAddress)
	return node
}

func describeRoute(view *topology.View, id api.ShardID) wire.Route {
	// The version is read first, so the replicas are at least as new.
	route := wire.Route{Shard: id, MapVersion: view.GetVersion()}
	listed, _ := view.GetShard(id)
	route.Leader, route.Term = findNode(view, listed.Leader).ClientAddress, listed.Term
	for _, peerAddress := range listed.ListPeers() {
		if node := findNode(view, peerAddress); node.ClientAddress != "" {
			route.Replicas = append(route.Replicas, wire.Replica{Address: node.ClientAddress, Zone: node.Zone})
		}
	}
	return route
}

// describeMove sets the status of a request whose slot the shard has refused.
func (c *call) describeMove(reply *wire.Reply, op *Operation) {
	view, id := c.stream.service.config.View, c.request.Slot
	if c.spansSlots && op.HasSlot {
		id = op.Slot
	}
	if c.shard.OwnsSlot(id) {
		// The slot has just arrived, or a later one of the request's range has left.
		reply.Status = wire.StatusNotLeader
		return
	}
	reply.Status = wire.StatusMoved
	if owner, isKnown := view.GetOwner(id); isKnown && owner.Shard != c.shard.ID() {
		reply.Moved = &wire.SlotsMoved{Slots: findMovedRange(view, id, owner), Epoch: owner.Epoch, Owner: describeRoute(view, owner.Shard)}
	}
}

// findMovedRange returns id with the adjacent slots that have the same owner and epoch, so that one redirect covers a migration.
func findMovedRange(view *topology.View, id slot.ID, owner topology.Owner) slot.Range {
	const maxDistance = 128
	hasOwner := func(other slot.ID) bool {
		otherOwner, _ := view.GetOwner(other)
		return otherOwner == owner
	}
	moved := slot.Range{First: id, Last: id}
	for moved.First > 0 && id-moved.First < maxDistance && hasOwner(moved.First-1) {
		moved.First--
	}
	for moved.Last < slot.Count-1 && moved.Last-id < maxDistance && hasOwner(moved.Last+1) {
		moved.Last++
	}
	return moved
}

// encodedMap keeps the JSON of the routing map until that changes, because all routers ask for it after a fault.
type encodedMap struct {
	mutex   sync.Mutex
	changed <-chan struct{}
	encoded []byte
}

func (m *encodedMap) encodeView(view *topology.View) (_ []byte, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if changed := view.GetChangeSignal(); changed != m.changed || m.encoded == nil {
		m.changed = changed
		m.encoded, err = json.Marshal(view.Export())
	}
	return m.encoded, err
}

func (c *call) answerMapRequest(turn *scheduler.Turn) {
	service := c.stream.service
	if service.config.View.GetVersion() <= c.request.MapVersion {
		c.finish(&wire.Reply{})
		return
	}
	turn.SuspendOutsideClass()
	encoded, err := service.encodedMap.encodeView(service.config.View)
	if err != nil {
		c.finishWithError(outcome.NewFailure("ERR encode the map: " + err.Error()))
		return
	}
	c.finishWithPayload(&wire.Reply{ResultCount: 1}, encoded)
}
