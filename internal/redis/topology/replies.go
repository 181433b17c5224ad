package topology

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// GetEncodedSlots returns the RESP reply of CLUSTER SLOTS. The bytes are shared and read-only.
func (v *View) GetEncodedSlots(protocol int) []byte {
	return v.loadReplies().slots[protocol == resp.Protocol3]()
}

// GetEncodedShards returns the RESP reply of CLUSTER SHARDS. The bytes are shared and read-only.
func (v *View) GetEncodedShards(protocol int) []byte {
	return v.loadReplies().shards[protocol == resp.Protocol3]()
}

// GetEncodedNodes returns the text of CLUSTER NODES without RESP framing. The bytes are shared and
// read-only.
func (v *View) GetEncodedNodes() []byte { return v.loadReplies().nodes() }

// GetClusterInfo returns the text of CLUSTER INFO without RESP framing. The bytes are shared and
// read-only.
func (v *View) GetClusterInfo() []byte { return v.replies.Load().info() }

func (v *View) loadReplies() *replyCache {
	raiseFlag(&v.isListed)
	return v.replies.Load()
}

// replyCache encodes each reply at most once between two changes of the map, on first use.
type replyCache struct {
	// slots and shards are keyed by whether the protocol is RESP3.
	slots, shards map[bool]func() []byte
	nodes, info   func() []byte
}

func newReplyCache(v *View) *replyCache {
	getListing := sync.OnceValue(v.newListing)
	cache := &replyCache{
		slots:  map[bool]func() []byte{},
		shards: map[bool]func() []byte{},
		nodes:  sync.OnceValue(func() []byte { return getListing().encodeNodes() }),
		info:   sync.OnceValue(func() []byte { return getListing().encodeInfo() }),
	}
	for _, protocol := range []int{resp.Protocol2, resp.Protocol3} {
		cache.slots[protocol == resp.Protocol3] = sync.OnceValue(func() []byte { return getListing().encodeSlots(protocol) })
		cache.shards[protocol == resp.Protocol3] = sync.OnceValue(func() []byte { return getListing().encodeShards(protocol) })
	}
	return cache
}

// listing is a copy of the map, so that encoding holds no lock.
type listing struct {
	self   Node
	shards []listedShard
	// ranges are in slot order. Adjacent ranges of one shard are joined whatever their epochs.
	ranges []listedRange
}

type listedShard struct {
	Shard
	ranges []slot.Range
	epoch  api.Epoch
}

type listedRange struct {
	slot.Range
	shardIndex int
}

func (v *View) newListing() *listing {
	v.mutex.RLock()
	l := &listing{self: v.self}
	shardIndexes := make(map[api.ShardID]int, len(v.shards))
	for index, id := range slices.Sorted(maps.Keys(v.shards)) {
		shardIndexes[id] = index
		l.shards = append(l.shards, listedShard{Shard: v.resolveShard(v.shards[id].record)})
	}
	ownerships := v.slots.ListRanges(nil)
	v.mutex.RUnlock()

	for _, ownership := range ownerships {
		index, isKnown := shardIndexes[ownership.Shard]
		if !isKnown {
			continue
		}
		l.shards[index].epoch = max(l.shards[index].epoch, ownership.Epoch)
		if last := len(l.ranges) - 1; last >= 0 && l.ranges[last].shardIndex == index && l.ranges[last].Last+1 == ownership.First {
			l.ranges[last].Last = ownership.Last
		} else {
			l.ranges = append(l.ranges, listedRange{Range: ownership.Range, shardIndex: index})
		}
	}
	for _, listed := range l.ranges {
		l.shards[listed.shardIndex].ranges = append(l.shards[listed.shardIndex].ranges, listed.Range)
	}
	return l
}

// encodeSlots omits followers that are down, as Valkey does: some clients connect to every node.
func (l *listing) encodeSlots(protocol int) []byte {
	// The nodes of a shard are encoded once and copied for each of its ranges.
	encodedNodes, nodeCounts := make([][]byte, len(l.shards)), make([]int, len(l.shards))
	for index, shard := range l.shards {
		w := resp.Writer{Protocol: protocol}
		for nodeIndex, node := range shard.listNodes() {
			if nodeIndex > 0 && node.IsDown {
				continue
			}
			host, port := SplitAddress(node.ClientAddress)
			w.WriteArrayHeader(4)
			w.WriteBulkString(host)
			w.WriteInt(port)
			w.WriteBulkString(node.ID)
			w.WriteMapHeader(0)
			nodeCounts[index]++
		}
		encodedNodes[index] = w.Bytes()
	}
	// The reply of a fragmented map has a megabyte, so it is allocated once.
	const maxHeaderBytes = len("*99\r\n:16383\r\n:16383\r\n")
	capacity := maxHeaderBytes
	for _, listed := range l.ranges {
		capacity += maxHeaderBytes + len(encodedNodes[listed.shardIndex])
	}
	header := resp.Writer{Protocol: protocol}
	header.WriteArrayHeader(len(l.ranges))
	reply := append(make([]byte, 0, capacity), header.Bytes()...)
	for _, listed := range l.ranges {
		header.Reset()
		header.WriteArrayHeader(2 + nodeCounts[listed.shardIndex])
		header.WriteInt(int64(listed.First))
		header.WriteInt(int64(listed.Last))
		reply = append(append(reply, header.Bytes()...), encodedNodes[listed.shardIndex]...)
	}
	return reply
}

func (l *listing) encodeShards(protocol int) []byte {
	w := resp.Writer{Protocol: protocol}
	writeField := func(name, value string) {
		w.WriteBulkString(name)
		w.WriteBulkString(value)
	}
	w.WriteArrayHeader(len(l.shards))
	for _, shard := range l.shards {
		w.WriteMapHeader(2)
		w.WriteBulkString("slots")
		w.WriteArrayHeader(2 * len(shard.ranges))
		for _, slotRange := range shard.ranges {
			w.WriteInt(int64(slotRange.First))
			w.WriteInt(int64(slotRange.Last))
		}
		w.WriteBulkString("nodes")
		w.WriteArrayHeader(1 + len(shard.Followers))
		for index, node := range shard.listNodes() {
			// The primary is always online, or the Go clients would drop its slots.
			role, health := "master", "online"
			if index > 0 {
				role = "replica"
				if node.IsDown {
					health = "fail"
				}
			}
			host, port := SplitAddress(node.ClientAddress)
			w.WriteMapHeader(7)
			writeField("id", node.ID)
			w.WriteBulkString("port")
			w.WriteInt(port)
			writeField("ip", host)
			writeField("endpoint", host)
			writeField("role", role)
			w.WriteBulkString("replication-offset")
			w.WriteInt(0)
			writeField("health", health)
		}
	}
	return w.Bytes()
}

// encodeNodes lists no spare but the node itself, because clients require a "myself" line.
func (l *listing) encodeNodes() (text []byte) {
	isSelfListed := false
	appendLine := func(node Node, flags, primaryID string, epoch api.Epoch, ranges []slot.Range) {
		linkState := "connected"
		if node.ID == l.self.ID {
			flags, isSelfListed = "myself,"+flags, true
		} else if node.IsDown && primaryID != "-" {
			flags, linkState = flags+",fail", "disconnected"
		}
		host, port := SplitAddress(node.ClientAddress)
		_, peerPort := SplitAddress(node.PeerAddress)
		text = fmt.Appendf(text, "%s %s:%d@%d %s %s 0 0 %d %s", node.ID, host, port, peerPort, flags, primaryID, epoch, linkState)
		for _, slotRange := range ranges {
			text = append(append(text, ' '), slotRange.String()...)
		}
		text = append(text, '\n')
	}
	for _, shard := range l.shards {
		appendLine(shard.Primary, "master", "-", shard.epoch, shard.ranges)
		for _, node := range shard.Followers {
			appendLine(node, "slave", shard.Primary.ID, shard.epoch, nil)
		}
	}
	if !isSelfListed {
		appendLine(l.self, "master", "-", 0, nil)
	}
	return text
}

// encodeInfo reports "ok" whenever all slots have an owner. A shard without a quorum fails its own
// requests; "fail" would make ioredis withhold the requests of every other shard too.
func (l *listing) encodeInfo() []byte {
	var slotCount, nodeCount, owningShardCount int
	var currentEpoch, ownEpoch api.Epoch
	for _, listed := range l.ranges {
		slotCount += listed.Len()
	}
	for _, shard := range l.shards {
		nodeCount += 1 + len(shard.Followers)
		owningShardCount += min(len(shard.ranges), 1)
		currentEpoch = max(currentEpoch, shard.epoch)
		if l.self.Shard != nil && *l.self.Shard == shard.ID {
			ownEpoch = shard.epoch
		}
	}
	state := "fail"
	if slotCount == slot.Count {
		state = "ok"
	}
	return fmt.Appendf(nil, "cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%[2]d\r\n"+
		"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n"+
		"cluster_current_epoch:%d\r\ncluster_my_epoch:%d\r\n"+
		"cluster_stats_messages_sent:0\r\ncluster_stats_messages_received:0\r\n",
		state, slotCount, max(nodeCount, 1), owningShardCount, currentEpoch, ownEpoch)
}

// listNodes returns the primary, then the followers.
func (s Shard) listNodes() []Node { return append([]Node{s.Primary}, s.Followers...) }

// SplitAddress relies on the controller, which registers only valid addresses.
// SplitAddress returns the parts of an address that has been validated as HOST:PORT.
func SplitAddress(address string) (host string, port int64) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.ParseInt(portText, 10, 64)
	return host, port
}
