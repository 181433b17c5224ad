package shardclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// fakeCluster implements the node's end of the protocol in memory. Shard 0 owns the lower half of the slots, and shard 1 the rest.
// The commands are INCR key, GET key, STRLEN value, and REPEAT count, whose result has count bytes.
type fakeCluster struct {
	// mutex guards the cluster, its nodes and their streams.
	mutex    sync.Mutex
	version  uint64
	slots    topology.SlotTable
	shards   []*fakeShard
	removed  []api.ShardID
	nodes    map[string]*fakeNode
	counters map[string]int
	// password, if set, is required.
	password string
	tls      *tls.Config
}

type fakeShard struct {
	id       api.ShardID
	nodes    []*fakeNode
	leader   *fakeNode
	term     uint64
	index    uint64
	horizon  uint64
	results  map[uint64][][]byte
	isFenced map[uint64]bool
}

type fakeNode struct {
	wire.Replica
	cluster   *fakeCluster
	shard     *fakeShard
	clusterID string
	isDown    bool
	hasOldMap bool
	// role, if set, replaces the default role of all users.
	role string
	// resumed is set while the node is paused.
	resumed chan struct{}
	streams []*fakeStream
	// frameDuration precedes the handling of each request or ping, and handshakeDuration that of each connection.
	frameDuration, handshakeDuration time.Duration
	// byteDuration precedes the handling of each byte of a frame.
	byteDuration time.Duration
	// replyDelay is the distance of the node, which delays each reply without delaying the next.
	replyDelay time.Duration
	// admission is part of each reply.
	admission  wire.Admission
	isDegraded bool
	// intercept, if set, may handle a request instead of the node.
	intercept                             func(*fakeStream, wire.Request) (isHandled bool)
	upgradeReply                          string
	dialCount, requestCount, resumedCount int
}

type fakeStream struct {
	node       *fakeNode
	connection net.Conn
	output     chan []byte
	logins     map[uint32]string
	uploads    map[uint64]*wire.Request
	downloads  map[uint64]*fakeDownload
	// isHalfOpen makes the stream send nothing, and close at its next input.
	isHalfOpen bool
	// isMuted makes it discard its input.
	isMuted bool
}

type fakeDownload struct {
	unsent []byte
	credit int
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{version: 1, nodes: map[string]*fakeNode{}, counters: map[string]int{}}
	c.slots.Merge(api.Ownership{Range: slot.Range{Last: slot.Count/2 - 1}, Shard: c.addShard().id, Epoch: 1})
	c.slots.Merge(api.Ownership{Range: slot.Range{First: slot.Count / 2, Last: slot.Count - 1}, Shard: c.addShard().id, Epoch: 1})
	return c
}

func (c *fakeCluster) addShard() *fakeShard {
	shard := &fakeShard{id: api.ShardID(len(c.shards)), term: 1, index: 1, results: map[uint64][][]byte{}, isFenced: map[uint64]bool{}}
	for _, zone := range []string{"a", "b", "c"} {
		node := &fakeNode{Replica: wire.Replica{Address: fmt.Sprintf("%s:%d", zone, shard.id), Zone: zone}, cluster: c, shard: shard}
		node.upgradeReply, node.clusterID = "+OK", "cluster"
		shard.nodes, c.nodes[node.Address] = append(shard.nodes, node), node
	}
	shard.leader, c.shards = shard.nodes[0], append(c.shards, shard)
	c.version++
	return shard
}

// applyChange runs a change of the cluster under its mutex.
func (c *fakeCluster) applyChange(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *fakeCluster) getCounter(key string) (value int) {
	c.applyChange(func() { value = c.counters[key] })
	return value
}

func (c *fakeCluster) moveSlot(id slot.ID, shard *fakeShard) {
	c.version++
	c.slots.Merge(api.Ownership{Range: slot.Range{First: id, Last: id}, Shard: shard.id, Epoch: api.Epoch(c.version)})
}

func (c *fakeCluster) startClient(t testing.TB, config Config) *Client {
	config.Seeds, config.Dial, config.Logger = []string{"c:1"}, c.dialNode, slog.New(slog.DiscardHandler)
	config.openDriver = openBlockingDriver
	client := New(config)
	t.Cleanup(func() {
		client.Close()
		c.applyChange(func() {
			for _, node := range c.nodes {
				node.resumeNode()
			}
		})
	})
	return client
}

func (c *fakeCluster) dialNode(_ context.Context, address string) (net.Conn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := c.nodes[address]
	node.dialCount++
	if node.isDown {
		return nil, syscall.ECONNREFUSED
	}
	dialed, accepted := net.Pipe()
	go node.serveConnection(accepted)
	return dialed, nil
}

func (c *fakeCluster) encodeMap() []byte {
	update := api.MapUpdate{ClusterID: "cluster", Version: c.version, IsComplete: true, Slots: c.slots.ListRanges(nil), RemovedShards: c.removed}
	for _, shard := range c.shards {
		record := api.ShardRecord{ID: shard.id}
		for _, node := range shard.nodes {
			identity := api.NodeIdentity{PeerAddress: "peer-" + node.Address, ClientAddress: node.Address, Zone: node.Zone}
			update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: identity, Shard: &shard.id})
			record.Replicas = append(record.Replicas, identity.PeerAddress)
		}
		update.Shards = append(update.Shards, record)
	}
	encoded, _ := json.Marshal(update)
	return encoded
}

func (s *fakeShard) getRoute() wire.Route {
	route := wire.Route{Shard: s.id, Leader: s.leader.Address, Term: s.term, MapVersion: s.leader.cluster.version}
	for _, node := range s.nodes {
		route.Replicas = append(route.Replicas, node.Replica)
	}
	return route
}

// electLeader announces the new term on the nodes that are not paused.
func (s *fakeShard) electLeader(nodeIndex int) {
	s.leader = s.nodes[nodeIndex]
	s.term++
	for _, node := range s.nodes {
		for _, stream := range node.streams {
			if node.resumed == nil && !stream.isHalfOpen {
				stream.sendState()
			}
		}
	}
}

func (n *fakeNode) pauseNode() { n.resumed = make(chan struct{}) }

func (n *fakeNode) resumeNode() {
	if n.resumed != nil {
		close(n.resumed)
		n.resumed = nil
	}
}

func (n *fakeNode) killNode() {
	n.isDown = true
	n.closeStreams()
}

func (n *fakeNode) closeStreams() {
	for _, stream := range n.streams {
		if secured, isTLS := stream.connection.(*tls.Conn); isTLS {
			secured.NetConn().Close() // The alert could block.
		} else {
			stream.connection.Close()
		}
	}
	n.streams = nil
}

// lockWhenRunning waits for the end of a pause.
func (n *fakeNode) lockWhenRunning() {
	for n.cluster.mutex.Lock(); n.resumed != nil; n.cluster.mutex.Lock() {
		resumed := n.resumed
		n.cluster.mutex.Unlock()
		<-resumed
	}
}

// sleepFor takes a field of the node.
func (n *fakeNode) sleepFor(field *time.Duration) {
	var duration time.Duration
	n.cluster.applyChange(func() { duration = *field })
	time.Sleep(duration)
}

func (n *fakeNode) acceptUpgrade(connection net.Conn) bool {
	reader, isAuthenticated := resp.NewReplyReader(connection), false
	for {
		encoded, err := reader.ReadRaw()
		if err != nil {
			return false
		}
		args, _ := resp.PeekArguments(make([][]byte, 0, 3), encoded)
		n.lockWhenRunning()
		reply, isAuth := n.upgradeReply, string(args[0]) == "AUTH"
		if isAuth {
			isAuthenticated = string(args[len(args)-1]) == n.cluster.password
			reply = map[bool]string{true: "+OK", false: "-WRONGPASS invalid password"}[isAuthenticated]
		} else if n.cluster.password != "" && !isAuthenticated {
			reply = "-NOAUTH Authentication required."
		}
		n.cluster.mutex.Unlock()
		_, _ = connection.Write([]byte(reply + "\r\n"))
		if !isAuth && reply == "+OK" {
			return true
		}
	}
}

func (n *fakeNode) serveConnection(connection net.Conn) {
	defer connection.Close()
	if n.cluster.tls != nil {
		connection = tls.Server(bufferConnection(connection), n.cluster.tls)
	}
	if n.sleepFor(&n.handshakeDuration); !n.acceptUpgrade(connection) {
		return
	}
	stream := &fakeStream{
		node: n, connection: connection, output: make(chan []byte, 1<<12),
		logins: map[uint32]string{}, uploads: map[uint64]*wire.Request{}, downloads: map[uint64]*fakeDownload{},
	}
	n.cluster.applyChange(func() {
		if secured, isTLS := connection.(*tls.Conn); isTLS && secured.ConnectionState().DidResume {
			n.resumedCount++
		}
		n.streams = append(n.streams, stream)
		stream.sendState()
	})
	defer func() { stream.output <- nil }()
	go func() {
		for frame := <-stream.output; frame != nil; frame = <-stream.output {
			_, _ = connection.Write(frame)
		}
	}()
	for input, buffer := []byte(nil), make([]byte, 32<<10); ; {
		frame, frameBytes, err := wire.ParseFrame(input)
		if errors.Is(err, wire.ErrIncomplete) {
			byteCount, err := connection.Read(buffer)
			if err != nil {
				return
			}
			input = append(input, buffer[:byteCount]...)
			continue
		}
		if input = input[frameBytes:]; frame.Type == wire.FrameRequest {
			n.sleepFor(&n.frameDuration)
		}
		var byteDuration time.Duration
		n.cluster.applyChange(func() { byteDuration = n.byteDuration })
		time.Sleep(time.Duration(frameBytes) * byteDuration)
		n.lockWhenRunning()
		stream.handleFrame(frame)
		n.cluster.mutex.Unlock()
	}
}

// bufferConnection lets both ends of a pipe write at once, as they do in a TLS handshake.
func bufferConnection(connection net.Conn) net.Conn {
	relay, buffered := net.Pipe()
	for _, ends := range [][2]net.Conn{{relay, connection}, {connection, relay}} {
		go func() {
			_, _ = io.Copy(ends[0], ends[1])
			ends[0].Close()
		}()
	}
	return buffered
}

func (s *fakeStream) sendState() {
	shard := s.node.shard
	state := wire.ShardState{ClusterID: s.node.clusterID, HasShard: true, Route: shard.getRoute(), CommitIndex: shard.index, IsDegraded: s.node.isDegraded}
	s.output <- state.AppendFrame(nil)
}

func decodeFrame[T any, P interface {
	*T
	Decode([]byte) error
}](frame wire.Frame) (message T) {
	if err := P(&message).Decode(frame.Body); err != nil {
		panic(err)
	}
	return message
}

func (s *fakeStream) handleFrame(frame wire.Frame) {
	if s.isHalfOpen {
		s.connection.Close()
	}
	if s.isHalfOpen || s.isMuted {
		return
	}
	switch frame.Type {
	case wire.FrameLogin:
		login := decodeFrame[wire.Login](frame)
		s.logins[login.Index] = login.Password
	case wire.FrameCancel:
		delete(s.downloads, decodeFrame[wire.Cancel](frame).CallID)
	case wire.FrameCredit:
		if credit := decodeFrame[wire.Credit](frame); s.downloads[credit.CallID] != nil {
			s.downloads[credit.CallID].credit += credit.ByteCount
			s.continueDownload(credit.CallID)
		}
	case wire.FrameData:
		data := decodeFrame[wire.Data](frame)
		request := s.uploads[data.CallID]
		request.Payload = append(request.Payload, data.Chunk...)
		if data.IsLast {
			s.handleRequest(*request)
		} else if s.node.byteDuration > 0 {
			s.output <- (&wire.Credit{CallID: data.CallID}).AppendFrame(nil)
		}
	case wire.FrameRequest:
		if request := decodeFrame[wire.Request](frame); request.PayloadBytes == 0 {
			s.handleRequest(request)
		} else {
			s.uploads[request.CallID] = &request
			s.output <- (&wire.Credit{CallID: request.CallID, ByteCount: request.PayloadBytes}).AppendFrame(nil)
		}
	}
}

func (s *fakeStream) handleRequest(request wire.Request) {
	if request.Mode != wire.ModePing && request.Mode != wire.ModeMap {
		s.node.requestCount++
		if s.node.intercept != nil && s.node.intercept(s, request) {
			return
		}
	}
	s.sendReply(request, s.executeRequest(request))
}

func (s *fakeStream) sendReply(request wire.Request, reply wire.Reply) {
	reply.CallID, reply.CommitIndex = request.CallID, s.node.shard.index
	reply.Admission = cmp.Or(reply.Admission, s.node.admission)
	if len(reply.Payload) > wire.MaxChunkBytes {
		s.downloads[reply.CallID] = &fakeDownload{unsent: reply.Payload, credit: wire.InitialReplyCredit}
		reply.Payload, reply.HasMore = nil, true
		defer s.continueDownload(reply.CallID)
	}
	if frame := reply.AppendFrame(nil); s.node.replyDelay == 0 {
		s.output <- frame
	} else {
		time.AfterFunc(s.node.replyDelay, func() { s.output <- frame })
	}
}

func (s *fakeStream) continueDownload(callID uint64) {
	for download := s.downloads[callID]; download.credit > 0 && len(download.unsent) > 0; {
		byteCount := min(download.credit, len(download.unsent), wire.MaxChunkBytes)
		s.output <- (&wire.Data{CallID: callID, Chunk: download.unsent[:byteCount], IsLast: byteCount == len(download.unsent)}).AppendFrame(nil)
		download.unsent, download.credit = download.unsent[byteCount:], download.credit-byteCount
	}
}

func (s *fakeStream) executeRequest(request wire.Request) wire.Reply {
	cluster, shard, sequence := s.node.cluster, s.node.shard, request.ID.Sequence
	owner := cluster.slots[request.Slot]
	switch {
	case request.Mode != wire.ModeFence && s.logins[request.Principal] != cluster.password:
		return wire.Reply{Status: wire.StatusDenied, Err: outcome.NewFailure("WRONGPASS invalid password")}
	case request.Mode == wire.ModePing:
		return wire.Reply{Detail: []byte(cmp.Or(s.node.role, "application"))}
	case request.Mode == wire.ModeMap && s.node.hasOldMap:
		return wire.Reply{}
	case request.Mode == wire.ModeMap && request.MapVersion >= cluster.version:
		return wire.Reply{}
	case request.Mode == wire.ModeMap:
		return joinResults(wire.StatusOK, cluster.encodeMap())
	case s.node != shard.leader && !request.AllowsFollower:
		return wire.Reply{Status: wire.StatusNotLeader}
	case sequence != 0 && request.ID.SinceIndex < shard.horizon:
		return wire.Reply{Status: wire.StatusEvicted}
	case request.Mode == wire.ModeFence, shard.isFenced[sequence]:
		shard.isFenced[sequence] = true
		return joinResults(wire.StatusFenced, shard.results[sequence]...)
	case owner.Shard != shard.id && request.Mode != wire.ModeShard:
		slots := slot.Range{First: request.Slot, Last: request.Slot}
		return wire.Reply{Status: wire.StatusMoved, Moved: &wire.SlotsMoved{Slots: slots, Epoch: owner.Epoch, Owner: cluster.shards[owner.Shard].getRoute()}}
	}
	var results [][]byte
	for range request.CommandCount {
		var args [][]byte
		args, request.Payload = resp.PeekArguments(make([][]byte, 0, 2), request.Payload)
		results = append(results, cluster.executeCommand(string(args[0]), string(args[1])))
	}
	if sequence != 0 {
		shard.results[sequence] = results
		shard.index++
	}
	return joinResults(wire.StatusOK, results...)
}

func (c *fakeCluster) executeCommand(name, argument string) []byte {
	switch name {
	case "REPEAT":
		count, _ := strconv.Atoi(argument)
		return repeatDigits(count)
	case "STRLEN":
		return fmt.Appendf(nil, ":%d\r\n", len(argument))
	case "INCR":
		c.counters[argument]++
	}
	return fmt.Appendf(nil, ":%d\r\n", c.counters[argument])
}

func repeatDigits(byteCount int) []byte {
	return bytes.Repeat([]byte("0123456"), byteCount/7+1)[:byteCount]
}

func joinResults(status wire.Status, results ...[]byte) wire.Reply {
	reply := wire.Reply{Status: status, ResultCount: len(results), Payload: bytes.Join(results, nil)}
	for _, result := range results[:max(len(results)-1, 0)] {
		reply.ResultLengths = append(reply.ResultLengths, len(result))
	}
	return reply
}
