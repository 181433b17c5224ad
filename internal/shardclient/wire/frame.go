package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	// HeaderBytes is the size of a frame's header.
	HeaderBytes = 4
	// MaxChunkBytes bounds the payload of one frame, and thus the time for which one call delays the others.
	MaxChunkBytes = 64 << 10
	// MaxBodyBytes bounds the body of a frame, which may hold watched keys and result lengths beside a chunk.
	MaxBodyBytes = 1<<20 - HeaderBytes
	// InitialReplyCredit is the number of bytes of a reply's payload that need no Credit.
	InitialReplyCredit = 1 << 20
	// MaxPipelineCommands bounds Request.CommandCount in ModePipeline.
	MaxPipelineCommands = 1024

	// RunningInterval separates the replies with StatusRunning.
	RunningInterval = 250 * time.Millisecond

	typeShift = 24
)

// FrameType identifies the message in a frame's body.
type FrameType uint8

// The comment of each type names its sender.
const (
	FrameRequest    FrameType = iota + 1 // client
	FrameReply                           // node
	FrameData                            // both
	FrameCredit                          // both
	FrameCancel                          // client
	FrameLogin                           // client
	FrameShardState                      // node
	FrameSlotsMoved                      // node
	_                                    // The number of a frame of releases before 0.6.0.
)

// ErrIncomplete means that the buffer ends before the frame does.
var ErrIncomplete = errors.New("incomplete frame")

// Frame is an undecoded frame.
type Frame struct {
	Type FrameType
	Body []byte
}

// ParseFrame returns the first frame of buffer, which it aliases, and the frame's size. With ErrIncomplete, frameBytes is the number
// of bytes that buffer needs at least. After any other error the stream must be closed.
func ParseFrame(buffer []byte) (frame Frame, frameBytes int, err error) {
	if len(buffer) < HeaderBytes {
		return Frame{}, HeaderBytes, ErrIncomplete
	}
	header := binary.LittleEndian.Uint32(buffer)
	bodyBytes := int(header & (1<<typeShift - 1))
	if bodyBytes > MaxBodyBytes {
		return Frame{}, 0, fmt.Errorf("frame body of %d bytes exceeds the limit of %d", bodyBytes, MaxBodyBytes)
	}
	frameBytes = HeaderBytes + bodyBytes
	if len(buffer) < frameBytes {
		return Frame{}, frameBytes, ErrIncomplete
	}
	return Frame{Type: FrameType(header >> typeShift), Body: buffer[HeaderBytes:frameBytes:frameBytes]}, frameBytes, nil
}

// beginFrame reserves the header, which endFrame writes at offset start.
func beginFrame(buffer []byte) (_ []byte, start int) {
	return append(buffer, 0, 0, 0, 0), len(buffer)
}

func endFrame(buffer []byte, start int, frameType FrameType) []byte {
	bodyBytes := len(buffer) - start - HeaderBytes
	if bodyBytes > MaxBodyBytes {
		panic(fmt.Sprintf("wire: frame of type %d has a body of %d bytes, above the limit of %d", frameType, bodyBytes, MaxBodyBytes))
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(bodyBytes)|uint32(frameType)<<typeShift)
	return buffer
}
