package router

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	maxScriptCacheBytes  = 32 << 20
	maxCachedScriptBytes = 1 << 20
	// scriptOverheadBytes estimates a cachedScript without its body.
	scriptOverheadBytes = 1 << 10
	// scriptRedeliveryInterval bounds the time for which a shard that has evicted a script answers NOSCRIPT.
	scriptRedeliveryInterval = time.Second
)

// scriptCache holds the scripts that clients have sent. A client takes the router for one server, so after EVAL it expects
// EVALSHA to work on any key. The router therefore turns EVALSHA into EVAL for a shard that may lack the script.
type scriptCache struct {
	mutex     sync.RWMutex
	scripts   map[script.Digest]*cachedScript
	byteCount int
	// hasNewScripts is set while a script has not been exported.
	hasNewScripts bool
}

// cachedScript is guarded by the mutex of its cache, except for digest and body.
type cachedScript struct {
	digest script.Digest
	body   []byte
	// receivedAt is when a client last sent the body.
	receivedAt  time.Time
	deliveredAt map[api.ShardID]time.Time
	// isValid is set once a shard has compiled the script.
	isValid    bool
	isExported bool
}

// addScript evicts random scripts to make room. It returns nil for a body that no shard accepts.
func (s *scriptCache) addScript(body []byte) *cachedScript { return s.addScriptAt(body, time.Now()) }

func (s *scriptCache) addScriptAt(body []byte, receivedAt time.Time) *cachedScript {
	if len(body) > maxCachedScriptBytes {
		return nil
	}
	digest := script.ComputeDigest(body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasNewScripts = true
	if cached := s.scripts[digest]; cached != nil {
		if receivedAt.After(cached.receivedAt) {
			cached.receivedAt, cached.isExported = receivedAt, false
		}
		return cached
	}
	if s.scripts == nil {
		s.scripts = map[script.Digest]*cachedScript{}
	}
	s.byteCount += len(body) + scriptOverheadBytes
	for _, evicted := range s.scripts {
		if s.byteCount <= maxScriptCacheBytes {
			break
		}
		s.removeScriptLocked(evicted)
	}
	s.scripts[digest] = &cachedScript{digest: digest, body: bytes.Clone(body), receivedAt: receivedAt, deliveredAt: map[api.ShardID]time.Time{}}
	return s.scripts[digest]
}

func (s *scriptCache) removeScriptLocked(cached *cachedScript) {
	if s.scripts[cached.digest] == cached {
		delete(s.scripts, cached.digest)
		s.byteCount -= len(cached.body) + scriptOverheadBytes
	}
}

// exportNewScripts returns each script that a client has sent since the previous call.
func (s *scriptCache) exportNewScripts() (exported []scriptState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasNewScripts {
		return nil
	}
	s.hasNewScripts = false
	for _, cached := range s.scripts {
		if !cached.isExported {
			cached.isExported, exported = true, append(exported, scriptState{cached.body, cached.isValid, time.Since(cached.receivedAt)})
		}
	}
	return exported
}

func (s *scriptCache) importScript(state scriptState) {
	cached := s.addScriptAt(state.Body, time.Now().Add(-state.Age))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached != nil && state.IsValid {
		cached.isValid = true
	}
}

// findScript takes the hexadecimal digest, and returns nil for an unknown one.
func (s *scriptCache) findScript(sha []byte) (_ *cachedScript, isValid bool) {
	digest, isDigest := script.ParseDigest(sha)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if cached := s.scripts[digest]; isDigest && cached != nil {
		return cached, cached.isValid
	}
	return nil, false
}

func (s *scriptCache) isDelivered(cached *cachedScript, shard api.ShardID, now time.Time) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return now.Sub(cached.deliveredAt[shard]) < scriptRedeliveryInterval
}

func (s *scriptCache) recordDelivery(cached *cachedScript, shard api.ShardID, now time.Time, hasSucceeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasSucceeded {
		cached.deliveredAt[shard], cached.isValid = now, true
	}
}

func (s *scriptCache) removeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scripts, s.byteCount = nil, 0
}

func isScriptCommand(cmd *command.Command) bool { return cmd.Group == "scripting" }

// findScriptOf returns the script of any form of EVAL, and for EVALSHA the name of the form that takes the body.
func (s *scriptCache) findScriptOf(cmd *command.Command, args [][]byte) (cached *cachedScript, evalName string) {
	switch cmd.FullName {
	case "eval", "eval_ro":
		return s.addScript(args[1]), ""
	case "evalsha":
		evalName = "eval"
	case "evalsha_ro":
		evalName = "eval_ro"
	default:
		return nil, ""
	}
	cached, _ = s.findScript(args[1])
	return cached, evalName
}

// scriptUse is the script of a command. The zero value has none.
type scriptUse struct {
	cached *cachedScript
	// evalName is set while the command has only the digest. It replaces the argument at nameIndex, which follows those of ONCE.
	evalName  string
	nameIndex int
	// isCopy is set if the client has sent only the digest.
	isCopy bool
}

func (s *scriptCache) findScriptUse(cmd *command.Command, args [][]byte) scriptUse {
	eval, evalArgs := cmd.UnwrapOnce(args)
	if cached, evalName := s.findScriptOf(eval, evalArgs); cached != nil {
		return scriptUse{cached, evalName, len(args) - len(evalArgs), evalName != ""}
	}
	return scriptUse{}
}

func (u scriptUse) omitsBody() bool { return u.evalName != "" }

func (u scriptUse) replaceDigest(args [][]byte) [][]byte {
	return slices.Concat(args[:u.nameIndex], [][]byte{[]byte(u.evalName), u.cached.body}, args[u.nameIndex+2:])
}

// attachScriptBody precedes each submission of e, whose slot may have moved since the last one. Large bodies take at most half of
// client memory, because a flood of small requests would otherwise hold a copy each.
func (c *connection) attachScriptBody(e *entry) {
	r := &e.Request
	if !r.script.omitsBody() || len(r.script.cached.body) > maxUnrefusedBytes && c.router.memory.IsUnderPressure() {
		return
	}
	if shard, _ := c.router.shards.GetOwner(e.Slot); !c.router.scripts.isDelivered(r.script.cached, shard, c.work.now) {
		r.payload, r.script.evalName = wire.AppendCommand(nil, r.script.replaceDigest(decodeCommand(r.payload))...), ""
		c.work.inputMemory.Grow(-r.inputBytes)
		c.work.chargeInput(r)
	}
}

// prepareQueuedScript sends the body until the transaction has stored it, because some clients do not notice NOSCRIPT inside one.
// A read-only script may run on a follower, and one inside ONCE may not run.
func (c *connection) prepareQueuedScript(cmd *command.Command, args [][]byte) [][]byte {
	t, use := c.transaction, c.router.scripts.findScriptUse(cmd, args)
	t.scripts = t.scripts.addUse(use)
	t.hasUncachedScript = t.hasUncachedScript || use.cached == nil && cmd.FindScript(args) != nil
	if use.cached == nil || t.storedScripts[use.cached] {
		return args
	}
	if use.nameIndex == 0 && !cmd.Has(command.ReadOnly) {
		if t.storedScripts == nil {
			t.storedScripts = map[*cachedScript]bool{}
		}
		t.storedScripts[use.cached] = true
	}
	if use.omitsBody() {
		return use.replaceDigest(args)
	}
	return args
}
