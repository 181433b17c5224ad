package command

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

var onceCommand *Command

func init() {
	onceCommand = &Command{
		Name: "once", Arity: -3, Flags: Write | NoScript | MayRunScript, Handler: runOnce,
		Keys:       KeySpec{First: 1, Last: 1, Step: 1, AppendExtra: appendWrappedKeys, HidesExtra: true, written: noKey},
		Complexity: "That of the wrapped command",
		Note: "Only in slotkv: `ONCE token-key lifetime [command [argument ...]]` runs the command at most once per token. " +
			"The lifetime is `EXAT unix-seconds`, `PXAT unix-milliseconds` or a TTL in seconds. " +
			"Without a command it follows MULTI, and covers the transaction.",
	}
	RegisterGroup("generic", onceCommand)
}

// The payload of a token is fingerprint(16) protocol(1) reply.
const (
	fingerprintLength   = 16
	tokenHeaderLength   = fingerprintLength + 1
	maxStoredReplyBytes = 8 << 20
	// dumpedDeadlineFlag is set in the protocol byte of a dumped token that has a deadline.
	dumpedDeadlineFlag = 0x80
)

const errOnceReplyTooLarge = Error("ERR ONCE cannot store a reply above 8 MB; the command was rolled back")

// isValidToken reports whether payload holds exactly one reply, which replayToken sends without parsing it.
func isValidToken(payload []byte) bool {
	if len(payload) <= tokenHeaderLength || len(payload) > maxStoredReplyBytes {
		return false
	}
	reply := payload[tokenHeaderLength:]
	encoded, err := resp.NewReplyReader(bytes.NewReader(reply)).ReadRaw()
	return err == nil && len(encoded) == len(reply)
}

// readTokenPayload takes a record that exists. It also accepts the string that Valkey or Redis makes of a token.
func (c *Context) readTokenPayload(token *keyspace.Record) ([]byte, error) {
	if token.Type == keyspace.TypeOnceToken {
		return token.Payload, nil
	} else if token.Type != keyspace.TypeString || token.Count > 2*maxStoredReplyBytes {
		return nil, ErrWrongType
	}
	payload, hasPrefix := rdb.CutTokenPrefix(c.ReadStringRange(token, 0, token.Count))
	if !hasPrefix || !isValidToken(payload) {
		return nil, ErrWrongType
	}
	return payload, nil
}

// IsOnce reports whether c is ONCE, whose first key is its token.
func (c *Command) IsOnce() bool { return c == onceCommand }

// UnwrapOnce returns the command that a valid ONCE or REQUEST wraps, whose arguments are a suffix of args. It returns any other command as it is.
func (c *Command) UnwrapOnce(args [][]byte) (*Command, [][]byte) {
	if c == onceCommand {
		if wrapped, wrappedArgs, err := lookupWrappedCommand(args); err == nil {
			return wrapped, wrappedArgs
		}
	}
	return c.UnwrapRequest(args)
}

// FindScript returns the body or digest of the script that the command, or the one that ONCE wraps in args, runs. Otherwise it returns nil.
func (c *Command) FindScript(args [][]byte) []byte {
	if !c.Has(MayRunScript) {
		return nil
	}
	if wrapped, wrappedArgs := c.UnwrapOnce(args); wrapped != onceCommand && wrapped.Has(MayRunScript) {
		return wrappedArgs[1]
	}
	return nil
}

func lookupWrappedCommand(onceArgs [][]byte) (_ *Command, args [][]byte, _ error) {
	_, _, args = splitOnceArguments(onceArgs)
	if len(args) == 0 {
		return nil, nil, Error("ERR ONCE needs a command, unless it is the first command after MULTI")
	}
	wrapped, err := Lookup(args)
	if err == nil && wrapped.wrapped != nil {
		return nil, nil, Error("ERR ONCE cannot wrap 'request'")
	} else if err == nil && (wrapped.Scope != ScopeSlot || wrapped.Handler == nil || wrapped.Has(NoMulti) || wrapped == onceCommand) {
		return nil, nil, Errorf("ERR ONCE cannot wrap '%s': only commands on the keys of one slot are allowed", wrapped.FullName)
	}
	return wrapped, args, err
}

// MayBlock reports whether the command, or the one that ONCE wraps in args, has the flag Blocking.
func (c *Command) MayBlock(args [][]byte) bool {
	if c.Name != "once" {
		return c.Has(Blocking)
	}
	wrapped, _, err := lookupWrappedCommand(args)
	return err == nil && wrapped.Has(Blocking)
}

func appendWrappedKeys(dst, args [][]byte) [][]byte {
	if wrapped, wrappedArgs, err := lookupWrappedCommand(args); err == nil {
		return wrapped.AppendKeys(dst, wrappedArgs)
	}
	return dst
}

func runOnce(c *Context) error {
	request, err := c.parseOnceRequest(c.Args)
	if err != nil {
		return err
	}
	wrapped, args, err := lookupWrappedCommand(c.Args)
	if err != nil {
		return err
	}
	if wrapped.hasKey(args, request.tokenKey) {
		return errTokenKeyInUse
	}
	request.fingerprint = computeFingerprint(wrapped, args)
	if isReplayed, err := c.replayOrAdmit(&request); isReplayed || err != nil {
		return err
	}

	payload := c.newTokenPayload(&request)
	writeCount, publicationCount := c.CountWrites(), c.PublicationCount
	c.hasSkippedWait = false
	if err := c.runCaptured(wrapped, args, &payload); err != nil {
		// A retry on another connection may store the token while this one waits.
		if blocked, isBlocked := errors.AsType[*BlockedError](err); isBlocked {
			blocked.Keys = append(slices.Clip(blocked.Keys), request.tokenKey)
		}
		return err
	}
	// Between the parts of a multi-entry write, other commands may have found the deadline passed and the token absent.
	if request.hasDeadline && request.endMillis < c.NowMillis+c.PartDelayMillis {
		return errDeadlinePassed
	}
	if payload.Len() > maxStoredReplyBytes {
		return errOnceReplyTooLarge
	}
	reply := payload.Bytes()[tokenHeaderLength:]
	c.Reply.WriteRaw(reply)
	// A script may return an error instead of raising it, before or after writing or publishing.
	if resp.Kind(reply[0]) == resp.KindError && c.CountWrites() == writeCount && c.PublicationCount == publicationCount {
		return nil
	}
	if c.hasSkippedWait && wrapped.Has(Blocking) {
		return nil
	}
	c.storeToken(&request, payload.Bytes())
	return nil
}

func (c *Context) runCaptured(command *Command, args [][]byte, reply *resp.Writer) error {
	defer func(outerReply *resp.Writer) { c.Reply, c.onceArgs = outerReply, nil }(c.Reply)
	c.Reply, c.onceArgs = reply, c.Args
	return c.runAsIdentified(func() error { return c.Run(command, args) })
}

// computeFingerprint identifies a command, whatever the case of its name, and a
// script by its SHA-1, whether it is given by EVAL or by EVALSHA.
func computeFingerprint(command *Command, args [][]byte) [fingerprintLength]byte {
	var hasher xxh3.Hasher
	addPart := func(part []byte) {
		var length [4]byte
		binary.BigEndian.PutUint32(length[:], uint32(len(part)))
		_, _ = hasher.Write(length[:]) // a Hasher never fails
		_, _ = hasher.Write(part)
	}
	name, operands := command.FullName, args[1:]
	switch name {
	case "eval", "eval_ro":
		digest := sha1.Sum(operands[0])
		addPart(hex.AppendEncode(nil, digest[:]))
		operands = operands[1:]
	case "evalsha", "evalsha_ro":
		addPart(bytes.ToLower(operands[0]))
		name, operands = strings.Replace(name, "sha", "", 1), operands[1:]
	}
	addPart([]byte(name))
	for _, operand := range operands {
		addPart(operand)
	}
	return hasher.Sum128().Bytes()
}

func (c *Context) replayToken(payload []byte, fingerprint [fingerprintLength]byte) error {
	if !bytes.HasPrefix(payload, fingerprint[:]) {
		return Error("ERR ONCE token-key was already used with another command")
	}
	reply := payload[tokenHeaderLength:]
	if wasRESP3 := payload[fingerprintLength]&^dumpedDeadlineFlag == resp.Protocol3; wasRESP3 == c.Reply.IsRESP3() {
		c.Reply.WriteRaw(reply)
		return nil
	}
	return transcodeReply(c.Reply, reply)
}

// transcodeReply rewrites a reply in the other protocol version. It converts
// types, not the shapes that some commands choose by version.
func transcodeReply(w *resp.Writer, reply []byte) error {
	for len(reply) > 0 {
		token, length, err := resp.ParseToken(reply)
		if err != nil {
			return Errorf("ERR ONCE token holds a malformed reply: %v", err)
		}
		switch token.Kind {
		case resp.KindNull:
			w.WriteNull()
		case resp.KindBool:
			w.WriteBool(token.Integer != 0)
		case resp.KindDouble, resp.KindBigNumber:
			w.WriteBulk(token.Bytes)
		case resp.KindVerbatim:
			_, text, _ := bytes.Cut(token.Bytes, []byte(":"))
			w.WriteBulk(text)
		case resp.KindMap, resp.KindSet:
			w.WriteArrayHeader(token.CountChildren())
		default:
			w.WriteRaw(reply[:length])
		}
		reply = reply[length:]
	}
	return nil
}
