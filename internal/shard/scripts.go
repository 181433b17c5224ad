package shard

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/slotkv/slotkv/internal/storage"
)

// maxScriptBytes bounds the scripts of a shard, which every migration carries.
const maxScriptBytes = 32 << 20

var errTooManyScripts = fmt.Errorf("ERR the shard's scripts would exceed %d bytes; run SCRIPT FLUSH", maxScriptBytes)

// scriptCache lets EVALSHA skip the lock of storage.ScriptSlot, which maps a SHA-1 to its script.
// It changes only under that lock.
type scriptCache struct {
	bodies sync.Map // SHA-1 to []byte
	// storedBytes is counted at the tenure's first StoreScript, and omits later imports.
	storedBytes int
	isCounted   bool
}

// accessScripts runs one transaction on storage.ScriptSlot. Its effects precede the ticket of the
// calling request.
func (l *Leader) accessScripts(run func(*storage.Txn) error) error {
	state := &l.slots[storage.ScriptSlot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if l.hasEnded() {
		return errHeld
	}
	var txn storage.Txn
	l.overlay.Begin(&txn, storage.ScriptSlot)
	defer txn.End()
	if err := run(&txn); err != nil {
		return err
	}
	if len(txn.GetEffects()) > 0 {
		l.submitTransaction(state, &txn)
	}
	return nil
}

// LookupScript implements command.Host.
func (x *execution) LookupScript(sha string) (body []byte, isFound bool) {
	cache := &x.leader.scripts
	if cached, isCached := cache.bodies.Load(sha); isCached {
		return cached.([]byte), true
	}
	// An error means that the tenure has ended, so the request's ticket will not be confirmed.
	_ = x.leader.accessScripts(func(txn *storage.Txn) error {
		if body, isFound = txn.Get([]byte(sha)); isFound {
			body = bytes.Clone(body)
			cache.bodies.Store(string([]byte(sha)), body)
		}
		return nil
	})
	return body, isFound
}

// StoreScript implements command.Host. A new script waits while any slot is held, because the last
// changes that a migration sends precede its hold.
func (x *execution) StoreScript(sha string, body []byte) error {
	if _, isStored := x.LookupScript(sha); isStored {
		return nil
	}
	cache := &x.leader.scripts
	return x.leader.accessScripts(func(txn *storage.Txn) error {
		if x.leader.heldSlotCount.Load() > 0 {
			x.isScriptLoadHeld = true
			return errHeld
		}
		if !cache.isCounted {
			cache.storedBytes, cache.isCounted = countBytes(txn), true
		}
		if cache.storedBytes+len(sha)+len(body) > maxScriptBytes {
			return errTooManyScripts
		}
		cache.storedBytes += len(sha) + len(body)
		txn.Put([]byte(sha), body)
		return nil
	})
}

// FlushScripts implements command.Host.
func (x *execution) FlushScripts() error {
	cache := &x.leader.scripts
	return x.leader.accessScripts(func(txn *storage.Txn) error {
		cache.bodies.Clear()
		cache.storedBytes = 0
		txn.DeleteRange(nil, nil)
		return nil
	})
}

func countBytes(reader storage.Reader) (byteCount int) {
	iterator := reader.NewIterator(nil, nil)
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		byteCount += len(iterator.Key()) + len(iterator.Value())
	}
	return byteCount
}
