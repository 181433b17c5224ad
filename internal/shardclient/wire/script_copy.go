package wire

import (
	"fmt"
	"time"
)

// MaxScriptCopyCount bounds Request.ScriptCopies, which share a frame with the watches and a chunk.
const MaxScriptCopyCount = 256

// ScriptCopy names a script of a router's cache. The request's EVAL of it stands for a client's EVALSHA, and SCRIPT EXISTS reports it,
// unless the shard's scripts have been flushed since the router received it.
type ScriptCopy struct {
	// SHA is in hexadecimal.
	SHA []byte
	// Age is the time since a client last sent the body, in whole microseconds.
	Age time.Duration
}

func (s *ScriptCopy) appendFields(buffer []byte) []byte {
	return appendUint(appendBytes(buffer, 1, s.SHA), 2, uint64(s.Age.Microseconds()))
}

func (r *Request) decodeScriptCopy(message []byte) error {
	const maxAgeMicros = 1 << 53
	if len(r.ScriptCopies) == MaxScriptCopyCount {
		return fmt.Errorf("the copies of scripts exceed the limit of %d", MaxScriptCopyCount)
	}
	var decoded ScriptCopy
	fields := fieldReader{rest: message}
	for fields.readField() {
		switch fields.number {
		case 1:
			decoded.SHA = fields.getBytes()
		case 2:
			decoded.Age = time.Duration(fields.getBounded(maxAgeMicros)) * time.Microsecond
		}
	}
	r.ScriptCopies = append(r.ScriptCopies, decoded)
	return fields.err
}
