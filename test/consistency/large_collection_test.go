//go:build extended

package consistency

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A large collection is a register whose values are copies of templates. A template exceeds 1 MB,
// so a copy takes several log entries and a listing is streamed. The templates of a slot together make its migration use staged tables.
const (
	templateCount       = 3
	templateMemberCount = 3000
	memberLength        = 450
)

// collectionCommands holds the formats that add a member, copy a template and list a key, for each of largeSlots.
var collectionCommands = []struct{ add, copy, list string }{
	{"RPUSH %s %s", "COPY %[2]s %[1]s REPLACE", "LRANGE %s 0 -1"},
	{"SADD %s %s", "SUNIONSTORE %s %s", "SMEMBERS %s"},
	{"ZADD %s 1 %s", "ZUNIONSTORE %s 1 %s", "ZRANGE %s 0 -1"},
	{"HSET %s %s 1", "COPY %[2]s %[1]s REPLACE", "HKEYS %s"},
}

func listTemplateMembers(template string) (members []string) {
	random, padding := rand.NewChaCha8([32]byte{template[len(template)-1]}), make([]byte, memberLength/2)
	for i := range templateMemberCount {
		_, _ = random.Read(padding)
		members = append(members, fmt.Sprintf("%s:%05d:%s", template, i, hex.EncodeToString(padding)))
	}
	return members
}

// identifyTemplate returns the template that members equal, "" if there are none, and otherwise a value that nobody writes.
func identifyTemplate(members []string) string {
	if len(members) == 0 {
		return ""
	}
	template, _, _ := strings.Cut(members[0], ":")
	if slices.Sort(members); !slices.Equal(members, listTemplateMembers(template)) {
		return fmt.Sprintf("partial copy of %s with %d members", template, len(members))
	}
	return template
}

func (c *client) createTemplates() {
	for index, id := range largeSlots {
		c.selectNode(id)
		for number := range templateCount {
			template := fmt.Sprint("template", number)
			key := c.makeKey("large:" + template)
			var commands []string
			for _, member := range listTemplateMembers(template) {
				commands = append(commands, fmt.Sprintf(collectionCommands[index].add, key, member))
			}
			for o := (&operation{}); o.Outcome != okOutcome && c.context.Err() == nil; c.selectNode(id) {
				o, _ = c.runTransaction(operation{Object: key, Model: registerModel, Action: setAction, Value: template},
					append([]string{"DEL " + key}, commands...)...)
			}
		}
	}
}

func (c *client) readLargeCollection(o operation) *operation {
	recorded, r := c.runCommand(o, collectionCommands[slices.Index(largeSlots, c.slot)].list, o.Object)
	recorded.Observed = identifyTemplate(r.listTexts())
	return recorded
}

func (c *client) useLargeCollection() {
	const period = 8 * time.Second
	index := c.random.IntN(len(largeSlots))
	c.selectNode(largeSlots[index])
	o := operation{Object: c.makeRotatingKey("large", period), Model: registerModel, Action: setAction}
	switch c.random.IntN(5) {
	case 0:
		o.Object = c.makeKey(fmt.Sprintf("large:%d", c.getTime()/period-1))
		c.runCommand(o, "DEL %s", o.Object)
	case 1, 2:
		o.Value = fmt.Sprint("template", c.random.IntN(templateCount))
		c.runCommand(o, collectionCommands[index].copy, o.Object, c.makeKey("large:"+o.Value))
	default:
		o.Action = getAction
		c.readLargeCollection(o)
	}
	time.Sleep(100 * time.Millisecond)
}
