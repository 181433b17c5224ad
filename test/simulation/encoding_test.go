package simulation

import (
	"crypto/sha1"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// group is a set of keys under two hash tags of one slot. No operation spans two groups, so each has its own history.
type group struct {
	name    string
	slot    slot.ID
	tags    map[byte]string
	history []*operation
	// storedScripts holds the comment of each script that has written to the group, and so must stay with its slot.
	storedScripts []string
	// unknownCount counts the writes with an unknown outcome since the last read of all keys.
	unknownCount int
}

func newGroup(name string, id slot.ID) *group {
	g := &group{name: name, slot: id, tags: map[byte]string{}}
	for _, letter := range []byte("ab") {
		g.tags[letter] = findTag(name+string(letter), id)
	}
	return g
}

// findTag returns a hash tag of slot id that starts with prefix.
func findTag(prefix string, id slot.ID) string {
	for number := 0; ; number++ {
		if tag := "{" + prefix + strconv.Itoa(number) + "}"; slot.HashKey([]byte(tag)) == id {
			return tag
		}
	}
}

func (g *group) getStoredKey(key string) string { return g.tags[key[0]] + key[2:] }

// expandValue turns "NAME*LENGTH", which the model and the trace use, into a value with LENGTH more bytes that
// depend on NAME and do not compress. It leaves other text unchanged.
func expandValue(short string) string {
	_, lengthText, _ := strings.Cut(short, "*")
	length, err := strconv.Atoi(lengthText)
	if err != nil {
		return short
	}
	value := append(append(make([]byte, 0, len(short)+1+length), short...), '|')
	random := rand.NewPCG(uint64(crc32.ChecksumIEEE(value)), 0)
	for range length {
		value = append(value, byte(random.Uint64()))
	}
	return string(value)
}

// shortenValue reverts expandValue. A damaged value matches nothing in the model.
func shortenValue(value string) string {
	short, _, isExpanded := strings.Cut(value, "|")
	if isExpanded && expandValue(short) != value {
		return fmt.Sprintf("damaged(%q,%d)", short, len(value))
	}
	return short
}

func (g *group) encodeCommand(command []string) (encoded []string) {
	if sent := modelCommands[command[0]].sent; sent != nil {
		command = sent
	}
	for _, argument := range command {
		if slices.Contains(groupKeys, argument) {
			argument = g.getStoredKey(argument)
		}
		encoded = append(encoded, expandValue(argument))
	}
	return encoded
}

// runCommandsScript runs the commands in ARGV, each after its argument count. It declares only the first key, so
// that the other tag is locked by a restart.
const runCommandsScript = `
local replies, index = {}, 1
while index <= #ARGV do
	local count = tonumber(ARGV[index])
	replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, index + count))
	index = index + count + 1
end
return replies`

// encodeOperation returns the commands to send. The last reply is that of o.
func encodeOperation(o *operation) (commands [][]string) {
	for _, command := range o.commands {
		commands = append(commands, o.group.encodeCommand(command))
	}
	switch {
	case o.commands == nil:
		return [][]string{{"WATCH", o.group.getStoredKey(o.watchedKey)}}
	case o.form == transactionForm:
		return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
	case o.form == scriptForm:
		script := []string{"EVAL", runCommandsScript + o.scriptComment, "1", o.group.getStoredKey(o.commands[0][1])}
		if o.usesDigest {
			script[0], script[1] = "EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(script[1])))
		}
		if o.isRead() {
			script[0] += "_RO"
		}
		for _, command := range commands {
			script = append(append(script, strconv.Itoa(len(command))), command...)
		}
		return [][]string{script}
	}
	return commands
}

// formatOperationReply is formatReply for the last reply to encodeOperation.
func formatOperationReply(o *operation, reply resp.Value) string {
	if o.commands == nil || o.form != plainForm && len(reply.Elements) != len(o.commands) {
		return formatReply("", reply)
	} else if o.form == plainForm {
		return formatReply(o.commands[0][0], reply)
	}
	var replies []string
	for index, element := range reply.Elements {
		replies = append(replies, formatReply(o.commands[index][0], element))
	}
	return formatArray(replies)
}

// formatReply returns the text that the model gives for the same reply.
func formatReply(commandName string, reply resp.Value) string {
	if format := modelCommands[commandName].format; format != nil && reply.Kind != resp.KindNull && reply.Kind != resp.KindError {
		return format(reply)
	}
	switch reply.Kind {
	case resp.KindNull:
		return nilReply
	case resp.KindInteger:
		return strconv.FormatInt(reply.Integer, 10)
	case resp.KindError:
		return "-" + string(reply.Bytes)
	case resp.KindArray:
	default:
		return shortenValue(string(reply.Bytes))
	}
	var elements []string
	for _, element := range reply.Elements {
		elements = append(elements, formatReply("", element))
	}
	switch commandName {
	case "BLPOP":
		return elements[1]
	case "HGETALL", "ZRANGE":
		pairs := slices.Collect(slices.Chunk(elements, 2))
		slices.SortFunc(pairs, slices.Compare)
		elements = slices.Concat(pairs...)
	}
	return formatArray(elements)
}
