package command

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// eventRule derives the events of a command from the keys that it has changed. A key that it has deleted gets
// keyspace.EventDelete, and no other event unless removesElements.
type eventRule struct {
	// name is that of the command if it is empty.
	name string
	// listNames replaces name for a command whose events depend on its arguments.
	listNames       func(args [][]byte, key []byte) []string
	removesElements bool
	listFields      func(args [][]byte) (fields [][]byte, stride int)
}

var eventRules = buildEventRules(map[string]eventRule{
	"getset setnx mset msetnx bitop": {name: "set"},
	"set":                            {listNames: listSetEvents},
	"setex psetex":                   {listNames: func([][]byte, []byte) []string { return expiringSetEvents }},
	"msetex":                         {name: "set"},
	"incr decr decrby":               {name: "incrby"},
	"bitfield":                       {name: "setbit"},
	"pfmerge":                        {name: "pfadd"},
	"expireat pexpire pexpireat":     {name: "expire"},
	"getex":                          {listNames: selectByKeyword("persist", 2, "persist", "expire")},
	"rename renamenx":                {listNames: listRenameEvents, removesElements: true},
	"copy":                           {name: "copy_to"},
	"sort":                           {name: "sortstore"},
	"restore-asking importslot|write importslot|load importslot|stream": {name: keyspace.EventRestore},

	"lpushx":               {name: "lpush"},
	"rpushx":               {name: "rpush"},
	"lpop blpop":           {name: "lpop", removesElements: true},
	"rpop brpop":           {name: "rpop", removesElements: true},
	"lmpop blmpop":         {listNames: listMultiPopEvents, removesElements: true},
	"lmove blmove":         {listNames: listMoveEvents, removesElements: true},
	"rpoplpush brpoplpush": {listNames: func(args [][]byte, key []byte) []string { return selectByKey(args, key, "rpop", "lpush") }, removesElements: true},

	"hset hmset hsetnx":                     {name: "hset", listFields: listArguments(2, 2)},
	"hincrby hincrbyfloat":                  {listFields: listOneArgument(2)},
	"hdel":                                  {listFields: listArguments(2, 1), removesElements: true},
	"hsetex":                                {name: "hset", listFields: listCountedFields(2), removesElements: true},
	"hgetdel":                               {name: "hdel", listFields: listCountedFields(1), removesElements: true},
	"hpersist":                              {listFields: listCountedFields(1)},
	"hexpire hexpireat hpexpire hpexpireat": {name: "hexpire", listFields: listCountedFields(1), removesElements: true},
	"hgetex":                                {listNames: listGetFieldEvents, listFields: listCountedFields(1), removesElements: true},

	"sadd":      {listFields: listArguments(2, 1)},
	"srem zrem": {listFields: listArguments(2, 1), removesElements: true},
	"smove": {
		listNames:  func(args [][]byte, key []byte) []string { return selectByKey(args, key, "srem", "sadd") },
		listFields: listOneArgument(3), removesElements: true,
	},
	"zadd":                        {listNames: listAddEvents, listFields: listAddedMembers},
	"zincrby":                     {name: "zincr", listFields: listOneArgument(3)},
	"zpopmin bzpopmin":            {name: "zpopmin", removesElements: true},
	"zpopmax bzpopmax":            {name: "zpopmax", removesElements: true},
	"zmpop bzmpop":                {listNames: listMultiPopEvents, removesElements: true},
	"georadius georadiusbymember": {name: "georadiusstore"},
	"lrem ltrim spop zremrangebylex zremrangebyrank zremrangebyscore": {removesElements: true},
})

func buildEventRules(rulesByNames map[string]eventRule) map[string]*eventRule {
	rules := map[string]*eventRule{}
	for names, rule := range rulesByNames {
		for name := range strings.FieldsSeq(names) {
			rules[name] = &rule
		}
	}
	return rules
}

// addEvents names the writes of command from index first on. Those of nested commands have their names already.
func (c *Context) addEvents(command *Command, args [][]byte, first int) {
	rule := eventRules[command.FullName]
	if rule == nil {
		rule = &eventRule{}
	}
	var fieldArray [8][]byte
	fields := fieldArray[:0]
	if rule.listFields != nil {
		for arguments, stride := rule.listFields(args); len(arguments) > 0; arguments = arguments[min(stride, len(arguments)):] {
			fields = append(fields, arguments[0])
		}
	}
	c.NameWrites(first, func(write keyspace.KeyWrite) {
		names := []string{rule.name}
		switch {
		case write.IsDeleted && !rule.removesElements:
			names = nil
		case rule.listNames != nil:
			names = rule.listNames(args, write.Key)
		case rule.name == "":
			names[0] = strings.ReplaceAll(command.FullName, "|", "-")
		}
		for _, name := range names {
			c.AddEvent(keyspace.Event{Name: name, Key: write.Key, Fields: fields})
		}
		if write.IsDeleted && !slices.Contains(names, renameSourceEvent) {
			c.AddEvent(keyspace.Event{Name: keyspace.EventDelete, Key: write.Key})
		}
	})
}

const renameSourceEvent = "rename_from"

// listSetEvents looks for an expiry among the options of SET.
func listSetEvents(args [][]byte, _ []byte) []string {
	for index := 3; index < len(args); index++ {
		switch option := args[index]; {
		case IsKeyword(option, "ifeq"):
			index++
		case IsKeyword(option, "ex"), IsKeyword(option, "px"), IsKeyword(option, "exat"), IsKeyword(option, "pxat"):
			return expiringSetEvents
		}
	}
	return expiringSetEvents[:1]
}

var expiringSetEvents = []string{"set", "expire"}

func listRenameEvents(args [][]byte, key []byte) []string {
	return selectByKey(args, key, renameSourceEvent, "rename_to")
}

// selectByKey is for a command whose first two arguments are a source and a destination, which may be equal.
func selectByKey(args [][]byte, key []byte, sourceName, destinationName string) (names []string) {
	if bytes.Equal(key, args[1]) {
		names = append(names, sourceName)
	}
	if bytes.Equal(key, args[2]) {
		names = append(names, destinationName)
	}
	return names
}

func selectByKeyword(keyword string, index int, matchName, otherName string) func([][]byte, []byte) []string {
	return func(args [][]byte, _ []byte) []string {
		if index < len(args) && IsKeyword(args[index], keyword) {
			return []string{matchName}
		}
		return []string{otherName}
	}
}

var listGetFieldEvents = selectByKeyword("persist", 2, "hpersist", "hexpire")

func listMoveEvents(args [][]byte, key []byte) []string {
	return selectByKey(args, key, string(toLower(args[3][0]))+"pop", string(toLower(args[4][0]))+"push")
}

// listMultiPopEvents finds the direction, which only COUNT and its number may follow.
func listMultiPopEvents(args [][]byte, _ []byte) []string {
	names := map[string]string{"left": "lpop", "right": "rpop", "min": "zpopmin", "max": "zpopmax"}
	if name := names[strings.ToLower(string(args[len(args)-1]))]; name != "" {
		return []string{name}
	}
	return []string{names[strings.ToLower(string(args[len(args)-3]))]}
}

func listArguments(first, stride int) func([][]byte) ([][]byte, int) {
	return func(args [][]byte) ([][]byte, int) { return args[first:], stride }
}

func listOneArgument(index int) func([][]byte) ([][]byte, int) {
	return func(args [][]byte) ([][]byte, int) { return args[index : index+1], 1 }
}

// listCountedFields is for the syntax "FIELDS count field...".
func listCountedFields(stride int) func([][]byte) ([][]byte, int) {
	return func(args [][]byte) ([][]byte, int) {
		rest := args[2:]
		rest = rest[slices.IndexFunc(rest, func(argument []byte) bool { return IsKeyword(argument, "fields") })+1:]
		count, _ := strconv.Atoi(string(rest[0])) // The command has checked it.
		return rest[1:min(1+count*stride, len(rest))], stride
	}
}

// splitAddOptions takes the arguments of ZADD.
func splitAddOptions(args [][]byte) (options, pairs [][]byte) {
	isScore := func(argument []byte) bool {
		return !slices.ContainsFunc([]string{"nx", "xx", "gt", "lt", "ch", "incr"}, func(option string) bool { return IsKeyword(argument, option) })
	}
	first := 2 + slices.IndexFunc(args[2:], isScore)
	return args[2:first], args[first:]
}

func listAddEvents(args [][]byte, _ []byte) []string {
	if options, _ := splitAddOptions(args); slices.ContainsFunc(options, func(option []byte) bool { return IsKeyword(option, "incr") }) {
		return []string{"zincr"}
	}
	return []string{"zadd"}
}

func listAddedMembers(args [][]byte) ([][]byte, int) {
	_, pairs := splitAddOptions(args)
	return pairs[1:], 2
}
