package command

import (
	"errors"
	"strings"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// REQUEST gives a write an identity. The first outcome of an identity is final: it is stored with the effects, and every
// other attempt gets it. That includes errors, conflicts and writes that change nothing, because an attempt that ran again
// could follow the later commands of its pipeline, or a retry that the application has started with a new identity.

const (
	maxIdentityBytes = 64
	// maxRequestTimeoutMillis bounds the retention of a result, and so the outage that a clock which is ahead can cause.
	maxRequestTimeoutMillis = 3600_000
	// The largest reply that is stored, for a request that has changed a key and for any other.
	maxWriteResultBytes = 1 << 20
	maxReadResultBytes  = 4 << 10
)

// A stored result is its kind, the protocol version of its reply, and the reply or the text of the error.
const (
	resultReply = iota
	resultError
	// resultLostReply has changed keys, and had a reply that was too large.
	resultLostReply
	// resultUnchanged has changed no key, and had a reply that was too large. A later attempt runs, but must not write.
	resultUnchanged
)

// The client packages repeat a request after UNKNOWNOUTCOME, unless the text continues with "the result is lost".
const (
	errRequestCanceled = Error("CANCELED the request was not executed, and no attempt with its identity will be")
	errReplyLost       = Error("UNKNOWNOUTCOME the result is lost: an earlier attempt was executed, but its reply was too large to store")
	errOtherAttempt    = Error("UNKNOWNOUTCOME another attempt of the request has ended meanwhile, and has its reply")
)

// requestIdentity holds the arguments of REQUEST that precede the command.
type requestIdentity struct {
	id             []byte
	deadlineMillis int64
	mode           requestMode
}

// failedRequest is a request whose error StoreRequestFailure may store.
type failedRequest struct {
	requestIdentity
	err error
}

func runRequest(c *Context) error {
	identity, err := parseRequestIdentity(c.Args)
	if err != nil {
		return err
	}
	args := c.Args[requestPrefixLength:]
	wrapped, err := Lookup(args)
	if err != nil {
		return err
	} else if c.Txn == nil || c.hasIdentity {
		// A script without keys writes nothing. In a transaction, the first identity covers all commands.
		return c.Run(wrapped, args)
	}
	_, mayBlock := wrapped.FindBlockTimeout(args)
	return c.runWithIdentity(identity, mayBlock, func() error {
		if identity.mode == modeResolve {
			return errRequestCanceled
		}
		return c.Run(wrapped, args)
	})
}

// RunTransaction executes EXEC for a direct, forwarded or routed request, and writes its reply. After an error the
// caller drops the effects and the partial reply.
func (c *Context) RunTransaction(t *Transaction) error {
	for command, args := range t.Commands {
		if command.wrapped == nil || c.Txn == nil {
			continue
		}
		identity, err := parseRequestIdentity(args)
		if err != nil {
			return Errorf("EXECABORT Transaction discarded because of: %s", strings.TrimPrefix(err.Error(), "ERR "))
		}
		// The host has locked the first key of the transaction, or a watched key, which another attempt may lack.
		c.RequireKeys(command.AppendKeys(c.watchGuard.keyBuffer[:0], args))
		return c.runIdentifiedTransaction(*t, identity)
	}
	return c.executeTransaction(t)
}

func (c *Context) runIdentifiedTransaction(t Transaction, identity requestIdentity) error {
	commands := t.Commands
	t.Commands = func(yield func(*Command, [][]byte) bool) {
		for command, args := range commands {
			if !yield(command.UnwrapRequest(args)) {
				return
			}
		}
	}
	t.HasConflict = t.HasConflict || identity.mode == modeResolve || identity.mode == modeWatched && t.IsWatched == nil
	return c.runWithIdentity(identity, false, func() error {
		if t.HasConflict {
			c.Txn.RequireWritable() // An earlier attempt may still arrive, so null is true only once it is stored.
		}
		return c.executeTransaction(&t)
	})
}

// runWithIdentity calls run unless the identity has a result. A command that mayBlock can wait beyond any deadline. It
// still runs then, and is protected for as long as the slot keeps the results of its deadline.
func (c *Context) runWithIdentity(identity requestIdentity, mayBlock bool, run func() error) error {
	if !c.ClusterVersion.Supports(clusterversion.RequestIdentities) {
		return Errorf("ERR REQUEST needs cluster version %d, and the shard has %d; finish the upgrade", clusterversion.RequestIdentities, c.ClusterVersion)
	}
	stored, isForgotten := c.LookupRequestResult(identity.deadlineMillis, identity.id)
	c.hasIdentity = true
	defer func() { c.hasIdentity = false }()
	switch {
	case stored != nil:
		return c.replayResult(stored, run)
	case isForgotten && mayBlock && identity.mode != modeResolve:
		return run()
	case isForgotten:
		return Errorf("UNKNOWNOUTCOME the result is lost: the slot has deleted those of the deadline %d, and the time is %d; "+
			"this attempt was not executed, but an earlier one may have been", identity.deadlineMillis, c.NowMillis)
	case identity.deadlineMillis > c.NowMillis+maxRequestTimeoutMillis:
		return Errorf("ERR REQUEST deadline %d is more than an hour after the time %d; it is in Unix milliseconds", identity.deadlineMillis, c.NowMillis)
	}

	mark, writeCount, publicationCount, partCount := c.Reply.GetMark(), c.CountWrites(), c.PublicationCount, c.partCount
	var err error
	if identity.deadlineMillis < c.NowMillis && !mayBlock {
		err = Errorf("EXPIRED the deadline %d of the request has passed at the time %d; it was not executed", identity.deadlineMillis, c.NowMillis)
	} else {
		err = run()
	}
	// A multi-entry write releases its locks between its parts.
	if c.partCount != partCount {
		if stored, isForgotten := c.LookupRequestResult(identity.deadlineMillis, identity.id); stored != nil || isForgotten {
			return errOtherAttempt
		}
	}
	if err != nil {
		c.failedRequest = failedRequest{identity, err}
		return err
	}
	hasChanged := c.CountWrites() != writeCount || c.PublicationCount != publicationCount
	if c.Txn.IsReadOnly && !hasChanged {
		return nil // A full disk refuses only what it would refuse without an identity.
	}
	reply, head := c.Reply.GetBytesAfter(mark), [...]byte{resultReply, byte(c.Reply.Protocol)}
	switch isStreamed := c.Reply.HasStreamsAfter(mark); {
	case hasChanged && (isStreamed || len(reply) > maxWriteResultBytes):
		head[0], reply = resultLostReply, nil
	case !hasChanged && (isStreamed || len(reply) > maxReadResultBytes):
		head[0], reply = resultUnchanged, nil
	}
	c.StoreRequestResult(identity.deadlineMillis, identity.id, head[:], reply)
	return c.Meter.GetError()
}

func (c *Context) replayResult(stored []byte, run func() error) error {
	switch kind, protocol, reply := stored[0], int(stored[1]), stored[2:]; {
	case kind == resultError:
		return Error(reply)
	case kind == resultLostReply:
		return errReplyLost
	case kind == resultUnchanged:
		writeCount, publicationCount := c.CountWrites(), c.PublicationCount
		if err := run(); err != nil || c.CountWrites() == writeCount && c.PublicationCount == publicationCount {
			return err
		}
		return errReplyLost
	case protocol != c.Reply.Protocol:
		return transcodeReply(c.Reply, reply)
	default:
		c.Reply.WriteRaw(reply)
		return nil
	}
}

// StoreRequestFailure follows ReplayExpirations. It makes err the result of a request with an identity, unless the host or
// the router may repeat that request, or the host has replaced its error.
func (c *Context) StoreRequestFailure(err error) {
	request := c.failedRequest
	if request.err == nil || !errors.Is(err, request.err) || outcome.Classify(err).IsRefusal() {
		return
	}
	_, isBlocked := errors.AsType[*BlockedError](err)
	// Only CANCELED and EXPIRED promise that no other attempt will run, so a full disk refuses only them.
	code := outcome.Classify(err).GetCode()
	if isBlocked || c.Txn.IsReadOnly && code != "CANCELED" && code != "EXPIRED" {
		return
	}
	c.StoreRequestResult(request.deadlineMillis, request.id, []byte{resultError, 0}, []byte(err.Error()))
}

// checkRequiredIdentity precedes each write command, also inside a script or a transaction.
func (c *Context) checkRequiredIdentity(command *Command, args [][]byte) error {
	if c.hasIdentity || c.Txn == nil {
		return nil
	}
	patterns := c.Host.ListIdentityPatterns()
	if len(patterns) == 0 {
		return nil
	}
	for _, key := range command.Keys.written.selectKeys(command.AppendKeys(c.watchGuard.keyBuffer[:0], args)) {
		for _, pattern := range patterns {
			if MatchGlob(pattern, key) {
				return Errorf("NOIDENTITY key %.128q matches the pattern %q of --require-identity; write it through a slotkv client package, "+
					"REQUEST or ONCE", key, pattern)
			}
		}
	}
	return nil
}

// runAsIdentified is for the commands whose own mechanism makes their writes safe to repeat.
func (c *Context) runAsIdentified(run func() error) error {
	defer func(hadIdentity bool) { c.hasIdentity = hadIdentity }(c.hasIdentity)
	c.hasIdentity = true
	return run()
}
