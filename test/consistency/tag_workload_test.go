//go:build extended

package consistency

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A player has its own hash tag. Its hash and sorted set move between the tags of the slot, and
// its "location" key holds their current prefix, so scripts discover most tags while they run.
const (
	itemCount      = 260
	itemLength     = 500
	rankCount      = 200
	profileLength  = 6000
	initialCoins   = 1000
	guildSize      = 8 // the coins of this many consecutive players have a constant sum
	hotPlayerCount = 2 * guildSize
)

// makePlayerScript prepends the shared functions to body, and replaces the spaces, which separate arguments.
func makePlayerScript(body string) string {
	return strings.ReplaceAll(fmt.Sprintf(`local call, itemCount, rankCount = redis.call, %d, %d
local function locate(player) return call('GET', player..'location') end
local function count(player)
	local prefix = locate(player)
	return {call('LLEN', player..'list'), tonumber(call('GET', player..'counter')), call('HLEN', prefix..'hash') - itemCount,
		call('ZCARD', prefix..'zset') - rankCount, tonumber(call('GETRANGE', player..'profile', 0, 8))}
end
`, itemCount, rankCount)+body, " ", "\t")
}

var (
	// ARGV holds the value, "fail" or "commit", and the players.
	groupPurchaseScript = makePlayerScript(`local counts = {}
for i = 3, #ARGV do
	local player, prefix = ARGV[i], locate(ARGV[i])
	call('RPUSH', player..'list', ARGV[1]); call('HSET', prefix..'hash', ARGV[1], 1); call('ZADD', prefix..'zset', -1, ARGV[1])
	call('SETRANGE', player..'profile', 0, string.format('%09d', call('INCR', player..'counter')))
	counts[i - 2] = count(player)
end
if ARGV[2] == 'fail' then call('INCR', ARGV[3]..'list') end
return counts`)
	// ARGV holds the new prefix, and RENAME or COPY. A copy gets a new version.
	relocationScript = makePlayerScript(`local prefix = locate(KEYS[1])
for _, name in ipairs(prefix == ARGV[1] and {} or {'hash', 'zset'}) do
	call(ARGV[2], prefix..name, ARGV[1]..name); call('DEL', prefix..name)
end
call('SET', KEYS[1]..'location', ARGV[1])
return count(KEYS[1])`)
	// ARGV holds two keys that always expire, and a TTL.
	expiringCopyScript = makePlayerScript(`if call('EXISTS', ARGV[1]) == 1 then
	call('RENAME', ARGV[1], ARGV[2])
	local length = #call('ZRANGE', ARGV[2], 0, -1)
	assert(length >= rankCount and length == call('ZCARD', ARGV[2]) and call('PTTL', ARGV[2]) >= 0, 'damaged copy')
end
call('COPY', locate(KEYS[1])..'zset', ARGV[1], 'REPLACE'); call('PEXPIRE', ARGV[1], ARGV[3])
return count(KEYS[1])`)
	// ARGV holds the digest of the loaded data.
	inventoryAuditScript = makePlayerScript(`local prefix, parts = locate(KEYS[1]), {call('GETRANGE', KEYS[1]..'profile', 9, -1)}
for i = 1, itemCount do parts[i + 1] = call('HGET', prefix..'hash', 'item'..i) end
assert(redis.sha1hex(table.concat(parts)..table.concat(call('ZRANGEBYSCORE', prefix..'zset', 0, '+inf'))) == ARGV[1], 'wrong digest')
local counts = count(KEYS[1])
counts[6], counts[7] = #call('HKEYS', prefix..'hash') - itemCount, call('ZCOUNT', prefix..'zset', -1, -1)
return counts`)
)

type player struct {
	prefix string
	digest string
}

// playerClient sends requests for the players of all tagSlots.
type playerClient struct {
	*client
	players map[slot.ID][]player
}

// makePlayers finds playerCount hash tags for each of tagSlots.
func makePlayers(playerCount int) map[slot.ID][]player {
	players := map[slot.ID][]player{}
	for number, missingCount := int64(0), playerCount*len(tagSlots); missingCount > 0; number++ {
		var buffer [16]byte
		tag := strconv.AppendInt(buffer[:0], number, 36)
		if id := slot.HashKey(tag); slices.Contains(tagSlots, id) && len(players[id]) < playerCount {
			players[id] = append(players[id], player{prefix: "{" + string(tag) + "}"})
			missingCount--
		}
	}
	return players
}

func (c playerClient) loadPlayer(p *player) {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(c.seed, p.prefix))
	random, digest := rand.NewChaCha8(seed), sha1.New()
	makeText := func(length int) string {
		data := make([]byte, length/2)
		_, _ = random.Read(data)
		text := hex.EncodeToString(data)
		digest.Write([]byte(text))
		return text
	}
	profile := fmt.Sprintf("MSET @profile 000000000%s @counter 0 @location @ @coins %d", makeText(profileLength), initialCoins)
	hash, zset := []string{"HSET", p.prefix + "hash"}, []string{"ZADD", p.prefix + "zset"}
	for i := 1; i <= itemCount; i++ {
		hash = append(hash, fmt.Sprint("item", i), makeText(itemLength))
	}
	for i := range rankCount {
		zset = append(zset, strconv.Itoa(i), makeText(40))
	}
	p.digest = hex.EncodeToString(digest.Sum(nil))
	c.repeatUntilExecuted(func() *operation {
		o, _ := c.runTransaction(operation{}, strings.ReplaceAll(profile, "@", p.prefix), strings.Join(hash, " "), strings.Join(zset, " "))
		return o
	})
}

// selectPlayerIndex sends half of the requests to a few players, so that their tags are contended.
func (c playerClient) selectPlayerIndex() int {
	return c.random.IntN([]int{hotPlayerCount, len(c.players[c.slot])}[c.random.IntN(2)])
}

func (c playerClient) selectPlayer() player { return c.players[c.slot][c.selectPlayerIndex()] }

func (c playerClient) runRandomOperation() {
	c.selectNode(tagSlots[c.random.IntN(len(tagSlots))])
	steps := []func(){
		c.purchaseInPipeline, c.purchaseInPipeline, c.purchaseUnderWatch, c.relocateInventory, c.copyWithExpiry, c.renameExpiringKey,
		c.transferCoins, c.transferCoins, c.readCounters, c.readCounters,
		func() { c.auditGuild(c.selectPlayerIndex()) }, func() { c.auditInventory(c.selectPlayer()) },
	}
	steps[c.random.IntN(len(steps))]()
	time.Sleep(10 * time.Millisecond)
}

// runRandomRead sends only what a follower can answer.
func (c playerClient) runRandomRead() {
	c.selectNode(tagSlots[c.random.IntN(len(tagSlots))])
	steps := []func(){c.readCounters, func() { c.auditGuild(c.selectPlayerIndex()) }, func() { c.auditInventory(c.selectPlayer()) }}
	steps[c.random.IntN(len(steps))]()
	time.Sleep(5 * time.Millisecond)
}

// makeGroupPurchase returns a command that appends one value to up to three players, and the operation on each.
func (c playerClient) makeGroupPurchase(ending string) (command string, operations []operation) {
	value, prefixes := c.makeValue(), []string{}
	for range 1 + c.random.IntN(3) {
		if prefix := c.selectPlayer().prefix; !slices.Contains(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
			operations = append(operations, operation{Object: prefix, Model: sequenceModel, Action: appendAction, Value: value})
		}
	}
	return fmt.Sprintf("EVAL %s 1 %s %s %s %s", groupPurchaseScript, c.selectPlayer().prefix, value, ending, strings.Join(prefixes, " ")), operations
}

func (c playerClient) purchaseInPipeline() {
	var commands, endings []string
	var purchases [][]operation
	for range 1 + c.random.IntN(4) {
		ending := []string{"fail", "commit", "commit", "commit"}[c.random.IntN(4)]
		command, operations := c.makeGroupPurchase(ending)
		commands, endings, purchases = append(commands, command), append(endings, ending), append(purchases, operations)
	}
	pipelineID := c.makeValue()
	call, replies := c.sendCommands(commands...)
	for i, r := range replies {
		for j, o := range purchases[i] {
			o.PipelineID = pipelineID
			if recorded := c.recordReply(o, call, r); endings[i] == "fail" {
				expectRollback(recorded)
			} else if recorded.Outcome == okOutcome {
				recorded.Counts = parseCounts(r.elements[j].elements...)
			}
		}
	}
}

func (c playerClient) purchaseUnderWatch() {
	command, operations := c.makeGroupPurchase("commit")
	watched := operations[0]
	_, replies := c.sendCommands("WATCH "+watched.Object+"list", "LLEN "+watched.Object+"list")
	if replies[0].errorText != "" || replies[1].errorText != "" {
		c.closeConnection()
		return
	}
	watched.WatchedCount = &parseCounts(replies[1])[0]
	first, r := c.runTransaction(watched, command)
	for i, o := range operations {
		if i > 0 {
			other := *first
			other.Object, other.WatchedCount = o.Object, nil
			c.operations = append(c.operations, other)
		}
		if recorded := &c.operations[len(c.operations)-1]; recorded.Outcome == okOutcome {
			recorded.Counts = parseCounts(r.elements[0].elements[i].elements...)
		}
	}
}

// runCountingScript runs a script that leaves the counts of p unchanged and returns them.
func (c playerClient) runCountingScript(script string, p player, args ...string) *operation {
	o := operation{Object: p.prefix, Model: sequenceModel, Action: countAction}
	name := "EVAL"
	if c.usesReplicas {
		name = "EVAL_RO"
	}
	recorded, r := c.runCommand(o, "%s %s 1 %s %s", name, script, p.prefix, strings.Join(args, " "))
	recorded.Counts = parseCounts(r.elements...)
	return recorded
}

func (c playerClient) relocateInventory() {
	p := c.selectPlayer()
	c.runCountingScript(relocationScript, p, c.selectPlayer().prefix+p.prefix, []string{"RENAME", "RENAME", "COPY"}[c.random.IntN(3)])
}

func (c playerClient) copyWithExpiry() {
	c.runCountingScript(expiringCopyScript, c.selectPlayer(),
		c.selectPlayer().prefix+"expiring-copy", c.selectPlayer().prefix+"expiring-copy", strconv.Itoa(1+c.random.IntN(1500)))
}

func (c playerClient) auditInventory(p player) *operation {
	return c.runCountingScript(inventoryAuditScript, p, p.digest)
}

func (c playerClient) renameExpiringKey() {
	key := c.selectPlayer().prefix + "expiring-string"
	c.runTransaction(operation{}, fmt.Sprintf("SET %s 1 PX %d", key, 1+c.random.IntN(1500)), "RENAME "+key+" "+c.selectPlayer().prefix+"expiring-string")
}

// readCounters pipelines reads of several tags, which the server preloads after a read from the disk.
func (c playerClient) readCounters() {
	var commands []string
	var operations []operation
	for range 8 {
		prefix := c.selectPlayer().prefix
		commands = append(commands, fmt.Sprintf([]string{"GET %scounter", "LLEN %slist", "GETRANGE %sprofile 0 8"}[c.random.IntN(3)], prefix))
		operations = append(operations, operation{Object: prefix, Model: sequenceModel, Action: countAction})
	}
	call, replies := c.sendCommands(commands...)
	for i, r := range replies {
		c.recordReply(operations[i], call, r).Counts = parseCounts(r)
	}
}

func (c playerClient) listGuildKeys(playerIndex int) (keys []string) {
	for _, p := range c.players[c.slot][playerIndex/guildSize*guildSize:][:guildSize] {
		keys = append(keys, p.prefix+"coins")
	}
	return keys
}

// transferCoins writes absolute balances, so the sum changes if WATCH misses a write to either tag.
func (c playerClient) transferCoins() {
	keys, order := c.listGuildKeys(c.selectPlayerIndex()), c.random.Perm(guildSize)
	payer, payee, amount := keys[order[0]], keys[order[1]], 1+c.random.IntN(100)
	_, replies := c.sendCommands("WATCH "+payer+" "+payee, "MGET "+payer+" "+payee)
	if replies[0].errorText != "" || replies[1].errorText != "" {
		c.closeConnection()
		return
	}
	balances := parseCounts(replies[1].elements...)
	c.runTransaction(operation{WatchedCount: &balances[0]},
		fmt.Sprintf("SET %s %d", payer, balances[0]-amount), fmt.Sprintf("SET %s %d", payee, balances[1]+amount))
}

func (c playerClient) auditGuild(playerIndex int) *operation {
	recorded, r := c.runCommand(operation{Model: guildModel}, "MGET %s", strings.Join(c.listGuildKeys(playerIndex), " "))
	recorded.Counts = parseCounts(r.elements...)
	return recorded
}

// makeLargeString returns a string that takes several log entries, and of which each part identifies value.
func makeLargeString(value string) string { return strings.Repeat(value, 2500_000/valueLength) }

// useLargeValue writes values of several log entries to contended tags. It copies collections from another tag.
func (c playerClient) useLargeValue() {
	index := c.random.IntN(2) // The first two of largeSlots are in tagSlots.
	c.selectNode(largeSlots[index])
	key := fmt.Sprintf("%slarge:%d", c.players[c.slot][c.random.IntN(2)].prefix, c.getTime()/(8*time.Second))
	o := operation{Object: key, Model: registerModel, Action: getAction}
	switch c.random.IntN(4) {
	case 0:
		o.Action, o.Value = setAction, fmt.Sprint("template", c.random.IntN(templateCount))
		c.runCommand(o, collectionCommands[index].copy, key, c.makeKey("large:"+o.Value))
	case 1:
		c.readLargeCollection(o)
	case 2:
		o.Object, o.Action, o.Value = key+":string", setAction, c.makeValue()
		c.runCommand(o, "SET %s %s", o.Object, makeLargeString(o.Value))
	default:
		o.Object = key + ":string"
		recorded, r := c.runCommand(o, "GET %s", o.Object)
		if recorded.Observed = strings.Clone(r.text[:min(len(r.text), valueLength)]); r.text != makeLargeString(recorded.Observed) {
			recorded.Observed = fmt.Sprintf("partial string of %d bytes", len(r.text))
		}
	}
	time.Sleep(100 * time.Millisecond)
}

// deleteLargeValues deletes all keys that the client's useLargeValue has named.
func (c playerClient) deleteLargeValues() {
	for key, operations := range groupOperations(c.operations, func(o operation) string { return o.Object }) {
		c.slot = operations[0].Slot
		c.readKey(operation{Key: key}, "DEL %s")
	}
}
