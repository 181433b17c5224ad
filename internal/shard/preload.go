package shard

import (
	"bytes"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// MinPreloadDiskWait tells a read of the device from one of the page cache, which costs less
	// than running a command twice.
	MinPreloadDiskWait = 80 * time.Microsecond
	// maxPreloadCount bounds the goroutines that preload for all connections.
	maxPreloadCount = 32
)

// Preload runs a command in the background and discards its reply and effects, so that what it reads
// is cached when it runs in its turn. That overlaps the disk reads of a pipeline. It copies args and
// never blocks.
func (s *Shard) Preload(definition *command.Command, args [][]byte) {
	leader := s.GetLeader()
	if leader == nil || definition.Scope != command.ScopeSlot || definition.Handler == nil {
		return
	}
	id, hasKeys, err := definition.FindSlot(args)
	if err != nil || !hasKeys {
		return
	}
	if s.preloadCount.Add(1) > maxPreloadCount {
		s.preloadCount.Add(-1)
		return
	}
	copied := make([][]byte, len(args))
	for index, argument := range args {
		copied[index] = bytes.Clone(argument)
	}
	go func() {
		defer s.preloadCount.Add(-1)
		// A nested command neither blocks, streams nor commits in parts.
		c := s.newMeteredContext(resp.Protocol2)
		defer c.Meter.Release()
		c.IsNested = true
		x := beginExecution(c, leader)
		defer x.end()
		x.runOnSlot(c, &Request{Slot: id, Key: definition.AppendKeys(nil, copied)[0], IsImporter: definition.Has(command.Importer), isPreload: true, Run: func(c *command.Context) error {
			return runMetered(c, definition, copied)
		}})
	}()
}

func (x *execution) isPreload() bool { return x.request != nil && x.request.isPreload }
