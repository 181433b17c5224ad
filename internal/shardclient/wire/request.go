package wire

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Mode says how a node executes a request. A node answers an unknown mode with StatusError.
type Mode uint8

const (
	// ModePipeline runs commands on Slot in order, each as its own transaction and with its own result.
	ModePipeline Mode = iota
	// ModeTransaction runs the commands between MULTI and EXEC atomically. Its one result is the reply of EXEC, which is null
	// unless all Watches are still valid.
	ModeTransaction
	// ModeWatch runs one WATCH command. Its result is that of the command, and Reply.Detail is the token for its keys.
	ModeWatch
	// ModeWait runs one blocking command once it no longer blocks. It gets StatusListening when it has joined the queues of its keys,
	// and StatusBlocked after Timeout or a Cancel. A write without a sequence number is a probe, which ends with StatusOK instead of running.
	ModeWait
	// ModeSlotRange runs one command without keys, such as SCAN or DBSIZE, on the slots from Slot to at most LastSlot. The shard
	// must own Slot. Reply.LastSlot ends the consecutive slots that it owned while the command ran, and that the result covers.
	ModeSlotRange
	// ModeShard runs one command without keys, such as SCRIPT LOAD, on the leader of Shard.
	ModeShard
	// ModeFence resolves the attempt with the same ID. It has no commands.
	ModeFence
	// ModeMap asks any node for its routing map. The one result is an api.MapUpdate in JSON. There is no result if
	// the node's version is not above MapVersion.
	ModeMap
	// ModePing is answered by any node at once, with StatusOK or StatusDenied and no result. Reply.Detail is the principal's role,
	// and after a space the library that it has declared, if any.
	ModePing
	// ModeTrack ends with StatusOK once the key of the request's one Watch may have changed since its token.
	ModeTrack
	_ // The number of a mode of releases before 0.6.0.
	// ModePoll has a Poll as its payload, and a MessageBatch as its result. It may wait for a message after StatusListening.
	ModePoll
	_ // The number of a mode for upgrades to release 0.6.0.
	// ModeForward has ClusterChannelSlot publish the outbound messages up to each Slot and Position of a MessageBatch, in that order and
	// at most once. The Cursor of its result counts the positions that are complete.
	ModeForward
	// ModeMixedPipeline is ModePipeline in which each header of AppendTransactionHeader begins a transaction without watches.
	// That counts as one command, and has one result.
	ModeMixedPipeline
	// ModeShardPipeline is ModeMixedPipeline whose commands may each have another slot of the shard. Slot is that of the first command, and
	// Reply.Moved concerns the first command without a result. It has no Watches, and needs ShardState.AcceptsShardPipelines.
	ModeShardPipeline
	// ModeOverloadReport says that the router lacks CPU time. A node answers at once with RouterCounts. One of release 0.6.0 lacks the mode.
	ModeOverloadReport
)

// IsPipeline reports whether each command of the mode has its own result.
func (m Mode) IsPipeline() bool {
	return m == ModePipeline || m == ModeMixedPipeline || m == ModeShardPipeline
}

// RunsClientCommands reports whether the mode is a pipeline or a transaction.
func (m Mode) RunsClientCommands() bool { return m.IsPipeline() || m == ModeTransaction }

// AppendTransactionHeader precedes the commandCount commands of a transaction in ModeMixedPipeline.
func AppendTransactionHeader(payload []byte, commandCount int) []byte {
	return AppendCommand(payload, "MULTI", strconv.Itoa(commandCount))
}

// CutTransactionHeader returns the payload after a header of AppendTransactionHeader, or the whole payload if it starts with none.
func CutTransactionHeader(payload []byte) (commandCount int, rest []byte, hasHeader bool) {
	var buffer [2][]byte
	args, rest := resp.PeekArguments(buffer[:0], payload)
	if len(args) != len(buffer) || string(args[0]) != "MULTI" {
		return 0, payload, false
	}
	commandCount, err := strconv.Atoi(string(args[1]))
	if err != nil {
		return 0, payload, false
	}
	return commandCount, rest, true
}

// NewUnsupportedError returns the error of a node that lacks the mode.
func (m Mode) NewUnsupportedError() outcome.Error {
	return ExplainUnsupportedMode(outcome.NewFailure(fmt.Sprintf("%s%d", unsupportedModePrefix, m)))
}

const unsupportedModePrefix = "ERR this node does not support the request mode "

// ExplainUnsupportedMode adds the upgrade step to a node's error for an unknown mode, unless that has it. It returns any other err as it is.
func ExplainUnsupportedMode(err outcome.Error) outcome.Error {
	if strings.HasPrefix(err.Detail, unsupportedModePrefix) && !strings.Contains(err.Detail, ";") {
		err.Detail += "; run routers and nodes of release " + clusterversion.MinPeerRelease + " or later"
	}
	return err
}

// Listens reports whether a call of the mode receives events after StatusListening. It has no commands.
func (m Mode) Listens() bool { return m == ModeTrack || m == ModePoll }

// RequestID identifies one attempt among those that the stream's router has sent to one shard.
type RequestID struct {
	// Sequence starts at 1. It is 0 in a request that needs no deduplication.
	Sequence uint64
	// LowestUnresolved is at most Sequence. The router will never ask for the outcome of a lower sequence.
	LowestUnresolved uint64
	// SinceIndex is a CommitIndex that the shard reported before the attempt was sent. A fence repeats that of its attempt.
	SinceIndex uint64
	// Lane selects an independent series of sequence numbers. A wait has its own, so that it does not hold back LowestUnresolved.
	Lane uint32
}

// Watch is a watched key with the token that ModeWatch returned for it. Only nodes interpret a token.
type Watch struct{ Key, Token []byte }

const (
	// MaxWatchBytes bounds the sum of Watch.MeasureBytes in a request. It leaves room in a frame for a chunk beside a key.
	MaxWatchBytes      = 896 << 10
	watchOverheadBytes = 16
)

// MeasureBytes returns the watch's part of MaxWatchBytes.
func (w *Watch) MeasureBytes() int { return len(w.Key) + len(w.Token) + watchOverheadBytes }

// watchCommandName is no command, so no client's command is taken for a watch.
const watchCommandName = "WATCHTOKEN"

// AppendWatch precedes the commands of ModeTransaction with a watch that exceeds MaxWatchBytes. It does not count as a command.
func AppendWatch(payload []byte, watch Watch) []byte {
	return AppendCommand(payload, []byte(watchCommandName), watch.Key, watch.Token)
}

// CutWatch returns the payload after a watch of AppendWatch, or the whole payload if it starts with none.
func CutWatch(payload []byte) (_ Watch, rest []byte, hasWatch bool) {
	var buffer [3][]byte
	if name, _ := resp.PeekArguments(buffer[:0:1], payload); len(name) == 0 || string(name[0]) != watchCommandName {
		return Watch{}, payload, false
	}
	args, rest := resp.PeekArguments(buffer[:0], payload)
	if len(args) != len(buffer) {
		return Watch{}, payload, false
	}
	return Watch{Key: args[1], Token: args[2]}, rest, true
}

// Request starts a call.
type Request struct {
	// CallID is unique in its stream.
	CallID uint64
	Mode   Mode
	// Shard is the shard that the client addresses. A node of another shard answers StatusNotLeader, except in ModeMap and ModePing.
	Shard          api.ShardID
	Slot, LastSlot slot.ID
	// AllowsFollower lets a follower answer, after a read barrier. It answers StatusNotLeader if only the leader can.
	AllowsFollower bool
	// Protocol is the RESP version of the results: 2 or 3.
	Protocol int
	// Principal is the Index of an earlier Login, or 0 for a client that has not authenticated.
	Principal uint32
	// Timeout is the time after the request's arrival from which the node starts none of its commands. The upload of its payload
	// does not count. It is rounded up to milliseconds, and 0 means no limit.
	Timeout time.Duration
	ID      RequestID
	// Timestamp is the highest Reply.Timestamp that the router has seen. A write commits above it.
	Timestamp hlc.Timestamp
	Watches   []Watch
	// ReportsReads asks the leader for Reply.Reads.
	ReportsReads bool
	// ForwardsOutbox promises that the router handles the prefix of AppendOutboxPrefix. A node of release 0.6.0 needs it for a script's PUBLISH.
	ForwardsOutbox bool
	ScriptCopies   []ScriptCopy
	// CommandCount is the number of commands in the payload.
	CommandCount int
	// Payload holds the commands, each a RESP array of bulk strings.
	Payload []byte
	// PayloadBytes, if not 0, announces a payload that follows in Data frames.
	PayloadBytes int
	// MapVersion is the version of the client's map, in ModeMap.
	MapVersion uint64
	// WaitRank orders the waiters of a key in ModeWait, lowest first: the Unix time in microseconds at which the client blocked.
	// With 0, the request follows all current waiters.
	WaitRank uint64
}

// AppendFrame appends the request as a frame.
func (r *Request) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendUint(buffer, 1, r.CallID)
	buffer = appendUint(buffer, 2, uint64(r.Mode))
	buffer = appendUint(buffer, 3, uint64(r.Shard))
	buffer = appendUint(buffer, 4, uint64(r.Slot))
	buffer = appendBool(buffer, 5, r.AllowsFollower)
	buffer = appendUint(buffer, 6, uint64(r.Protocol))
	buffer = appendUint(buffer, 7, uint64(r.Principal))
	buffer = appendUint(buffer, 8, uint64((min(max(r.Timeout, 0), MaxTimeout)+time.Millisecond-1)/time.Millisecond))
	buffer = appendUint(buffer, 9, r.ID.Sequence)
	buffer = appendUint(buffer, 10, r.ID.LowestUnresolved)
	buffer = appendUint(buffer, 11, r.ID.SinceIndex)
	buffer = appendUint(buffer, 12, uint64(r.CommandCount))
	buffer = appendBytes(buffer, 13, r.Payload)
	buffer = appendUint(buffer, 14, uint64(r.Timestamp))
	// The number 15, which has a one-byte tag, is left for a field that most requests will have.
	buffer = appendUint(buffer, 16, uint64(r.PayloadBytes))
	buffer = appendUint(buffer, 17, uint64(r.LastSlot))
	buffer = appendUint(buffer, 18, r.MapVersion)
	buffer = appendUint(buffer, 19, r.WaitRank)
	for _, watch := range r.Watches {
		var scratch [128]byte
		buffer = appendNested(buffer, 20, watch.appendFields(scratch[:0]))
	}
	for _, script := range r.ScriptCopies {
		var scratch [64]byte
		buffer = appendNested(buffer, 50, script.appendFields(scratch[:0]))
	}
	buffer = appendBool(buffer, 21, r.ReportsReads)
	buffer = appendBool(buffer, 31, r.ForwardsOutbox)
	buffer = appendUint(buffer, 26, uint64(r.ID.Lane))
	// Earlier releases have used the numbers 27 and 40 to 42.
	return endFrame(buffer, start, FrameRequest)
}

// MaxTimeout is the longest Request.Timeout. A longer one is encoded as this one.
const MaxTimeout = 24 * 24 * time.Hour

// Decode replaces r by the request in body, which its byte slices alias. It reuses the capacity of r.Watches.
func (r *Request) Decode(body []byte) error {
	*r = Request{Watches: r.Watches[:0]}
	fields, watchBytes := fieldReader{rest: body}, 0
	for fields.readField() {
		switch fields.number {
		case 1:
			r.CallID = fields.getUint64()
		case 2:
			r.Mode = Mode(fields.getUint8())
		case 3:
			r.Shard = fields.getShard()
		case 4:
			r.Slot = fields.getSlot()
		case 5:
			r.AllowsFollower = fields.getBool()
		case 6:
			r.Protocol = fields.getInt()
		case 7:
			r.Principal = fields.getUint32()
		case 8:
			r.Timeout = time.Duration(fields.getBounded(uint64(MaxTimeout/time.Millisecond))) * time.Millisecond
		case 9:
			r.ID.Sequence = fields.getUint64()
		case 10:
			r.ID.LowestUnresolved = fields.getUint64()
		case 11:
			r.ID.SinceIndex = fields.getUint64()
		case 12:
			r.CommandCount = fields.getInt()
		case 13:
			r.Payload = fields.getBytes()
		case 14:
			r.Timestamp = hlc.Timestamp(fields.getUint64())
		case 16:
			r.PayloadBytes = fields.getInt()
		case 17:
			r.LastSlot = fields.getSlot()
		case 18:
			r.MapVersion = fields.getUint64()
		case 19:
			r.WaitRank = fields.getUint64()
		case 20:
			var watch Watch
			fields.recordError(watch.decodeFields(fields.getBytes()))
			r.Watches = append(r.Watches, watch)
			if watchBytes += watch.MeasureBytes(); watchBytes > MaxWatchBytes {
				fields.recordError(fmt.Errorf("the watches exceed the limit of %d bytes", MaxWatchBytes))
			}
		case 21:
			r.ReportsReads = fields.getBool()
		case 31:
			r.ForwardsOutbox = fields.getBool()
		case 50:
			fields.recordError(r.decodeScriptCopy(fields.getBytes()))
		case 26:
			r.ID.Lane = fields.getUint32()
		}
	}
	return fields.getError("request")
}

func (w *Watch) appendFields(buffer []byte) []byte {
	return appendBytes(appendBytes(buffer, 1, w.Key), 2, w.Token)
}

func (w *Watch) decodeFields(message []byte) error {
	fields := fieldReader{rest: message}
	for fields.readField() {
		switch fields.number {
		case 1:
			w.Key = fields.getBytes()
		case 2:
			w.Token = fields.getBytes()
		}
	}
	return fields.err
}
