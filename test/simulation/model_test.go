package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The keys of a group, as the model names them. The first letter is the hash tag, and the rest implies the type.
var (
	stringKeys  = []string{"a:string", "b:string"}
	counterKeys = []string{"a:counter", "b:counter"}
	listKeys    = []string{"a:list", "b:list"}
	hashKeys    = []string{"a:hash", "b:hash"}
	groupKeys   = slices.Concat(stringKeys, counterKeys, listKeys, hashKeys, []string{sortedSetKey, leaseKey, anchorKey, phantomKey})
)

const (
	sortedSetKey = "a:zset"
	// leaseKey is the only key with an expiry.
	leaseKey = "b:lease"
	// Outside a transaction, anchorKey always exists and phantomKey never does.
	anchorKey, phantomKey = "a:anchor", "b:phantom"

	// groupKeyCount includes streamKey, which its feature adds.
	groupKeyCount = 13

	nilReply, okReply, errorReply = "nil", "OK", "error"
)

// groupState is the reference implementation of the commands that the clients send.
type groupState struct {
	// values holds "" for a missing key, and the elements of a collection separated by spaces.
	values            [groupKeyCount]string
	leaseExpiryMillis int64
	consumers         consumerGroup
	// watchedKeys has a bit for each key that a client watches and that nobody has modified since.
	watchedKeys [maxClientCount]uint16
}

func (s *groupState) getValue(key string) string { return s.values[slices.Index(groupKeys, key)] }

func (s *groupState) setValue(key, value string) {
	index := slices.Index(groupKeys, key)
	if s.values[index] != value {
		for client := range s.watchedKeys {
			s.watchedKeys[client] &^= 1 << index
		}
	}
	if s.values[index] = value; key == leaseKey {
		s.leaseExpiryMillis = 0
	}
}

func (s *groupState) getList(key string) []string { return strings.Fields(s.getValue(key)) }

func (s *groupState) getHash(key string) map[string]string {
	fields := map[string]string{}
	for pair := range slices.Chunk(s.getList(key), 2) {
		fields[pair[0]] = pair[1]
	}
	return fields
}

func (s *groupState) setHash(key string, fields map[string]string) {
	s.setValue(key, strings.Join(flattenSorted(fields), " "))
}

func flattenSorted(fields map[string]string) (elements []string) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		elements = append(elements, name, fields[name])
	}
	return elements
}

func formatOptional(value string) string {
	if value == "" {
		return nilReply
	}
	return value
}

func formatArray(elements []string) string { return "[" + strings.Join(elements, " ") + "]" }

func formatBool(value bool) string {
	if value {
		return "1"
	}
	return "0"
}

// applyOperation returns the reply of o. An operation that fails changes nothing.
func (s *groupState) applyOperation(o *operation) (reply string) {
	if o.watchedKey != "" {
		bit := uint16(1) << slices.Index(groupKeys, o.watchedKey)
		if o.commands == nil {
			s.watchedKeys[o.client] = bit
			return okReply
		}
		isUnmodified := s.watchedKeys[o.client] == bit
		if s.watchedKeys[o.client] = 0; !isUnmodified {
			return nilReply
		}
	}
	next := *s
	var replies []string
	for _, command := range o.commands {
		if replies = append(replies, next.applyCommand(command)); replies[len(replies)-1] == errorReply {
			return errorReply
		}
	}
	if *s = next; o.form == plainForm {
		return replies[0]
	}
	return formatArray(replies)
}

// applyCommand returns the reply in the form of formatReply.
func (s *groupState) applyCommand(command []string) (reply string) {
	name, key, arguments := command[0], command[1], command[2:]
	if name == "FLUSHALL" {
		for _, key := range groupKeys {
			s.setValue(key, "")
		}
		s.consumers = consumerGroup{}
		return okReply
	}
	if added, exists := modelCommands[name]; exists {
		next := *s // The indirect call would move every caller's state to the heap.
		reply = added.apply(&next, command)
		*s = next
		return reply
	}
	value := s.getValue(key)
	switch name {
	case "GET":
		return formatOptional(value)
	case "MGET":
		return formatArray([]string{formatOptional(value), formatOptional(s.getValue(arguments[0]))})
	case "SET":
		if s.setValue(key, arguments[0]); len(arguments) > 1 {
			s.leaseExpiryMillis, _ = strconv.ParseInt(arguments[2], 10, 64)
		}
		return okReply
	case "MSET":
		s.setValue(key, arguments[0])
		s.setValue(arguments[1], arguments[2])
		return okReply
	case "GETDEL":
		s.setValue(key, "")
		return formatOptional(value)
	case "EXISTS":
		return formatBool(value != "")
	case "DEL":
		s.setValue(key, "")
		return formatBool(value != "")
	case "PERSIST":
		hasExpiry := s.leaseExpiryMillis != 0
		s.leaseExpiryMillis = 0
		return formatBool(hasExpiry)
	case "COPY":
		if value != "" {
			s.setValue(arguments[0], value)
		}
		return formatBool(value != "")
	case "RENAME":
		if value == "" {
			return errorReply
		}
		s.setValue(arguments[0], value)
		s.setValue(key, "")
		return okReply
	case "INCRBY":
		current, _ := strconv.Atoi(value)
		increment, err := strconv.Atoi(arguments[0])
		if err != nil {
			return errorReply
		}
		s.setValue(key, strconv.Itoa(current+increment))
		return s.getValue(key)
	case "RPUSH":
		s.setValue(key, strings.Join(append(s.getList(key), arguments...), " "))
		return strconv.Itoa(len(s.getList(key)))
	case "LPOP", "BLPOP":
		first, rest, _ := strings.Cut(value, " ")
		s.setValue(key, rest)
		return formatOptional(first)
	case "LRANGE", "HGETALL", "ZRANGE":
		return "[" + value + "]"
	case "HGET", "ZSCORE":
		return formatOptional(s.getHash(key)[arguments[0]])
	case "HSET", "ZADD":
		fields := s.getHash(key)
		previousCount := len(fields)
		for pair := range slices.Chunk(arguments, 2) {
			if name == "ZADD" {
				fields[pair[1]] = pair[0]
			} else {
				fields[pair[0]] = pair[1]
			}
		}
		s.setHash(key, fields)
		return strconv.Itoa(len(fields) - previousCount)
	case "HDEL", "ZREM":
		fields := s.getHash(key)
		_, exists := fields[arguments[0]]
		delete(fields, arguments[0])
		s.setHash(key, fields)
		return formatBool(exists)
	}
	panic(fmt.Sprintf("the model lacks the command %s", name))
}

func isReadCommand(command []string) bool {
	return modelCommands[command[0]].isRead ||
		slices.Contains([]string{"GET", "MGET", "EXISTS", "LRANGE", "HGETALL", "HGET", "ZRANGE", "ZSCORE"}, command[0])
}
