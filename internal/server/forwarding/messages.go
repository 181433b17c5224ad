// Package forwarding passes one request of a direct connection to a leader on another node, where a redirect would not do:
// a command under WATCH, a read that a follower cannot answer, and a command without keys.
package forwarding

import (
	"context"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// MaxBytes bounds the commands and the reply of a request with keys, which no budget covers between the nodes.
const MaxBytes = 256 << 10

// Request is one command or one transaction.
type Request struct {
	Commands [][][]byte `json:"commands"`
	Protocol int        `json:"protocol"`
	// IsPlainCommand runs the one command without MULTI.
	IsPlainCommand bool `json:"is_plain_command,omitempty"`
	// NeedsWatch lets only a node on which this or another unowned slot is watched name another leader.
	NeedsWatch bool `json:"needs_watch,omitempty"`
	// HasConflict runs no command, and only looks up the token of the first.
	HasConflict bool `json:"has_conflict,omitempty"`
	// IsKeyless marks a plain command without keys, such as SCRIPT LOAD.
	IsKeyless bool `json:"-"`
	// Slot, if set, selects the shard of a keyless command, which must own it while the command runs.
	Slot *slot.ID `json:"-"`
}

// Result answers a Request.
type Result struct {
	// Reply is empty if the request has certainly not been executed.
	Reply []byte `json:"reply,omitempty"`
	// Leader is the peer address to try then, if there is one.
	Leader string `json:"leader,omitempty"`
	// Kind and Cause are set if Reply is an error.
	Kind  outcome.Kind  `json:"kind,omitempty"`
	Cause outcome.Cause `json:"cause,omitempty"`
}

// NewErrorResult returns the result whose reply is err.
func NewErrorResult(err outcome.Error) Result {
	var output resp.Writer
	output.WriteError(err.FormatReply())
	return Result{Reply: output.Bytes(), Kind: err.Kind, Cause: err.Cause}
}

// Reply is an encoded reply or an error. Its zero value means that the request has not been executed.
type Reply struct {
	Encoded []byte
	Err     outcome.Error
}

// IsAnswered reports whether r is not the zero value.
func (r Reply) IsAnswered() bool { return len(r.Encoded) > 0 || r.Err.Kind != 0 }

// DecodeReply restores the type of an error.
func (r Result) DecodeReply() Reply {
	if len(r.Reply) == 0 || resp.Kind(r.Reply[0]) != resp.KindError {
		return Reply{Encoded: r.Reply}
	}
	text := strings.TrimSuffix(string(r.Reply[1:]), "\r\n")
	if r.Kind == outcome.NotExecuted || r.Kind == outcome.Unknown {
		_, detail, _ := strings.Cut(text, " ")
		return Reply{Err: outcome.Error{Kind: r.Kind, Cause: r.Cause, Detail: detail}}
	}
	return Reply{Err: outcome.Error{Kind: outcome.Failed, Cause: r.Cause, Detail: text}}
}

// EncodeResult is the inverse of Result.DecodeReply.
func (r Reply) EncodeResult() Result {
	if r.Err.Kind != 0 {
		return NewErrorResult(r.Err)
	}
	return Result{Reply: r.Encoded}
}

// keylessMessage is the wire form of a keyless Request.
type keylessMessage struct {
	Arguments [][]byte `json:"arguments"`
	Protocol  int      `json:"protocol"`
	Slot      *slot.ID `json:"slot,omitempty"`
}

const (
	keyedMethod   = transport.Method[Request, Result]("server.forward_transaction")
	keylessMethod = transport.Method[keylessMessage, []byte]("shard.forward")
)

func sendRequest(ctx context.Context, endpoint *transport.Endpoint, address string, request Request) (Result, error) {
	if !request.IsKeyless {
		return keyedMethod.Call(ctx, endpoint, address, request)
	}
	encoded, err := keylessMethod.Call(ctx, endpoint, address, keylessMessage{request.Commands[0], request.Protocol, request.Slot})
	if transport.HasCode(err, transport.CodeFailed) {
		return NewErrorResult(outcome.Classify(err)), nil
	}
	return Result{Reply: encoded}, err
}

// HandleRequests makes serve answer the requests that arrive at endpoint.
func HandleRequests(endpoint *transport.Endpoint, serve func(context.Context, Request) (Result, error)) {
	keyedMethod.Handle(endpoint, serve)
	keylessMethod.Handle(endpoint, func(ctx context.Context, message keylessMessage) ([]byte, error) {
		result, err := serve(ctx, Request{
			Commands: [][][]byte{message.Arguments}, Protocol: message.Protocol, IsPlainCommand: true, IsKeyless: true, Slot: message.Slot,
		})
		switch reply := result.DecodeReply(); {
		case err != nil:
			return nil, err
		case !reply.IsAnswered():
			return nil, transport.NewNotLeaderError("")
		case reply.Err.Kind != 0:
			return nil, reply.Err
		default:
			return reply.Encoded, nil
		}
	})
}
