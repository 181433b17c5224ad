package router

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// watchOverheadBytes estimates the token and the map entry of a watched key.
	watchOverheadBytes = 64
	// watchCopyCount applies to the keys beyond maxUnrefusedBytes, whose copies for EXEC are too large to go uncharged.
	watchCopyCount = 3
	// maxWatchedKeyCount is below watchtoken.DefaultCapacity, beyond which the keys of one transaction would evict each other.
	maxWatchedKeyCount = 100_000
	// maxWatchedKeyBytes lets any one key fit the frame of a request.
	maxWatchedKeyBytes = shardclient.MaxWatchBytes - watchOverheadBytes
	// watchMemoryDivisor gives the part of client memory that the watches of a connection may take, as on a node.
	watchMemoryDivisor = 4
)

func init() {
	registerCommands(map[string]commandEntry{"watch": {handler: handleWatch}, "unwatch": {handler: handleUnwatch}})
}

// watchSet is the state of WATCH until the next EXEC, DISCARD or UNWATCH. It outlives them while requests refer to it. A pipelined
// EXEC follows its WATCH commands in the queue of their slot, so it is sent with all their tokens.
type watchSet struct {
	transaction.SlotBinding
	// tokens holds the token of the first WATCH of each key.
	tokens map[string][]byte
	// isFailed makes EXEC conflict.
	isFailed bool
	// isRejected makes EXEC abort. It is set by a WATCH that has reached no slot.
	isRejected bool
	// needsRenewal is set once the client has sent a command that may change the metadata of a watched stream.
	needsRenewal   bool
	referenceCount int
	memory         membudget.Reservation
}

// addReference and dropReference accept nil.
func (w *watchSet) addReference() *watchSet {
	if w != nil {
		w.referenceCount++
	}
	return w
}

func (w *watchSet) dropReference() {
	if w == nil {
		return
	}
	w.referenceCount--
	if w.referenceCount == 0 {
		w.memory.Release()
	}
}

func (c *connection) openWatchSet() *watchSet {
	if c.watches == nil {
		c.watches = &watchSet{tokens: map[string][]byte{}, referenceCount: 1, memory: membudget.Reservation{Budget: &c.router.memory}}
	}
	return c.watches
}

// observeRejection follows the error of a command that has reached no slot. args may be a prefix of its arguments.
func (c *connection) observeRejection(args [][]byte) {
	if transaction.IsWatchCommand(args) {
		c.openWatchSet().isRejected = true
	}
}

func handleWatch(c *connection, cmd *command.Command, args [][]byte) error {
	id, _, err := cmd.FindSlot(args)
	if err != nil {
		c.observeRejection(args)
		return err
	}
	c.dropAbandonedWatches(id)
	c.openWatchSet().BindSlot(id)
	err = c.watches.reserveKeys(args[1:])
	if err != nil {
		c.watches.isFailed = true
		return err
	}
	c.invalidateWatchedKeys(args[1:])
	e := entryPool.Get().(*entry)
	e.Slot, e.Request.mode, e.Request.commandCount = id, wire.ModeWatch, 1
	e.Request.payload = wire.AppendCommand(e.Request.payload, args...)
	c.queueRequest(e)
	return nil
}

// reserveKeys adds keys to tokens, without a token yet.
func (w *watchSet) reserveKeys(keys [][]byte) error {
	maxBytes := max(int(min(w.memory.Budget.LimitBytes/watchMemoryDivisor, clientconn.MaxCommandBytes)), shardclient.MaxWatchBytes)
	for _, key := range keys {
		byteCount := len(key) + watchOverheadBytes
		if w.memory.GetBytes()+byteCount > maxUnrefusedBytes {
			byteCount *= watchCopyCount
		}
		switch _, isWatched := w.tokens[string(key)]; {
		case isWatched:
			continue
		case len(key) > maxWatchedKeyBytes:
			return command.Errorf("ERR the watched keys exceed the limit of %d bytes for one key", maxWatchedKeyBytes)
		case len(w.tokens) >= maxWatchedKeyCount:
			return command.Errorf("ERR the watched keys exceed the limit of %d keys", maxWatchedKeyCount)
		case w.memory.GetBytes()+byteCount > maxBytes:
			return command.Errorf("ERR the watched keys exceed the limit of %d bytes", maxBytes)
		case w.memory.GetBytes()+byteCount <= maxUnrefusedBytes:
			w.memory.Grow(byteCount)
		case !w.memory.TryGrow(byteCount):
			return membudget.ErrExhausted
		}
		w.tokens[string(key)] = nil
	}
	return nil
}

// recordToken takes the result of the WATCH command in payload, which has no token if it has failed.
func (w *watchSet) recordToken(payload, token []byte) {
	if len(token) == 0 {
		w.isFailed = true
		return
	}
	token = bytes.Clone(token)
	for _, key := range decodeCommand(payload)[1:] {
		if w.tokens[string(key)] == nil {
			w.tokens[string(key)] = token
		}
	}
}

// attachWatches omits the tokens after a failure. The shard must still decide, because it may hold the reply for a ONCE token.
// The watches that exceed the frame of request precede its commands.
func (w *watchSet) attachWatches(request *shardclient.Request) {
	var prefix []byte
	frameBytes := 0
	for key, token := range w.tokens {
		if w.isFailed {
			token = nil
		}
		watch := wire.Watch{Key: []byte(key), Token: token}
		if frameBytes += watch.MeasureBytes(); frameBytes <= shardclient.MaxWatchBytes {
			request.Watches = append(request.Watches, watch)
		} else {
			prefix = wire.AppendWatch(prefix, watch)
		}
	}
	if prefix != nil {
		request.Payload = append(prefix, request.Payload...)
	}
}

// observeCommand precedes the submission of a command outside a transaction. Like the next two methods, it accepts nil.
func (w *watchSet) observeCommand(cmd *command.Command) {
	if w != nil && cmd.ChangesStreamMetadata() {
		w.needsRenewal = true
	}
}

// listRenewableWatches returns the Watches of a pipeline on slot id. It omits the keys whose WATCH is still queued,
// and those beyond the frame, whose change is then a conflict.
func (w *watchSet) listRenewableWatches(id slot.ID) (watches []wire.Watch) {
	if w == nil || !w.needsRenewal {
		return nil
	}
	frameBytes := 0
	for key, token := range w.tokens {
		if watch := (wire.Watch{Key: []byte(key), Token: token}); token != nil && slot.HashKey(watch.Key) == id {
			if frameBytes += watch.MeasureBytes(); frameBytes > shardclient.MaxWatchBytes {
				break
			}
			watches = append(watches, watch)
		}
	}
	return watches
}

// renewTokens takes the Watches of a pipeline, and the WatchToken of its result.
func (w *watchSet) renewTokens(watches []wire.Watch, token []byte) {
	if len(token) == 0 {
		return
	}
	for _, watch := range watches {
		w.tokens[string(watch.Key)] = token
	}
}

// dropAbandonedWatches precedes a WATCH or a transaction on slot id. A library with compat.OmitsUnwatchAfterError has raised the error
// of its first WATCH, and returned the connection to its pool. That watch cannot have been meant for another slot, which gets CROSSSLOT.
func (c *connection) dropAbandonedWatches(id slot.ID) {
	w := c.watches
	if w == nil || !w.isFailed || w.isRejected || w.IsCrossSlot || w.Slot == id || !c.detectLibrary().Has(compat.OmitsUnwatchAfterError) {
		return
	}
	for _, token := range w.tokens {
		if token != nil {
			return
		}
	}
	c.clearWatches()
}

// moveFailedWatches replaces failed watches of other slots by one of key, so that EXEC conflicts on its own slot id. Some clients
// reuse the connection without UNWATCH, and retry a conflict but no CROSSSLOT.
func (c *connection) moveFailedWatches(id slot.ID, key []byte) {
	c.dropAbandonedWatches(id)
	if w := c.watches; w != nil && !w.isRejected && (w.IsCrossSlot || w.Slot != id) {
		c.clearWatches()
		w = c.openWatchSet()
		w.BindSlot(id)
		w.isFailed = true
		_ = w.reserveKeys([][]byte{key}) // Without a key, EXEC aborts.
	}
}

func handleUnwatch(c *connection, _ *command.Command, _ [][]byte) error {
	c.clearWatches()
	return c.queueStatus("OK")
}

func (c *connection) clearWatches() {
	c.watches.dropReference()
	c.watches = nil
}
