//go:build extended

package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// firstStreamMillis is far ahead of the clock, so that an automatic ID follows from the last one.
const firstStreamMillis = 5_000_000_000_000

// compareStreamInfo tolerates the servers' clocks in times, and ignores the size of Valkey's radix tree.
func compareStreamInfo(expected, actual resp.Value) bool {
	if expected.Kind != actual.Kind || string(expected.Bytes) != string(actual.Bytes) || len(expected.Elements) != len(actual.Elements) {
		return false
	}
	if expected.Kind == resp.KindInteger {
		const minUnixMillis = 1_000_000_000_000
		return expected.Integer == actual.Integer || expected.Integer > minUnixMillis && compareTimes(1000)(expected, actual)
	}
	for index, element := range expected.Elements {
		name := string(expected.Elements[max(index-1, 0)].Bytes)
		switch {
		case index%2 == 1 && strings.HasPrefix(name, "radix-tree"):
		case index%2 == 1 && (name == "idle" || name == "inactive") && element.Integer >= 0 && actual.Elements[index].Integer >= 0:
			if !compareTimes(1000)(element, actual.Elements[index]) {
				return false
			}
		case !compareStreamInfo(element, actual.Elements[index]):
			return false
		}
	}
	return true
}

// comparePendingLists tolerates the servers' clocks in the idle times of XPENDING.
func comparePendingLists(expected, actual resp.Value) bool {
	const idleIndex = 2
	return slices.EqualFunc(expected.Elements, actual.Elements, func(expected, actual resp.Value) bool {
		if len(expected.Elements) != 4 || len(actual.Elements) != 4 || !compareTimes(1000)(expected.Elements[idleIndex], actual.Elements[idleIndex]) {
			return false
		}
		actual.Elements[idleIndex] = expected.Elements[idleIndex]
		return encodeCanonically(expected.Elements) == encodeCanonically(actual.Elements)
	})
}

func init() {
	placeholders["nearMillis"] = func(random *rand.Rand) string { return fmt.Sprint(firstStreamMillis + random.IntN(3)) }
	placeholders["nearID"] = func(random *rand.Rand) string {
		return fmt.Sprintf("%d-%d", firstStreamMillis+random.IntN(9)/8, random.IntN(pickOne(random, []int{5, 30, 200})))
	}
	placeholders["exclusiveID"] = func(random *rand.Rand) string { return "(" + expandWord(random, "<id>") }
	addChoices("oddID", "0", "0-0", "0-1", "<nearMillis>", "18446744073709551615-18446744073709551615", "18446744073709551616", "1-", "1-*", "-", "+", "$", ">")
	addChoices("id", "<nearID>", "<nearID>", "<nearID>", "<nearID>", "<nearID>", "<nearID>", "<oddID>")
	addChoices("startID", "-", "-", "<id>", "<exclusiveID>")
	addChoices("endID", "+", "+", "<id>", "<exclusiveID>")
	nextID := fmt.Sprint(firstStreamMillis, "-*")
	addChoices("newID", nextID, nextID, nextID, nextID, nextID, nextID, "<nearID>", "0-0", "1-2-*", "0-*")
	addChoices("group", "g", "g", "g", "g", "g", "g\x01", "")
	addChoices("consumer", "a", "a", "b", "a\x00", "", "<padded>")
	// Each idle time is either 0 or far above the duration of the test.
	addChoices("minIdle", "0", "0", "-1", "500000000")
	// These make the encoding of a string in a listpack 127 and 16,383 bytes long.
	addSizedValues("fieldValue", 125, 250, 4095, 16378)

	const add = "xadd <stream> " + "<newID> <name> <value> [ <name> <value> ]"
	addTemplates("stream", nil,
		add, add, add, add, "xadd <stream> <newID> f <fieldValue>|<long>", "xadd <stream> [ nomkstream ] maxlen [ = ] <wide>|<medium> <newID> f <short>",
		"xadd <stream> minid <id> [ limit 0|1 ] <newID> f <short>", "xlen <stream>", "xdel <stream> <id> [ <id> ]*",
		"xrange <stream> <startID> <endID> [ count <count> ]", "xrevrange <stream> <endID> <startID> [ count <count> ]",
		"xtrim <stream> maxlen|minid|limit [ = ] <medium>|<id> [ maxlen 1 ]",
		"xsetid <stream> <nearID> [ entriesadded <medium> ] [ maxdeletedid <id> ]",
		"xread [ count <count> ] streams <stream> <id>|0|+", "xread [ noack|block ] count 2 streams <stream> <stream> <id>|0 <id>|0",
	)
	addTemplates("stream", compareStreamInfo, "xinfo stream <stream> [ full [ count <small> ] ]")
	addFixedTemplates("stream", nil, "xread block 1|1|1|-1|x streams <stream> $|+|<id>")

	const read = "xreadgroup group <group> <consumer> count <digit> [ noack ] streams <stream> >"
	addTemplates("stream group", nil,
		add, add, add, read, read, "xdel <stream> <nearID>", "xtrim <stream> maxlen <medium>",
		"xgroup create <stream> <group> 0|$|<id> [ mkstream ] [ entriesread <small> ]", "xgroup setid <stream> <group> 0|$|<id> [ entriesread <small> ]",
		"xgroup create <stream> g 0", "xgroup destroy <stream> g\x01|x", "xgroup createconsumer|delconsumer <stream> <group> <consumer>",
		"xreadgroup group <group> <consumer> [ count <count> ] streams <stream> <stream> >|0|<id> >|0",
		"xack <stream> <group> <id> [ <nearID> ]*", "xpending <stream> <group>",
	)
	addTemplates("stream group", compareStreamInfo, "xinfo groups <stream>", "xinfo consumers <stream> <group>", "xinfo stream <stream> full count <digit>")
	// A mutated idle time, or an ID in its position, would depend on the clock.
	addFixedTemplates("stream group", comparePendingLists, "xpending <stream> <group> [ idle <minIdle> ] <startID> <endID> <count> [ <consumer> ]")
	addFixedTemplates("stream group", nil,
		"xclaim <stream> <group> <consumer> <minIdle>|x <nearID> [ <nearID> ]* [ force|justid|x ]* [ idle 1000000000|-1 ] [ retrycount <small> ]",
		"xclaim <stream> <group> <consumer> 0 <id> force time 1000|-5|x [ lastid <id> ]",
		"xautoclaim <stream> <group> <consumer> <minIdle> <startID> [ count <small>|<medium> ] [ justid ]",
		"xreadgroup group <group> <consumer> block 1 streams <stream> >|0",
	)
	for _, family := range []string{"stream", "stream group"} {
		// One script adds enough entries for several pages, and then uses the automatic ID.
		addFixedTemplates(family, nil, "eval <addEntries> 1 <stream> <digit>|<medium> <short>|<padded>")
	}
	addChoices("addEntries", fmt.Sprintf("local id = redis.pcall('xadd', KEYS[1], '%s', 'f', 'v') if id.err then return id.err end "+
		"for i = 1, tonumber(ARGV[1]) do id = redis.call('xadd', KEYS[1], '*', 'f', ARGV[2]) end return id", nextID))
}
