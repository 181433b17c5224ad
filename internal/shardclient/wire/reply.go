package wire

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// maxErrorBytes truncates the text of Reply.Err, which may quote a client's input.
const maxErrorBytes = 64 << 10

// Status says why a reply has no further result. Except where a status says otherwise, the first command without a
// result was not executed, and this attempt never will execute it.
type Status uint8

const (
	// StatusOK means that the node has ended the request regularly.
	StatusOK Status = iota
	// StatusNotLeader means that this node cannot serve the request now. It first sends any ShardState that is due.
	StatusNotLeader
	// StatusMoved means that the shard does not own the slot. Reply.Moved names the owner if the node knows it.
	StatusMoved
	// StatusError carries Reply.Err, such as a refusal of overload. With the kind outcome.Unknown, any of the commands without a
	// result may have been executed, or may still be.
	StatusError
	// StatusBlocked means that the command would block. Reply.Detail, if set, must follow it in the payload of ModeWait.
	// It is a RESP array, such as the IDs for which the "$" of an XREAD stand.
	StatusBlocked
	// StatusDenied means that the credentials of the principal are invalid, or that the node requires some. Reply.Err has the error.
	StatusDenied
	// StatusFenced answers ModeFence once the fence has committed, with the stored results of the attempt. If Reply.Err is set, it is
	// the outcome of the next command, whose result the shard did not store. An attempt that finds itself fenced also gets this
	// status; it may have executed commands, which only the reply of the fence reports.
	StatusFenced
	// StatusEvicted means that SinceIndex is below the eviction horizon. In reply to ModeFence, the outcome of the attempt is
	// unknown, but it takes no further effect.
	StatusEvicted
	// StatusRunning is not final. A leader with a quorum sends it every RunningInterval for a request whose
	// command has started and is still working, which can extend the client's deadline.
	StatusRunning
	// StatusListening is not final either. It confirms a call of ModeWait, ModeTrack or ModePoll. The last two then have no timeout.
	StatusListening
)

// Read is a key that a command has read. It has no token if the command has also changed it.
type Read struct {
	Watch
	ResultIndex int
}

// CloneReads returns a deep copy.
func CloneReads(reads []Read) (cloned []Read) {
	for _, read := range reads {
		cloned = append(cloned, Read{Watch{bytes.Clone(read.Key), bytes.Clone(read.Token)}, read.ResultIndex})
	}
	return cloned
}

func (r *Read) decodeFields(message []byte) error {
	fields := fieldReader{rest: message, err: r.Watch.decodeFields(message)}
	for fields.readField() {
		if fields.number == 3 {
			r.ResultIndex = int(fields.getBounded(MaxPipelineCommands))
		}
	}
	return fields.err
}

// Reply answers a Request.
type Reply struct {
	CallID uint64
	Status Status
	// CommitIndex is as in ShardState, or 0.
	CommitIndex uint64
	// Timestamp is at least the commit timestamp of all that the request has read or written.
	Timestamp hlc.Timestamp
	Admission Admission
	// ResultCount is the number of results in the payload.
	ResultCount int
	// ResultLengths holds the size of each result but the last.
	ResultLengths []int
	// Payload holds the results in RESP. An error of a command that has run is a result like any other.
	Payload []byte
	// HasMore means that the payload continues in Data frames.
	HasMore bool
	// Detail depends on the mode and the status.
	Detail []byte
	// ClientTimeout is that of the principal, in ModePing.
	ClientTimeout ClientTimeout
	// Reads lists the keys that the results depend on, if HasReads. That is false if they are too many, and after a fence.
	Reads    []Read
	HasReads bool
	// WatchToken, if set, replaces the tokens of a pipeline's Request.Watches.
	WatchToken []byte
	// LastSlot is set in ModeSlotRange.
	LastSlot slot.ID
	Moved    *SlotsMoved
	Err      outcome.Error
}

// Clone returns a copy that shares no memory with the frame from which r was decoded.
func (r *Reply) Clone() Reply {
	cloned := *r
	cloned.Payload, cloned.Detail, cloned.WatchToken = bytes.Clone(r.Payload), bytes.Clone(r.Detail), bytes.Clone(r.WatchToken)
	cloned.ResultLengths, cloned.Reads = slices.Clone(r.ResultLengths), CloneReads(r.Reads)
	return cloned
}

// AppendFrame appends the reply as a frame.
func (r *Reply) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendUint(buffer, 1, r.CallID)
	buffer = appendUint(buffer, 2, uint64(r.Status))
	buffer = appendUint(buffer, 3, r.CommitIndex)
	buffer = appendUint(buffer, 4, uint64(r.ResultCount))
	for _, length := range r.ResultLengths {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, 5, protowire.VarintType), uint64(length))
	}
	buffer = appendBytes(buffer, 6, r.Payload)
	buffer = appendBool(buffer, 7, r.HasMore)
	buffer = appendBytes(buffer, 8, r.Detail)
	buffer = appendBool(buffer, 9, r.HasReads)
	for _, read := range r.Reads {
		var scratch [128]byte
		buffer = appendNested(buffer, 10, appendUint(read.appendFields(scratch[:0]), 3, uint64(read.ResultIndex)))
	}
	buffer = appendUint(r.Admission.appendFields(buffer), 14, uint64(r.Timestamp))
	buffer = appendUint(buffer, 16, uint64(r.LastSlot))
	if r.Moved != nil {
		buffer = appendNested(buffer, 17, r.Moved.appendFields(nil))
	}
	if err := r.Err; err.Kind != 0 {
		err.Detail = err.Detail[:min(len(err.Detail), maxErrorBytes)]
		buffer = appendNested(buffer, 18, err.AppendEncoded(nil))
	}
	buffer = r.ClientTimeout.appendFields(appendBytes(buffer, 24, r.WatchToken))
	return endFrame(buffer, start, FrameReply)
}

// Decode replaces r by the reply in body, which its byte slices alias. It reuses the capacity of r.ResultLengths.
func (r *Reply) Decode(body []byte) error {
	*r = Reply{ResultLengths: r.ResultLengths[:0]}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			r.CallID = fields.getUint64()
		case 2:
			r.Status = Status(fields.getUint8())
		case 3:
			r.CommitIndex = fields.getUint64()
		case 4:
			r.ResultCount = int(fields.getBounded(MaxPipelineCommands))
		case 5:
			r.ResultLengths = append(r.ResultLengths, int(fields.getBounded(InitialReplyCredit)))
		case 6:
			r.Payload = fields.getBytes()
		case 7:
			r.HasMore = fields.getBool()
		case 8:
			r.Detail = fields.getBytes()
		case 9:
			r.HasReads = fields.getBool()
		case 10:
			var read Read
			fields.recordError(read.decodeFields(fields.getBytes()))
			r.Reads = append(r.Reads, read)
		case 14:
			r.Timestamp = hlc.Timestamp(fields.getUint64())
		case 16:
			r.LastSlot = fields.getSlot()
		case 17:
			r.Moved = new(SlotsMoved)
			fields.recordError(r.Moved.Decode(fields.getBytes()))
		case 18:
			var err error
			r.Err, _, err = outcome.Decode(fields.getBytes())
			fields.recordError(err)
		case 24:
			r.WatchToken = fields.getBytes()
		default:
			r.Admission.decodeField(&fields)
			r.ClientTimeout.decodeField(&fields)
		}
	}
	if fields.err == nil {
		fields.err = r.checkConsistency()
	}
	return fields.getError("reply")
}

func (r *Reply) checkConsistency() error {
	if len(r.ResultLengths) != max(r.ResultCount-1, 0) {
		return fmt.Errorf("%d results have %d lengths", r.ResultCount, len(r.ResultLengths))
	}
	if r.Err.Kind == 0 && (r.Status == StatusError || r.Status == StatusDenied) {
		return fmt.Errorf("status %d has no error", r.Status)
	}
	totalBytes, limit := 0, len(r.Payload)
	if r.HasMore {
		limit = InitialReplyCredit
	}
	for _, length := range r.ResultLengths {
		totalBytes += length
	}
	if totalBytes > limit {
		return fmt.Errorf("the last result starts at offset %d, beyond the limit of %d", totalBytes, limit)
	}
	return nil
}
