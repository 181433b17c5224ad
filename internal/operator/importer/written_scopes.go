package importer

import (
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// maxGuessedKeyBytes bounds the arguments of an unknown command that are taken for keys.
const maxGuessedKeyBytes = 64 << 10

// nameLayout locates the fields or members that a command writes: every stride-th argument, from
// the one that is lastOffset before the last back to that after the key.
type nameLayout struct{ stride, lastOffset int }

// nameLayoutsByCommand has the commands that change only the elements that they name. A stride of 0
// means that they name none, and change only the expiry time or remove a range of a sorted set.
var nameLayoutsByCommand = map[string]nameLayout{
	"hset": {2, 1}, "hmset": {2, 1}, "hsetnx": {2, 1}, "hincrby": {2, 1}, "hincrbyfloat": {2, 1}, "hdel": {1, 0},
	"hsetex": {2, 1}, "hgetex": {1, 0}, "hgetdel": {1, 0}, "hpexpireat": {1, 0}, "hpersist": {1, 0},
	"sadd": {1, 0}, "srem": {1, 0}, "zadd": {2, 0}, "zincrby": {2, 0}, "zrem": {1, 0}, "geoadd": {3, 0},
	"zpopmin": {}, "zpopmax": {}, "zremrangebyrank": {}, "zremrangebyscore": {}, "zremrangebylex": {}, "pexpireat": {}, "persist": {},
}

// appendWrittenScopes appends what the replicated command args, whose lowercase name is given, may change. It may append
// more than that. The scopes refer to args.
func appendWrittenScopes(scopes []protocol.Scope, name string, args [][]byte) []protocol.Scope {
	if layout, isKnown := nameLayoutsByCommand[name]; isKnown && len(args) > 1 {
		scope := protocol.Scope{Key: args[1]}
		for index := len(args) - 1 - layout.lastOffset; index > 1 && layout.stride > 0; index -= layout.stride {
			scope.Names = append(scope.Names, args[index])
		}
		return append(scopes, scope)
	}
	switch {
	case isKeylessCommand(name):
		return scopes
	case len(args) > 2 && slices.Contains([]string{"xadd", "xdel", "xtrim", "xack", "xclaim", "xsetid", "xgroup"}, name):
		if name == "xgroup" {
			args = args[1:]
		}
		return append(scopes, protocol.Scope{Key: args[1], Names: slices.DeleteFunc(slices.Clone(args[2:]), func(argument []byte) bool { return !isEntryID(argument) })})
	case len(args) == 4 && name == "smove":
		return append(scopes, protocol.Scope{Key: args[1], Names: args[3:]}, protocol.Scope{Key: args[2], Names: args[3:]})
	case len(args) > 1 && strings.HasSuffix(name, "store"): // The other keys are only read.
		return append(scopes, protocol.Scope{Key: args[1], IsWhole: true})
	}
	// The importer skips a command that slotkv lacks, and any of its arguments may be a key.
	keys := slices.DeleteFunc(slices.Clone(args[1:]), func(argument []byte) bool { return len(argument) > maxGuessedKeyBytes })
	if row, err := command.LookupImportable(args); err == nil {
		keys = row.AppendKeys(nil, args)
	}
	for _, key := range keys {
		scopes = append(scopes, protocol.Scope{Key: key, IsWhole: true})
	}
	return scopes
}

// isKeylessCommand reports whether a replicated command with that lowercase name changes no single key.
func isKeylessCommand(name string) bool {
	switch name {
	case "ping", "replconf", "publish", "spublish", "select", "multi", "exec", "cluster", "trimslots", "function":
		return true
	}
	return false
}

func isEntryID(argument []byte) bool {
	_, isValid := stream.ParseID(argument, 0)
	return isValid
}

// writtenScopes collects what a part of the replication stream may change.
type writtenScopes struct {
	scopes []protocol.Scope
	// changesAllKeys is set by SWAPDB, which the importer can only skip.
	changesAllKeys bool
}

func (w *writtenScopes) addCommand(args [][]byte) {
	name := strings.ToLower(string(args[0]))
	w.scopes, w.changesAllKeys = appendWrittenScopes(w.scopes, name, args), w.changesAllKeys || name == "swapdb"
}

func (w *writtenScopes) recordInto(comparison *protocol.Comparison) {
	if comparison.RecordWrites(w.scopes...); w.changesAllKeys {
		comparison.Reset()
	}
}
