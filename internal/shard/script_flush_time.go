package shard

import (
	"encoding/binary"
	"time"

	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// scriptFlushTimeKey, in storage.MetadataSlot, holds the Unix microsecond of the last SCRIPT FLUSH. Every release applies it like any other put.
var scriptFlushTimeKey = []byte("last_script_flush")

func (s *Shard) toAgreedMicros(t time.Time) int64 { return s.clock.CorrectTime(t).UnixMicro() }

// commitScriptFlushTime precedes the deletion of the scripts, so that no router's older copy is stored after it.
func (x *execution) commitScriptFlushTime() error {
	x.prepareNetworkWait()
	value := binary.BigEndian.AppendUint64(nil, uint64(x.leader.shard.toAgreedMicros(time.Now())))
	put := effects.AppendPut(nil, storage.MetadataSlot, scriptFlushTimeKey, value)
	_, err := x.leader.ProposeAndWait(x.leader.Context(), append(appendEntryHeader(nil, kindEffects), put...))
	return err
}

// ReadScriptFlushTime returns the time of the last SCRIPT FLUSH on the scale of time.Now. It is zero if there was none, or if the
// clocks have gone back behind it. It must be called from Request.Run.
func (s *Shard) ReadScriptFlushTime() time.Time {
	value, isFound := s.store.Get(storage.MetadataSlot, scriptFlushTimeKey)
	if !isFound {
		return time.Time{}
	}
	now := time.Now()
	ageMicros := s.toAgreedMicros(now) - int64(binary.BigEndian.Uint64(value))
	if ageMicros < 0 {
		return time.Time{}
	}
	return now.Add(-time.Duration(ageMicros) * time.Microsecond)
}
