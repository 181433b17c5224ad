package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxPrefetchedKeys bounds the work for one command.
const maxPrefetchedKeys = 64

// getNameIndex returns the index of the argument that names the first field or member which a command looks up, or 0.
func getNameIndex(commandName string) int {
	switch commandName {
	case "hget", "hmget", "hexists", "hstrlen", "hset", "hmset", "hsetnx", "hdel", "hincrby", "hincrbyfloat",
		"sismember", "smismember", "sadd", "srem", "zscore", "zmscore", "zrank", "zrevrank", "zrem":
		return 2
	case "zincrby", "zadd":
		return 3
	}
	return 0
}

// Prefetch loads what the command will probably read for args, which must have passed Lookup. It
// reports false if it has left a read to the device.
func (c *Command) Prefetch(p *storage.Prefetcher, args [][]byte) (isReady bool) {
	if index := getNameIndex(c.Name); index != 0 {
		return keyspace.PrefetchKey(p, args[1], args[index])
	}
	var buffer [8][]byte
	keys, program := c.Keys.appendPositional(buffer[:0], args), c.findCompiledProgram(args)
	isReady = true
	for index, key := range keys[:min(len(keys), maxPrefetchedKeys)] {
		var name []byte
		if program != nil {
			name = predictName(program, index+1, args[3+len(keys):])
		}
		isReady = keyspace.PrefetchKey(p, key, name) && isReady
	}
	return isReady
}

func (c *Command) findCompiledProgram(args [][]byte) *script.Program {
	switch c.Name {
	case "evalsha", "evalsha_ro":
		digest, _ := script.ParseDigest(args[1])
		return compiledScripts.Find(digest)
	case "eval", "eval_ro":
		if len(args[1]) < script.LargeBodyBytes {
			return compiledScripts.Find(script.ComputeDigest(args[1]))
		}
	}
	return nil
}

// predictName returns the first of arguments that program passes as a field or member of KEYS[keyNumber], or nil.
func predictName(program *script.Program, keyNumber int, arguments [][]byte) []byte {
	for _, call := range program.ListCommandCalls() {
		if call.KeyNumber == keyNumber {
			if number := call.ArgumentNumbers[getNameIndex(call.CommandName)]; number > 0 && number <= len(arguments) {
				return arguments[number-1]
			}
		}
	}
	return nil
}
