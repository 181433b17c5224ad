package command

import (
	"iter"
	"slices"
	"strings"
)

// Authorizer holds the rights of the user of a request.
type Authorizer interface {
	// Authorize returns a Denial unless the user may run command with args, which must have passed Lookup.
	Authorize(command *Command, args [][]byte) error
	MayReadKey(key []byte) bool
	// MayReadEveryKey covers reads of keys that no argument names.
	MayReadEveryKey() bool
	GetUserName() string
}

// Denial is the error of an Authorizer.
type Denial struct{ Reason string }

func (d Denial) Error() string { return "NOPERM " + d.Reason }

// KeyAccess is what a command does with a key. The zero value reveals only metadata, such as the key's existence or length.
type KeyAccess uint8

// The kinds of access, as in the key patterns %R~ and %W~ of Redis.
const (
	ReadAccess KeyAccess = 1 << iota
	WriteAccess
	FullAccess = ReadAccess | WriteAccess
)

// keyAccessPair has the access to the first key of a command, and that to each further key.
type keyAccessPair [2]KeyAccess

// keyAccessByName lists the commands that need less than ReadAccess for a read and FullAccess for a write.
var keyAccessByName = func() map[string]keyAccessPair {
	accesses := map[string]keyAccessPair{}
	for pair, names := range map[keyAccessPair]string{
		{0, 0}: "exists hexists hlen hstrlen llen memory|usage object|encoding object|freq object|idletime object|refcount scard sismember " +
			"strlen touch type watch xlen zcard",
		{WriteAccess, WriteAccess}: "append del delifeq expire expireat geoadd hdel hexpire hexpireat hmset hpersist hpexpire hpexpireat hset " +
			"hsetex hsetnx linsert lpush lpushx lrem lset ltrim mset msetex msetnx persist pexpire pexpireat pfadd psetex restore restore-asking " +
			"rpush rpushx sadd set setex setnx setrange srem unlink xack xadd xautoclaim xclaim xdel xgroup|create xgroup|createconsumer " +
			"xgroup|delconsumer xgroup|destroy xgroup|setid xsetid xtrim zadd zrem zremrangebylex zremrangebyrank zremrangebyscore",
		{WriteAccess, ReadAccess}: "bitop geosearchstore sdiffstore sinterstore sunionstore zdiffstore zinterstore zrangestore zunionstore",
		{ReadAccess, WriteAccess}: "copy georadius georadiusbymember sort",
		{FullAccess, WriteAccess}: "blmove brpoplpush lmove rename renamenx rpoplpush smove",
		{FullAccess, ReadAccess}:  "pfmerge",
		{ReadAccess, ReadAccess}:  "xreadgroup",
	} {
		for _, name := range strings.Fields(names) {
			accesses[name] = pair
		}
	}
	return accesses
}()

func (c *Command) getKeyAccess(args [][]byte) keyAccessPair {
	hasKeyword := func(options [][]byte, keyword string) bool {
		return slices.ContainsFunc(options, func(option []byte) bool { return IsKeyword(option, keyword) })
	}
	switch pair, isListed := keyAccessByName[c.FullName]; {
	case c.FullName == "set" && hasKeyword(args[3:], "get"):
		return keyAccessPair{FullAccess}
	case c.FullName == "bitfield" && !hasKeyword(args[2:], "set") && !hasKeyword(args[2:], "incrby"):
		return keyAccessPair{ReadAccess}
	case isListed:
		return pair
	case c.Has(ReadOnly):
		return keyAccessPair{ReadAccess, ReadAccess}
	default:
		return keyAccessPair{FullAccess, FullAccess}
	}
}

// IterateKeyAccess yields each key among args with the access that it needs. For ONCE that is the token, and not the wrapped command.
func (c *Command) IterateKeyAccess(args [][]byte) iter.Seq2[[]byte, KeyAccess] {
	return func(yield func([]byte, KeyAccess) bool) {
		switch {
		case c.Has(PubSub):
		case c == onceCommand:
			yield(args[1], WriteAccess)
		case c.Keys.First == 1 && c.Keys.Last == 1 && !c.Keys.isMovable():
			yield(args[1], c.getKeyAccess(args)[0])
		default:
			pair := c.getKeyAccess(args)
			for index, key := range c.AppendKeys(nil, args) {
				if !yield(key, pair[min(index, 1)]) {
					return
				}
			}
		}
	}
}

// SelectChannels returns the channels, or the patterns of channels, that the command publishes on or subscribes to.
func (c *Command) SelectChannels(args [][]byte) (channels [][]byte, arePatterns bool) {
	switch c.FullName {
	case "publish", "spublish":
		return args[1:2], false
	case "subscribe", "ssubscribe":
		return args[1:], false
	case "psubscribe":
		return args[1:], true
	default:
		return nil, false
	}
}
