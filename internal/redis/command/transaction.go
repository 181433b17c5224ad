package command

import (
	"iter"

	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// Transaction is the input of EXEC.
type Transaction struct {
	CommandCount int
	// Commands yields each queued command with its arguments. It may be iterated more than once.
	Commands iter.Seq2[*Command, [][]byte]
	// Run, if set, replaces Context.Run for a caller that executes some commands itself.
	Run func(command *Command, args [][]byte) error
	// IsWatched reports whether the connection watches key. It is nil if the connection watches nothing.
	IsWatched func(key []byte) bool
	// HasConflict reports that a watched key may have changed.
	HasConflict bool
}

// executeTransaction is RunTransaction after the check of its identity.
func (c *Context) executeTransaction(t *Transaction) error {
	c.IsNested = true
	once, err := c.parseTransactionToken(t)
	if err != nil {
		return c.abortTransaction(t, 0, onceCommand, err)
	}
	// A retry writes nothing, so it gets the stored reply whatever has become of its watches.
	if once != nil {
		if isReplayed, err := c.replayOrAdmit(once); err != nil {
			return c.abortTransaction(t, 0, onceCommand, err)
		} else if isReplayed {
			return nil
		}
	}
	if t.HasConflict {
		c.Reply.WriteNullArray()
		return nil
	}
	mark := c.Reply.GetMark()
	c.Reply.WriteArrayHeader(t.CommandCount)
	if err := c.runQueuedCommands(t, once != nil); err != nil {
		return err
	}
	if c.HasGuardedWrites() {
		c.ReplayExpirations()
		c.storedTokens, c.LacksRequiredWatch = nil, true
		if c.Publisher != nil {
			c.Publisher.DiscardPublications()
		}
		c.Reply.Truncate(mark)
		c.Reply.WriteNullArray()
	} else if once != nil {
		if err := c.storeTransactionToken(once, c.Reply.GetBytesAfter(mark)); err != nil {
			return c.abortTransaction(t, 0, onceCommand, err)
		}
	}
	return nil
}

func (c *Context) runQueuedCommands(t *Transaction, hasToken bool) error {
	c.watchGuard = watchGuard{host: c.Host, isWatched: t.IsWatched}
	defer func(hadIdentity bool) { c.WriteGuard, c.watchGuard, c.hasIdentity = nil, watchGuard{}, hadIdentity }(c.hasIdentity)
	c.WriteGuard, c.hasIdentity = &c.watchGuard, c.hasIdentity || hasToken
	index := 0
	for command, args := range t.Commands {
		var err error
		c.IsNested = true
		c.CompactWrites()
		switch {
		case index == 0 && hasToken:
			c.Reply.WriteOK()
		case t.Run != nil:
			err = t.Run(command, args)
		default:
			err = c.Run(command, args)
		}
		if err == nil {
			err = c.CheckReplySize()
		}
		if err != nil {
			return c.abortTransaction(t, index, command, err)
		}
		index++
	}
	return nil
}

// abortTransaction loads the scripts of the commands that the rollback skips. ioredis sends a script only once
// on each connection, and does not notice NOSCRIPT inside a transaction.
func (c *Context) abortTransaction(t *Transaction, failedIndex int, failed *Command, cause error) error {
	index := 0
	for command, args := range t.Commands {
		if index > failedIndex && !c.Host.IsAborted() {
			c.LoadScriptOf(command, args)
		}
		index++
	}
	reply := Errorf("EXECABORT Transaction rolled back because command %d (%s) failed: %s", failedIndex+1, failed.FullName, cause)
	return outcome.Error{Kind: outcome.Failed, Cause: outcome.Classify(cause).Cause, Detail: reply.Error()}
}

// watchGuard guards the keys that require a watch and have none.
type watchGuard struct {
	host      Host
	isWatched func(key []byte) bool
	// keyBuffer saves guardWrittenKeys an allocation.
	keyBuffer [4][]byte
}

// guardWrittenKeys follows a write command. Its keys need their watch even if it has changed nothing, because the
// client whose update a dropped WATCH has missed may have made the same change.
func (c *Context) guardWrittenKeys(command *Command, args [][]byte) {
	if c.WriteGuard == nil {
		return
	}
	for _, key := range command.Keys.written.selectKeys(command.AppendKeys(c.watchGuard.keyBuffer[:0], args)) {
		c.CountGuardedWrite(key)
	}
}

// IsGuarded implements keyspace.WriteGuard.
func (g *watchGuard) IsGuarded(key []byte) bool {
	return g.host.RequiresWatch(key) && (g.isWatched == nil || !g.isWatched(key))
}
