package router

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/rpc/api"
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

// cachedScript is guarded by the mutex of its cache, except for body.
type cachedScript struct {
	body        []byte
	deliveredAt map[api.ShardID]time.Time
	// isValid is set once a shard has compiled the script.
	isValid    bool
	isExported bool
}

// addScript evicts random scripts to make room. It returns nil for a body that no shard accepts.
func (s *scriptCache) addScript(body []byte) *cachedScript {
	if len(body) > maxCachedScriptBytes {
		return nil
	}
	digest := script.ComputeDigest(body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.scripts[digest]; cached != nil {
		return cached
	}
	if s.scripts == nil {
		s.scripts = map[script.Digest]*cachedScript{}
	}
	s.hasNewScripts = true
	s.byteCount += len(body) + scriptOverheadBytes
	for evictedDigest, evicted := range s.scripts {
		if s.byteCount <= maxScriptCacheBytes {
			break
		}
		delete(s.scripts, evictedDigest)
		s.byteCount -= len(evicted.body) + scriptOverheadBytes
	}
	s.scripts[digest] = &cachedScript{body: bytes.Clone(body), deliveredAt: map[api.ShardID]time.Time{}}
	return s.scripts[digest]
}

// exportNewScripts returns each script once.
func (s *scriptCache) exportNewScripts() (exported []scriptState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasNewScripts {
		return nil
	}
	s.hasNewScripts = false
	for _, cached := range s.scripts {
		if !cached.isExported {
			cached.isExported, exported = true, append(exported, scriptState{cached.body, cached.isValid})
		}
	}
	return exported
}

func (s *scriptCache) importScript(state scriptState) {
	cached := s.addScript(state.Body)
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

// replaceDigest rewrites evalArgs, which are args or the part of them that ONCE wraps.
func (s *cachedScript) replaceDigest(evalName string, args, evalArgs [][]byte) [][]byte {
	return slices.Concat(args[:len(args)-len(evalArgs)], [][]byte{[]byte(evalName), s.body}, evalArgs[2:])
}

// prepareScript returns the command to send to slot id, and the script whose body it carries, if any.
func (c *connection) prepareScript(cmd *command.Command, args [][]byte, id slot.ID) ([][]byte, *cachedScript) {
	eval, evalArgs := cmd.UnwrapOnce(args)
	cached, evalName := c.router.scripts.findScriptOf(eval, evalArgs)
	if cached != nil && evalName != "" {
		if shard, _ := c.router.shards.GetOwner(id); c.router.scripts.isDelivered(cached, shard, c.work.now) {
			return args, nil
		}
		args = cached.replaceDigest(evalName, args, evalArgs)
	}
	return args, cached
}

// prepareQueuedScript always sends the body, because some clients do not notice NOSCRIPT inside a transaction.
func (c *connection) prepareQueuedScript(cmd *command.Command, args [][]byte) [][]byte {
	eval, evalArgs := cmd.UnwrapOnce(args)
	cached, evalName := c.router.scripts.findScriptOf(eval, evalArgs)
	if cached == nil || evalName == "" {
		return args
	}
	return cached.replaceDigest(evalName, args, evalArgs)
}
