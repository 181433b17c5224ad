package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// commandGenerators holds each kind of command, in the model's notation. A schedule uses a random subset.
var commandGenerators = []func(w *workload) []string{
	func(w *workload) []string { return []string{"SET", simulator.Choose(stringKeys...), w.makeValue()} },
	func(w *workload) []string { return []string{"GETDEL", simulator.Choose(stringKeys...)} },
	func(w *workload) []string {
		return []string{"MSET", stringKeys[0], w.makeValue(), stringKeys[1], w.makeValue()}
	},
	func(w *workload) []string {
		return []string{"INCRBY", simulator.Choose(counterKeys...), w.makeNumber()}
	},
	func(w *workload) []string { return []string{"RPUSH", simulator.Choose(listKeys...), w.makeValue()} },
	func(w *workload) []string { return []string{"LPOP", simulator.Choose(listKeys...)} },
	func(w *workload) []string {
		return []string{"HSET", simulator.Choose(hashKeys...), chooseField(), w.makeValue(), chooseField(), w.makeValue()}
	},
	func(w *workload) []string { return []string{"HDEL", simulator.Choose(hashKeys...), chooseField()} },
	func(w *workload) []string {
		return []string{"ZADD", sortedSetKey, w.makeNumber(), chooseField() + "*40"}
	},
	func(w *workload) []string { return []string{"ZREM", sortedSetKey, chooseField() + "*40"} },
	func(w *workload) []string { return []string{"DEL", simulator.Choose(groupKeys[:9]...)} },
	func(w *workload) []string { return append([]string{"RENAME"}, chooseKeyPair()...) },
	func(w *workload) []string {
		return slices.Concat([]string{"COPY"}, chooseKeyPair(), []string{"REPLACE"})
	},
	func(w *workload) []string {
		expiry := time.Now().Add(simulator.ChooseDuration(time.Millisecond, 2*time.Second))
		return simulator.Choose([]string{"SET", leaseKey, w.makeValue(), "PXAT", fmt.Sprint(expiry.UnixMilli())}, []string{"PERSIST", leaseKey})
	},
}

// activities holds what a client can do between two waits, with its weight. A schedule uses a random subset.
var activities = []struct {
	weight int
	run    func(*workload, *client, *group)
}{
	{8, (*workload).sendOperation},
	{4, (*workload).sendPipeline},
	{3, (*workload).sendWatchedTransaction},
	{3, (*workload).sendReads},
	{1, (*workload).sendBlockingPop},
	{1, (*workload).scanKeys},
	{1, (*workload).recreateAnchor},
}

// workload is the traffic of one schedule.
type workload struct {
	*cluster
	groups     []*group
	generators []func(*workload) []string
	activities []func(*workload, *client, *group)
	// largeShare of the values exceed the thresholds of several entries.
	largeShare, readShare float64
	thinkTime             time.Duration

	valueCount   int
	isStopping   bool
	runningCount int
}

func newWorkload(c *cluster, groups []*group) *workload {
	w := &workload{
		cluster: c, groups: groups, largeShare: simulator.Choose(0, 0.1, 0.5), readShare: simulator.Choose(0.2, 0.5),
		thinkTime: simulator.Choose(30*time.Millisecond, 60*time.Millisecond, 150*time.Millisecond),
	}
	for w.generators == nil || w.activities == nil {
		for _, generate := range commandGenerators {
			if simulator.WithProbability(0.5) {
				w.generators = append(w.generators, generate)
			}
		}
		for _, activity := range activities {
			for range activity.weight * simulator.Choose(0, 1, 1, 4) {
				w.activities = append(w.activities, activity.run)
			}
		}
	}
	return w
}

// startClients gives each group a few clients, so that its history is quick to check.
func (w *workload) startClients(count int) {
	for index := range count {
		c := newClient(w.cluster, index)
		c.isForwarded = simulator.WithProbability(0.15)
		c.usesReplicas = !c.isForwarded && simulator.WithProbability(0.3)
		groups := []*group{w.groups[index%len(w.groups)], w.groups[(index+1)%len(w.groups)]}
		w.runningCount++
		go func() {
			defer func() { w.runningCount-- }()
			for !w.isStopping {
				// Clients act in bursts at the same instants, so that few operations give many overlaps.
				time.Sleep(time.Until(time.Now().Truncate(w.thinkTime).Add(w.thinkTime)) + simulator.ChooseDuration(time.Microsecond, w.thinkTime))
				simulator.Choose(w.activities...)(w, c, groups[simulator.Choose(0, 0, 0, 1)])
			}
		}()
	}
}

func (w *workload) makeNumber() string {
	w.valueCount++
	return strconv.Itoa(w.valueCount)
}

// makeValue returns a value that no other write has.
func (w *workload) makeValue() string {
	length := rand.IntN(40)
	if simulator.WithProbability(w.largeShare) {
		length = 200 + rand.IntN(1400)
	}
	return fmt.Sprintf("v%s*%d", w.makeNumber(), length)
}

func chooseField() string { return fmt.Sprint("f", rand.IntN(6)) }

// chooseKeyPair returns two keys of one type and different tags.
func chooseKeyPair() []string {
	keys, first := simulator.Choose(stringKeys, listKeys, hashKeys), rand.IntN(2)
	return []string{keys[first], keys[1-first]}
}

// makeReadCommand returns the command that reads all of key.
func makeReadCommand(key string) []string {
	switch {
	case slices.Contains(listKeys, key):
		return []string{"LRANGE", key, "0", "-1"}
	case slices.Contains(hashKeys, key):
		return []string{"HGETALL", key}
	case key == sortedSetKey:
		return []string{"ZRANGE", key, "0", "-1", "WITHSCORES"}
	}
	return []string{"GET", key}
}

func (w *workload) makeCommand() []string {
	write := simulator.Choose(w.generators...)(w)
	if key := write[1]; !simulator.WithProbability(w.readShare) {
		return write
	} else if write[0] == "MSET" {
		return []string{"MGET", key, write[3]}
	} else if write[0] == "HSET" || write[0] == "HDEL" {
		return simulator.Choose(makeReadCommand(key), []string{"HGET", key, write[2]})
	}
	return makeReadCommand(write[1])
}

func (w *workload) makeOperation(g *group, form requestForm) *operation {
	o := &operation{group: g, form: form, commands: [][]string{w.makeCommand()}}
	if form != plainForm {
		for range rand.IntN(4) {
			o.commands = append(o.commands, w.makeCommand())
		}
		if simulator.WithProbability(0.05) {
			o.commands = append(o.commands, []string{"INCRBY", counterKeys[0], "text"})
		}
	}
	// The model does not know whether a lease that is set in the past ends before the next command of a transaction.
	if index := slices.IndexFunc(o.commands, func(command []string) bool { return len(command) > 3 && command[3] == "PXAT" }); index >= 0 {
		o.commands = o.commands[:index+1]
	}
	return o
}

func chooseForm() requestForm {
	return simulator.Choose(plainForm, plainForm, transactionForm, scriptForm)
}

func (w *workload) sendOperation(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, w.makeOperation(g, chooseForm()))
	}
}

// sendPipeline sometimes includes another group, whose slot the node may not serve.
func (w *workload) sendPipeline(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		conn.closesAfterWrite = simulator.WithProbability(0.05)
		var operations []*operation
		for range 2 + rand.IntN(3) {
			operations = append(operations, w.makeOperation(simulator.Choose(g, g, g, g, simulator.Choose(w.groups...)), chooseForm()))
		}
		c.sendPipeline(conn, operations...)
	}
}

// sendReads sends a pipeline that a follower can answer.
func (w *workload) sendReads(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		var operations []*operation
		for range 1 + rand.IntN(2) {
			o := &operation{group: g, form: chooseForm()}
			for len(o.commands) == 0 || o.form != plainForm && simulator.WithProbability(0.6) {
				o.commands = append(o.commands, makeReadCommand(simulator.Choose(w.generators...)(w)[1]))
			}
			operations = append(operations, o)
		}
		c.sendPipeline(conn, operations...)
	}
}

func (w *workload) sendWatchedTransaction(c *client, g *group) {
	conn, key := c.connectToSlot(g.slot), simulator.Choose(w.generators...)(w)[1]
	if conn == nil || key == leaseKey {
		return
	}
	watch, read := &operation{group: g, watchedKey: key}, &operation{group: g, form: plainForm, commands: [][]string{makeReadCommand(key)}}
	if !c.sendPipeline(conn, watch, read) {
		c.exchange(conn, []string{"UNWATCH"})
		return
	}
	time.Sleep(simulator.ChooseDuration(time.Millisecond, time.Second))
	transaction := w.makeOperation(g, transactionForm)
	if transaction.watchedKey = key; c.sendPipeline(conn, transaction) {
		c.recordEvent("a watched transaction commits")
	}
}

func (w *workload) sendBlockingPop(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, &operation{group: g, form: plainForm, commands: [][]string{{"BLPOP", simulator.Choose(listKeys...), "0.3"}}})
	}
}

// recreateAnchor passes through a state that scanKeys must never see.
func (w *workload) recreateAnchor(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, &operation{group: g, form: simulator.Choose(transactionForm, scriptForm), commands: [][]string{
			{"DEL", anchorKey}, {"SET", phantomKey, w.makeValue()}, {"SET", stringKeys[0], w.makeValue()}, {"DEL", phantomKey}, {"SET", anchorKey, w.makeValue()},
		}})
	}
}

// scanKeys lists the keys of one tag or of a whole shard, on any node of the shard.
func (w *workload) scanKeys(c *client, g *group) {
	conn := c.connectToSlot(g.slot)
	if conn == nil {
		return
	}
	pattern := simulator.Choose(g.tags['a']+"*", g.tags['b']+"*", "{"+g.name+"*")
	keys, err := c.listKeys(conn, pattern, simulator.Choose("", "3", "100"))
	if err != nil {
		return
	}
	c.recordEvent("a scan completes")
	anchor := g.getStoredKey(anchorKey)
	owner, isFixed := fixedSlotOwners[g.slot]
	if isFixed && owner == conn.node.shard && strings.HasPrefix(anchor, strings.TrimSuffix(pattern, "*")) && !slices.Contains(keys, anchor) {
		c.fail("a scan of %s on %s has missed %s: %v", pattern, conn.node.Name, anchor, keys)
	}
	if slices.Contains(keys, g.getStoredKey(phantomKey)) || len(slices.Compact(slices.Clone(keys))) != len(keys) {
		c.fail("a scan of %s on %s lists a key twice, or one that never existed: %v", pattern, conn.node.Name, keys)
	}
}

// listKeys returns the sorted result of SCAN with pageLength, or of KEYS if that is empty.
func (c *client) listKeys(conn *connection, pattern, pageLength string) (keys []string, err error) {
	for cursor := "0"; ; {
		command := []string{"SCAN", cursor, "MATCH", pattern, "COUNT", pageLength}
		if pageLength == "" {
			command = []string{"KEYS", pattern}
		}
		replies := c.exchange(conn, command)
		if len(replies) == 0 || replies[0].Kind != resp.KindArray {
			return nil, fmt.Errorf("%v on %s returned %v", command, conn.node.Name, replies)
		}
		page := replies[0].Elements
		if pageLength != "" {
			cursor, page = string(page[0].Bytes), page[1].Elements
		}
		for _, key := range page {
			keys = append(keys, string(key.Bytes))
		}
		if cursor == "0" {
			slices.Sort(keys)
			return keys, nil
		}
	}
}
