package compat

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
)

const maxUnloadedScriptCount = 64

// UnloadedScripts holds the scripts of a connection's transactions that did not run, for a client with SendsScriptOnce.
// Its zero value is empty.
type UnloadedScripts struct {
	bodies map[script.Digest][]byte
	memory membudget.Reservation
}

// RestoreBody turns EVALSHA of an unloaded script into EVAL.
func (u *UnloadedScripts) RestoreBody(cmd *command.Command, args [][]byte) (*command.Command, [][]byte) {
	if len(u.bodies) == 0 || cmd.Name != "evalsha" {
		return cmd, args
	}
	if digest, isValid := script.ParseDigest(args[1]); isValid && u.bodies[digest] != nil {
		args = slices.Concat([][]byte{[]byte("eval"), u.bodies[digest]}, args[2:])
		cmd = command.FindByFullName(args[0])
	}
	return cmd, args
}

// RecordTransaction follows the EXEC of queue. It charges the scripts that it keeps to budget.
func (u *UnloadedScripts) RecordTransaction(queue *commandqueue.Queue, hasRun bool, budget *membudget.Budget) {
	if hasRun && len(u.bodies) == 0 {
		return
	}
	u.memory.Budget = budget
	for index, args := range queue.IterateArguments() {
		if queue.Commands[index].Name != "eval" {
			continue
		}
		digest := script.ComputeDigest(args[1])
		switch _, isKept := u.bodies[digest]; {
		case hasRun && isKept:
			delete(u.bodies, digest)
			u.memory.Grow(-len(args[1]))
		case !hasRun && !isKept && len(u.bodies) < maxUnloadedScriptCount && !budget.IsUnderPressure() && u.memory.TryGrow(len(args[1])):
			if u.bodies == nil {
				u.bodies = map[script.Digest][]byte{}
			}
			u.bodies[digest] = bytes.Clone(args[1])
		}
	}
}

// Release drops all scripts.
func (u *UnloadedScripts) Release() {
	u.memory.Release()
	u.bodies = nil
}
