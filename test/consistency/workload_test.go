//go:build extended

package consistency

import (
	"crypto/sha1"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	valueLength = 12

	// Scripts contain no spaces, because spaces separate arguments. KEYS[1] is the prefix of the account's keys.
	purchaseScript = "local\tk,v,call=KEYS[1],ARGV[1],redis.call;call('HSET',k..'hash',v,1);call('SADD',k..'set',v);call('ZADD',k..'zset',1,v);" +
		"local\tr={call('RPUSH',k..'list',v),call('INCR',k..'counter'),call('HLEN',k..'hash'),call('SCARD',k..'set'),call('ZCARD',k..'zset')};" +
		"if\tARGV[2]\tthen\tcall('INCR',k..'list')end;return\tr"
	// The error reports the register's value, so it must be as current as a read.
	failingSwapScript = "error(redis.error_reply('DECLINED\t<'..(redis.call('SET',KEYS[1],ARGV[1],'GET')or'')..'>'))"
)

// getPurchaseScript returns a script that is unique to slot id, so that only migrations bring it to other shards.
func getPurchaseScript(id slot.ID) string { return fmt.Sprintf("%s--%d", purchaseScript, id) }

func (c *client) makeValue() string {
	c.valueCount++
	return fmt.Sprintf("%02d.%09d", c.index, c.valueCount)
}

func (c *client) makeKey(suffix string) string { return slot.MakeKey(c.slot, suffix) }

// makeRotatingKey changes the key each period, which bounds the history that Porcupine searches.
func (c *client) makeRotatingKey(name string, period time.Duration) string {
	return c.makeKey(fmt.Sprintf("%s:%d", name, c.getTime()/period))
}

func parseCounts(replies ...reply) (counts []int) {
	for _, r := range replies {
		count, _ := strconv.Atoi(r.text)
		counts = append(counts, count)
	}
	return counts
}

// runRandomOperation runs one step of the workload on a random slot.
func (c *client) runRandomOperation() {
	c.selectNode(workloadSlots[c.random.IntN(len(workloadSlots))])
	steps := []func(){
		c.runPipeline, c.purchaseByScript, c.purchaseByTransaction, c.purchaseOnce, c.auditAccount, c.auditAccount,
		c.useRegister, c.useRegister, c.useRegister, c.useLease, c.useLease, c.pushElement,
	}
	steps[c.random.IntN(len(steps))]()
}

// runPipeline appends to a list or a string and reads its length, several times in one pipeline.
func (c *client) runPipeline() {
	key, write, read, unit := c.makeKey("pipeline-list"), "RPUSH", "LLEN", 1
	if c.random.IntN(2) == 0 {
		key, write, read, unit = c.makeKey("pipeline-string"), "APPEND", "STRLEN", valueLength
	}
	var commands []string
	var operations []operation
	pipelineID := c.makeValue()
	for range 1 + c.random.IntN(6) {
		o, command := operation{Object: key, Model: sequenceModel, Action: countAction, PipelineID: pipelineID}, read+" "+key
		if c.random.IntN(2) == 0 {
			o.Action, o.Value = appendAction, c.makeValue()
			command = write + " " + key + " " + o.Value
		}
		commands, operations = append(commands, command), append(operations, o)
	}
	call, replies := c.sendCommands(commands...)
	for i, r := range replies {
		c.recordReply(operations[i], call, r).Counts = []int{parseCounts(r)[0] / unit}
	}
}

// makePurchase returns an append to the account: five keys of five types that must always agree.
func (c *client) makePurchase() operation {
	return operation{Object: c.makeKey("account:"), Model: sequenceModel, Action: appendAction, Value: c.makeValue()}
}

// expectRollback classifies the reply of a purchase whose last command is invalid.
func expectRollback(o *operation) {
	if o.Outcome == okOutcome {
		o.Outcome = unexpectedOutcome
	} else if o.Outcome == unknownOutcome || strings.Contains(o.Error, "rolled back") {
		o.Outcome = rejectedOutcome
	}
}

func (c *client) purchaseByScript() {
	o := c.makePurchase()
	command := fmt.Sprintf("EVALSHA %x 1 %s %s", sha1.Sum([]byte(getPurchaseScript(c.slot))), o.Object, o.Value)
	if c.random.IntN(4) == 0 {
		recorded, _ := c.runCommand(o, "%s fail", command)
		expectRollback(recorded)
		return
	}
	recorded, r := c.runCommand(o, "%s", command)
	recorded.Counts = parseCounts(r.elements...)
}

func (c *client) purchaseByTransaction() {
	o := c.makePurchase()
	commands := strings.Split(strings.NewReplacer("@", o.Object, "#", o.Value).Replace(
		"HSET @hash # 1,SADD @set #,ZADD @zset 1 #,RPUSH @list #,INCR @counter,HLEN @hash,SCARD @set,ZCARD @zset"), ",")
	switch c.random.IntN(4) {
	case 0:
		recorded, _ := c.runTransaction(o, append(commands, "INCR "+o.Object+"list")...)
		expectRollback(recorded)
		return
	case 1, 2:
		_, replies := c.sendCommands("WATCH "+o.Object+"list", "LLEN "+o.Object+"list")
		if replies[0].errorText != "" || replies[1].errorText != "" {
			c.closeConnection()
			return
		}
		o.WatchedCount = &parseCounts(replies[1])[0]
		time.Sleep(time.Duration(c.random.IntN(10)) * time.Millisecond)
	}
	if recorded, r := c.runTransaction(o, commands...); recorded.Outcome == okOutcome {
		recorded.Counts = parseCounts(r.elements[3:]...)
	}
}

// purchaseOnce retries until it has a reply, and sometimes after that.
func (c *client) purchaseOnce() {
	o := c.makePurchase()
	o.Token = c.makeKey("token:" + o.Value)
	for isDone := false; !isDone && c.context.Err() == nil; c.selectNode(c.slot) {
		recorded, r := c.runCommand(o, "ONCE %s 86400 EVALSHA %x 1 %s %s", o.Token, sha1.Sum([]byte(getPurchaseScript(c.slot))), o.Object, o.Value)
		recorded.Counts = parseCounts(r.elements...)
		isDone = recorded.Outcome == unexpectedOutcome || recorded.Outcome == okOutcome && c.random.IntN(4) != 0
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *client) auditAccount() {
	o := operation{Object: c.makeKey("account:"), Model: sequenceModel, Action: countAction}
	commands := strings.Split(strings.ReplaceAll("LLEN @list,GET @counter,HLEN @hash,SCARD @set,ZCARD @zset", "@", o.Object), ",")
	if c.random.IntN(2) == 0 {
		recorded, r := c.runTransaction(o, commands...)
		recorded.Counts = parseCounts(r.elements...)
		return
	}
	recorded, r := c.runCommand(o, "%s", commands[c.random.IntN(len(commands))])
	recorded.Counts = parseCounts(r)
}

// auditReadOnlyNodes reads the account of slot id from each leader that is being deposed.
func (c *client) auditReadOnlyNodes(id slot.ID) {
	for address := range c.readOnlyNodes.Range {
		c.slot, c.address, c.timeout = id, address.(string), 200*time.Millisecond
		c.auditAccount()
	}
	time.Sleep(10 * time.Millisecond)
}

func (c *client) useRegister() {
	o := operation{Object: c.makeRotatingKey("register", time.Second), Model: registerModel, Action: getAction}
	value := c.makeValue()
	command := "GET " + o.Object
	switch c.random.IntN(10) {
	case 0, 1:
		o.Action, o.Value, command = swapAction, value, "SET "+o.Object+" "+value+" GET"
	case 2:
		o.Action, o.Value, command = setIfAbsentAction, value, "SET "+o.Object+" "+value+" NX GET"
	case 3:
		o.Action, command = getDeleteAction, "GETDEL "+o.Object
	case 4:
		o.Object = c.makeKey("unique:" + value)
		o.Action, o.Value, command = swapAction, value, "SET "+o.Object+" "+value+" GET"
	case 5:
		recorded, r := c.runCommand(o, "EVAL %s 1 %s %s", failingSwapScript, o.Object, value)
		if _, rest, isDeclined := strings.Cut(r.errorText, "DECLINED\t<"); isDeclined {
			recorded.Observed, _, _ = strings.Cut(rest, ">")
			recorded.Outcome = okOutcome
		}
		return
	}
	recorded, r := c.runCommand(o, "%s", command)
	recorded.Observed = r.text
}

func (c *client) useLease() {
	o := operation{Object: c.makeRotatingKey("lease", 3*time.Second), Model: leaseModel, Action: getAction}
	command := "GET " + o.Object
	if c.random.IntN(8) == 0 {
		o.Action, o.Value = setIfAbsentAction, c.makeValue()
		command = fmt.Sprintf("SET %s %s NX GET PX %d", o.Object, o.Value, leaseTTL.Milliseconds())
	}
	recorded, r := c.runCommand(o, "%s", command)
	recorded.Observed = r.text
}

func (c *client) pushElement() {
	c.selectNode(queueSlots[c.random.IntN(len(queueSlots))])
	o := operation{Object: c.makeKey("queue-list"), Model: queueModel, Action: pushAction, Value: c.makeValue()}
	switch c.random.IntN(4) {
	case 0:
		c.runCommand(o, "RPUSH %s %s", o.Object, o.Value)
	case 1:
		o.Object = c.makeKey("queue-zset")
		c.runCommand(o, "ZADD %s 1 %s", o.Object, o.Value)
	}
}

// popElement blocks on the sorted set of slot id, or on its list under ONCE. It keeps a token until the token delivers.
func (c *client) popElement(id slot.ID, usesOnce bool) {
	c.selectNode(id)
	o := operation{Object: c.makeKey("queue-zset"), Model: queueModel, Action: popAction}
	command := "BZPOPMIN " + o.Object + " 0.1"
	if usesOnce {
		o.Object, o.Token = c.makeKey("queue-list"), c.makeKey(fmt.Sprintf("token:pop:%d:%d", c.index, c.valueCount))
		command = "ONCE " + o.Token + " 86400 BLPOP " + o.Object + " 0.1"
	}
	if recorded, r := c.runCommand(o, "%s", command); len(r.elements) > 1 {
		recorded.Observed = r.elements[1].text
		c.valueCount++
	}
}
