package shardservice

import (
	"fmt"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxReportBytes holds an api.RouterReport in JSON.
	maxReportBytes = 16 << 10
	// maxFenceBytes bounds the frame of a fence, which no budget refuses.
	maxFenceBytes = 256
	// decodedFieldBytes estimates a decoded topic or message, with its refusal in the reply.
	decodedFieldBytes = 512
	// maxUnchargedFieldCount lets a usual poll pass while client memory is exhausted.
	maxUnchargedFieldCount = 32

	// These limit the fences of all streams without a user who may write. Each can add a router to the deduplication table. The burst
	// is an eighth of that table, and the rate takes over an hour to displace an idle router.
	anonymousFenceBurst            = 8192
	anonymousFenceRate  rate.Limit = 10
)

// modeRule is what a node accepts in a request of one mode. Any user can open a stream, so its frames are a client's input.
type modeRule struct {
	// role is the lowest that may send the request. Each command also needs its own role.
	role auth.Role
	// maxPayloadBytes bounds wire.Request.Payload, and maxFrameBytes the whole request.
	maxPayloadBytes, maxFrameBytes int
	// acceptsUpload allows wire.Request.PayloadBytes.
	acceptsUpload bool
	// hasFields is set if the payload is a list of topics or messages, whose decoded form can be far larger.
	hasFields bool
}

var (
	commandRule    = modeRule{role: auth.RoleReadOnly, maxPayloadBytes: wire.MaxChunkBytes, maxFrameBytes: wire.MaxBodyBytes, acceptsUpload: true}
	messageLogRule = modeRule{
		role: auth.RoleReadOnly, maxPayloadBytes: wire.MaxChunkBytes, maxFrameBytes: wire.MaxBodyBytes, acceptsUpload: true, hasFields: true,
	}
	listenerRule = modeRule{role: auth.RoleReadOnly, maxFrameBytes: wire.MaxBodyBytes}
)

// modeRules is indexed by wire.Mode. docs/design/shard-streams.md lists it with the limits of the other frames.
var modeRules = [...]modeRule{
	wire.ModePipeline:    commandRule,
	wire.ModeTransaction: commandRule,
	wire.ModeWatch:       commandRule,
	wire.ModeWait:        commandRule,
	wire.ModeSlotRange:   commandRule,
	wire.ModeShard:       commandRule,
	// The secret router ID authorizes a fence, which must also resolve the write of a user who has been removed since.
	wire.ModeFence:          {role: auth.RoleNone, maxFrameBytes: maxFenceBytes},
	wire.ModeMap:            {role: auth.RoleReadOnly, maxFrameBytes: wire.MaxBodyBytes},
	wire.ModePing:           {role: auth.RoleReadOnly, maxPayloadBytes: maxReportBytes, maxFrameBytes: wire.MaxBodyBytes},
	wire.ModeOverloadReport: {role: auth.RoleReadOnly, maxFrameBytes: maxFenceBytes},
	wire.ModeTrack:          listenerRule,
	// These need the role of the command that they stand for.
	wire.ModePoll:    messageLogRule,
	wire.ModeForward: messageLogRule,
}

// checkAccess gives the call the rights of p. It returns the reply of a request that must not be admitted, or nil.
func (c *call) checkAccess(p *principal) *wire.Reply {
	st, request := c.stream, &c.request
	if int(request.Mode) >= len(modeRules) || modeRules[request.Mode] == (modeRule{}) {
		return newErrorReply(request.Mode.NewUnsupportedError())
	}
	rule := &modeRules[request.Mode]
	err := p.renewSession(st.service.config.Host)
	if err == nil {
		c.role, err = p.selectRole(request.Mode)
	}
	if err == nil {
		c.user, c.session = p.user, p.session
	}
	if c.role < rule.role {
		return &wire.Reply{Status: wire.StatusDenied, Err: outcome.Classify(err)}
	}
	if c.role >= auth.RoleApplication {
		st.writerSession = c.session
	}
	err = c.checkLimits(rule)
	if err != nil {
		return newErrorReply(err)
	}
	return nil
}

func newErrorReply(err error) *wire.Reply {
	return &wire.Reply{Status: wire.StatusError, Err: outcome.Classify(err)}
}

func (c *call) checkLimits(rule *modeRule) error {
	request := &c.request
	switch {
	case len(c.frame) > rule.maxFrameBytes:
		return newLimitError("frame", request.Mode, len(c.frame), rule.maxFrameBytes)
	case len(request.Payload) > rule.maxPayloadBytes:
		return newLimitError("payload", request.Mode, len(request.Payload), rule.maxPayloadBytes)
	case request.PayloadBytes > 0 && !rule.acceptsUpload:
		return newLimitError("announced payload", request.Mode, request.PayloadBytes, 0)
	case request.Protocol != 0 && request.Protocol != resp.Protocol2 && request.Protocol != resp.Protocol3:
		return fmt.Errorf("ERR the request has the protocol version %d, expected 2 or 3", request.Protocol)
	}
	return nil
}

func newLimitError(subject string, mode wire.Mode, byteCount, limit int) error {
	return fmt.Errorf("ERR %s size in bytes is %d, which exceeds the limit of %d for the request mode %d", subject, byteCount, limit, mode)
}

// reserveDecodedPayload precedes the decoding of the payload, and reports whether its result fits memory.
func (c *call) reserveDecodedPayload(memory *membudget.Reservation) (isReserved bool) {
	if !modeRules[c.request.Mode].hasFields {
		return true
	}
	count := wire.CountFields(c.request.Payload)
	return count <= maxUnchargedFieldCount || memory.TryGrow(count*decodedFieldBytes)
}

// mayAdvanceClock reports whether wire.Request.Timestamp counts. It moves the commit timestamps of all clients.
func (c *call) mayAdvanceClock() bool {
	return c.role >= auth.RoleApplication && c.request.ID.Sequence != 0
}

// allowFence always holds on a stream with a user who may write.
func (st *stream) allowFence() bool {
	return st.writerSession != nil && st.writerSession.Err() == nil || st.service.anonymousFences.Allow()
}
