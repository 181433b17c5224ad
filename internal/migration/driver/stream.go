package driver

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// An import stream carries frames, each a big-endian 32-bit length and a body. The destination
// sends a handshake and then one routedAck for each encoded protocol.Entry of the source, in
// order. transport.WireVersion versions it.
const (
	frameHeaderBytes = 4
	// maxFrameBytes admits the largest transaction on top of a full batch, within a Raft entry.
	maxFrameBytes = 72 << 20
)

// handshake says whether the replica leads the destination.
type handshake struct {
	IsLeader bool   `json:"is_leader"`
	Leader   string `json:"leader"`
	Term     uint64 `json:"term"`
	// RefusesStageStreams is always set. It makes a sender of format version 1 use inline chunks.
	RefusesStageStreams bool `json:"has_inactive_replica"`
}

// routedAck answers an entry. For a probe or a staged chunk it also lists the destination's replicas.
type routedAck struct {
	protocol.Ack
	// ClusterVersion is that of the destination.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitzero"`
	Leader         string                 `json:"leader,omitzero"`
	Followers      []protocol.Follower    `json:"followers,omitzero"`
	// TimestampLimit, unless 0, is the highest timestamp of a Handoff that leaves those of the destination as exact as they are.
	TimestampLimit hlc.Timestamp `json:"timestamp_limit,omitzero"`
}

func formatImportStreamName(destination api.ShardID) string {
	return fmt.Sprintf("import/%d", destination)
}

// stream reads and writes frames. One goroutine may read while another writes.
type stream struct {
	connection  net.Conn
	reader      *bufio.Reader
	readBuffer  []byte
	writeBuffer []byte
	// These are used only by the source. peerTerm is that of the handshake.
	peerTerm uint64
	versionGuard
}

func newStream(connection net.Conn) *stream {
	return &stream{connection: connection, reader: bufio.NewReader(connection)}
}

// dialImportStream connects to the leader of the destination, directly or through one of its
// followers, retrying until ctx ends, which also closes the stream.
func (d *Driver) dialImportStream(ctx context.Context, spec *api.MigrationSpec) (*stream, error) {
	destination := d.getPeerGroup(spec.Destination, spec.DestinationPeers)
	return transport.FindLeader(ctx, destination, func(attempt context.Context, route transport.Route) (*stream, error) {
		name := formatImportStreamName(spec.Destination)
		if route.IsRelayed {
			name = formatRelayStreamName(spec.Destination)
		}
		connection, err := d.config.Endpoint.DialStream(attempt, route.Address, name)
		if err != nil {
			return nil, err
		}
		stopClosing := context.AfterFunc(attempt, func() { connection.Close() })
		connected := newStream(connection)
		connected.source = d.shard.GetReplica()
		var hello handshake
		if err := connected.readJSON(&hello); err != nil {
			return nil, err
		}
		// The redirects of the cutover must name this leader, with or without a controller.
		d.config.View.ObserveLeader(spec.Destination, hello.Leader, hello.Term)
		if !hello.IsLeader {
			return nil, transport.NewNotLeaderError(hello.Leader)
		}
		if !stopClosing() {
			return nil, context.Cause(attempt)
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		connected.peerTerm = hello.Term
		return connected, nil
	})
}

func (s *stream) writeEntry(entry *protocol.Entry) error {
	// The hold has checked the changes of an Activate, which nothing may delay.
	if entry.Kind == protocol.KindImportChunk || entry.Kind == protocol.KindImportChanges {
		if err := s.checkVersions(); err != nil {
			return err
		}
	}
	failpoint.RunHook(StepSend, string(entry.Kind))
	return s.writeFrame(entry.AppendHeader(s.beginFrame()), entry.Payload)
}

func (s *stream) writeJSON(value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.writeFrame(append(s.beginFrame(), body...), nil)
}

func (s *stream) beginFrame() []byte { return append(s.writeBuffer[:0], 0, 0, 0, 0) }

// writeFrame sends head, which beginFrame started, and tail as one frame.
func (s *stream) writeFrame(head, tail []byte) error {
	s.writeBuffer = head
	binary.BigEndian.PutUint32(head, uint32(len(head)-frameHeaderBytes+len(tail)))
	buffers := net.Buffers{head, tail}
	_, err := buffers.WriteTo(s.connection)
	return err
}

// appendFrame appends the body of the next frame to buffer.
func (s *stream) appendFrame(buffer []byte) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(s.reader, header[:]); err != nil {
		return buffer, err
	}
	length := int(binary.BigEndian.Uint32(header[:]))
	if length > maxFrameBytes {
		return buffer, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxFrameBytes)
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, length)[:start+length]
	_, err := io.ReadFull(s.reader, buffer[start:])
	return buffer, err
}

func (s *stream) readJSON(value any) (err error) {
	if s.readBuffer, err = s.appendFrame(s.readBuffer[:0]); err != nil {
		return err
	}
	return json.Unmarshal(s.readBuffer, value)
}

func (s *stream) readAck() (ack routedAck, err error) {
	if err = s.readJSON(&ack); err == nil {
		s.observeAck(&ack)
	}
	return ack, err
}
