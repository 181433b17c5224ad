package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// maxDeadlineDays refuses a deadline in the wrong unit, whose token would never expire.
const maxDeadlineDays = 366

const (
	errTokenKeyInUse  = Error("ERR ONCE token-key must differ from the keys of the wrapped command")
	errDeadlinePassed = Error("EXPIRED the deadline of ONCE has passed; this attempt was not executed, but an earlier one may have been")
)

// onceRequest is the token of a command or of a transaction.
type onceRequest struct {
	tokenKey []byte
	// endMillis is the deadline if hasDeadline, and otherwise the expiry of the token.
	endMillis   int64
	hasDeadline bool
	fingerprint [fingerprintLength]byte
}

// splitOnceArguments divides the arguments of ONCE. timeArgument is nil if it is missing.
func splitOnceArguments(args [][]byte) (unit timeUnit, timeArgument []byte, wrappedArgs [][]byte) {
	switch {
	case IsKeyword(args[2], "exat"):
		unit = absoluteSeconds
	case IsKeyword(args[2], "pxat"):
		unit = absoluteMillis
	default:
		return relativeSeconds, args[2], args[3:]
	}
	if len(args) == 3 {
		return unit, nil, nil
	}
	return unit, args[3], args[4:]
}

// parseOnceRequest leaves the fingerprint to the caller.
func (c *Context) parseOnceRequest(args [][]byte) (request onceRequest, err error) {
	unit, timeArgument, _ := splitOnceArguments(args)
	request = onceRequest{tokenKey: args[1], hasDeadline: unit.isAbsolute}
	request.endMillis, err = unit.parseTime(c, timeArgument, 1, "once")
	switch {
	case err != nil:
	case c.IsTimeDisputed:
		err = ErrClocksDisagree
	case request.hasDeadline && request.endMillis > c.NowMillis+maxDeadlineDays*24*3600*1000:
		err = Errorf("ERR ONCE deadline is more than %d days ahead; EXAT takes Unix seconds, and PXAT milliseconds", maxDeadlineDays)
	}
	return request, err
}

// IsTransactionToken reports whether c with args is a ONCE that wraps no command.
func (c *Command) IsTransactionToken(args [][]byte) bool {
	if c != onceCommand {
		return false
	}
	_, _, wrappedArgs := splitOnceArguments(args)
	return len(wrappedArgs) == 0
}

// parseTransactionToken returns nil unless IsTransactionToken holds for the first command of t.
func (c *Context) parseTransactionToken(t *Transaction) (*onceRequest, error) {
	var onceArgs [][]byte
	for command, args := range t.Commands {
		if command.IsTransactionToken(args) {
			onceArgs = args
		}
		break
	}
	if onceArgs == nil {
		return nil, nil
	}
	request, err := c.parseOnceRequest(onceArgs)
	if err != nil {
		return nil, err
	}
	request.fingerprint, err = computeTransactionFingerprint(t, request.tokenKey)
	return &request, err
}

// computeTransactionFingerprint covers the commands after the first.
func computeTransactionFingerprint(t *Transaction, tokenKey []byte) (fingerprint [fingerprintLength]byte, _ error) {
	var hasher xxh3.Hasher
	isFirst := true
	for command, args := range t.Commands {
		if isFirst {
			isFirst = false
			continue
		}
		if command.hasKey(args, tokenKey) {
			return fingerprint, errTokenKeyInUse
		}
		fingerprint = computeFingerprint(command, args)
		_, _ = hasher.Write(fingerprint[:]) // a Hasher never fails
	}
	return hasher.Sum128().Bytes(), nil
}

func (c *Command) hasKey(args [][]byte, key []byte) bool {
	return slices.ContainsFunc(c.AppendKeys(nil, args), func(other []byte) bool { return bytes.Equal(other, key) })
}

// replayOrAdmit writes the reply of an earlier attempt if its token exists. Otherwise it fails if one may have expired.
func (c *Context) replayOrAdmit(request *onceRequest) (isReplayed bool, _ error) {
	token := c.lookupToken(request.tokenKey)
	if token.Exists() {
		payload, err := c.readTokenPayload(&token)
		if err != nil {
			return false, err
		}
		return true, c.replayToken(payload, request.fingerprint)
	}
	if request.hasDeadline && c.HasDeadlinePassed(request.endMillis) {
		return false, errDeadlinePassed
	}
	return false, nil
}

// newTokenPayload returns a writer to which the reply must be appended.
func (c *Context) newTokenPayload(request *onceRequest) resp.Writer {
	payload := c.newScratchWriter()
	payload.WriteRaw(append(request.fingerprint[:], byte(c.Reply.Protocol)))
	return payload
}

func (c *Context) storeTransactionToken(request *onceRequest, reply []byte) error {
	if tokenHeaderLength+len(reply) > maxStoredReplyBytes {
		return errOnceReplyTooLarge
	}
	payload := c.newTokenPayload(request)
	payload.WriteRaw(reply)
	c.storeToken(request, payload.Bytes())
	return cmp.Or(c.CheckNewKeys(), c.Meter.GetError())
}

func (c *Context) storeToken(request *onceRequest, payload []byte) {
	token := c.Lookup(request.tokenKey) // a script may have written the key without declaring it
	token.Reset(keyspace.TypeOnceToken)
	token.Payload = payload
	if request.hasDeadline {
		c.SetTokenDeadline(&token, request.endMillis)
	} else {
		c.SetTokenExpiry(&token, c.NowMillis, request.endMillis)
		c.storedTokens = append(c.storedTokens, storedToken{request.tokenKey, request.endMillis, c.NowMillis})
	}
	c.SaveToken(&token)
}
