package router

import (
	"bytes"
	"time"

	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// scriptOrigins has true for each script of a request whose body comes only from the cache, and false if a client's command has it.
// A shard refuses such a copy if it predates SCRIPT FLUSH, which another router may have sent.
type scriptOrigins map[*cachedScript]bool

// addUse accepts nil, and returns the changed map.
func (o scriptOrigins) addUse(use scriptUse) scriptOrigins {
	if use.cached == nil {
		return o
	} else if o == nil {
		o = scriptOrigins{}
	}
	isCopy, isListed := o[use.cached]
	o[use.cached] = use.isCopy && (isCopy || !isListed)
	return o
}

// listCopies omits those beyond wire.MaxScriptCopyCount, which a shard then accepts as it would from a client.
func (s *scriptCache) listCopies(origins scriptOrigins) (copies []shardclient.ScriptCopy) {
	if len(origins) == 0 {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for cached, isCopy := range origins {
		if isCopy && len(copies) < wire.MaxScriptCopyCount {
			copies = append(copies, shardclient.ScriptCopy{SHA: cached.digest[:], ReceivedAt: cached.receivedAt})
		}
	}
	return copies
}

// scriptCopyState is a shardclient.ScriptCopy during a handover, which has no monotonic clock.
type scriptCopyState struct {
	Digest script.Digest
	Age    time.Duration
}

func (s *scriptCache) exportCopies(origins scriptOrigins) (states []scriptCopyState) {
	for _, copied := range s.listCopies(origins) {
		states = append(states, scriptCopyState{script.Digest(copied.SHA), time.Since(copied.ReceivedAt)})
	}
	return states
}

// importCopies undoes exportCopies. A script that has left the cache gets an entry without a body, outside the cache.
func (s *scriptCache) importCopies(states []scriptCopyState) (origins scriptOrigins) {
	for _, state := range states {
		cached, _ := s.findScript(state.Digest[:])
		if cached == nil {
			cached = &cachedScript{digest: state.Digest, receivedAt: time.Now().Add(-state.Age)}
		}
		origins = origins.addUse(scriptUse{cached: cached, isCopy: true})
	}
	return origins
}

// listScriptCopies returns the ScriptCopies of the call for entries.
func (c *connection) listScriptCopies(entries []*entry) []shardclient.ScriptCopy {
	var origins scriptOrigins
	for _, e := range entries {
		if r := &e.Request; !r.script.omitsBody() {
			origins = origins.addUse(r.script)
		}
		for cached, isCopy := range e.Request.transactionScripts {
			origins = origins.addUse(scriptUse{cached: cached, isCopy: isCopy})
		}
	}
	return c.router.scripts.listCopies(origins)
}

// removeRefusedCopies follows the reply to r. SCRIPT EXISTS then reports that the client must send the script again.
// The error names no script, so an uncached one counts as its cause.
func (s *scriptCache) removeRefusedCopies(r *request) {
	if r.hasUncachedScript || !isErrorReply(r.reply) || !bytes.Contains(r.reply, []byte("NOSCRIPT")) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.script.isCopy && !r.script.omitsBody() {
		s.removeScriptLocked(r.script.cached)
	}
	for cached, isCopy := range r.transactionScripts {
		if isCopy {
			s.removeScriptLocked(cached)
		}
	}
}
