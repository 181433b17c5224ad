package server

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/server/compat"
)

const maxUnloadedScriptCount = 64

// unloadedScripts holds the scripts of a connection's transactions that did not run. ioredis sends a script only
// once on each connection, and does not notice NOSCRIPT inside a transaction.
type unloadedScripts struct {
	bodies map[script.Digest][]byte
	memory membudget.Reservation
}

// updateUnloadedScripts follows EXEC.
func (c *client) updateUnloadedScripts() {
	t := &c.transaction
	if t.queue == nil || t.hasRun && c.unloadedScripts == nil || !c.hasBehavior(compat.SendsScriptOnce) {
		return
	}
	if c.unloadedScripts == nil {
		c.unloadedScripts = &unloadedScripts{bodies: map[script.Digest][]byte{}, memory: membudget.Reservation{Budget: &c.server.watchBudget}}
	}
	unloaded := c.unloadedScripts
	for index, args := range t.queue.iterateArguments() {
		if t.queue.commands[index].FullName != "eval" {
			continue
		}
		digest := script.ComputeDigest(args[1])
		switch _, isKept := unloaded.bodies[digest]; {
		case t.hasRun && isKept:
			delete(unloaded.bodies, digest)
			unloaded.memory.Grow(-len(args[1]))
		case !t.hasRun && !isKept && len(unloaded.bodies) < maxUnloadedScriptCount && !c.server.watchBudget.IsUnderPressure() && unloaded.memory.TryGrow(len(args[1])):
			unloaded.bodies[digest] = bytes.Clone(args[1])
		}
	}
	if len(unloaded.bodies) == 0 {
		c.unloadedScripts = nil
	}
}

// restoreBody turns EVALSHA of an unloaded script into EVAL. It accepts a nil receiver.
func (u *unloadedScripts) restoreBody(cmd *command.Command, args [][]byte) (*command.Command, [][]byte) {
	if u == nil || cmd.FullName != "evalsha" {
		return cmd, args
	}
	if digest, isValid := script.ParseDigest(args[1]); isValid && u.bodies[digest] != nil {
		args = slices.Concat([][]byte{[]byte("eval"), u.bodies[digest]}, args[2:])
		cmd = command.FindByFullName(args[0])
	}
	return cmd, args
}

func (c *client) releaseUnloadedScripts() {
	if c.unloadedScripts != nil {
		c.unloadedScripts.memory.Release()
		c.unloadedScripts = nil
	}
}
