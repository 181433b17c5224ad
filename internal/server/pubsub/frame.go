package pubsub

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// frame is a message or a heartbeat. The first frame of a stream is a heartbeat.
type frame struct {
	IsMessage bool
	Channel   string
	Payload   []byte
	// Ownership lists the shard's slots in a heartbeat.
	Ownership []api.Ownership
}

// relayStreamName carries frames.
const relayStreamName = "pubsub.relay"

// A frame is a kind, the big-endian lengths of a channel and a payload, and those two. A heartbeat's payload is JSON.
const (
	heartbeatKind, messageKind = 0, 1
	frameHeaderBytes           = 1 + 4 + 4
	// maxFrameBytes exceeds the largest string that a script can publish.
	maxFrameBytes = 1 << 30
)

func newFrameEncoder(output io.Writer) func(frame) error {
	return func(f frame) (err error) {
		prefix := []byte{messageKind}
		if !f.IsMessage {
			prefix[0] = heartbeatKind
			f.Payload, err = json.Marshal(f.Ownership)
		}
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(f.Channel)))
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(f.Payload)))
		if err == nil {
			_, err = (&net.Buffers{append(prefix, f.Channel...), f.Payload}).WriteTo(output)
		}
		return err
	}
}

func newFrameDecoder(stream io.Reader) func() (frame, error) {
	input := bufio.NewReader(stream)
	return func() (f frame, err error) {
		var header [frameHeaderBytes]byte
		_, err = io.ReadFull(input, header[:])
		if err != nil {
			return f, err
		}
		channelBytes := int64(binary.BigEndian.Uint32(header[1:]))
		bodyBytes := channelBytes + int64(binary.BigEndian.Uint32(header[5:]))
		if header[0] > messageKind || bodyBytes > maxFrameBytes {
			return f, fmt.Errorf("the relay frame of kind %d with %d bytes is invalid", header[0], bodyBytes)
		}
		var body bytes.Buffer
		_, err = io.CopyN(&body, input, bodyBytes)
		if err != nil {
			return f, err
		}
		channel, payload := body.Bytes()[:channelBytes], body.Bytes()[channelBytes:]
		if header[0] == heartbeatKind {
			err = json.Unmarshal(payload, &f.Ownership)
			return f, err
		}
		return frame{IsMessage: true, Channel: string(channel), Payload: payload}, nil
	}
}
