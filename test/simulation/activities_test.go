package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func (w *workload) sendOperation(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, w.makeOperation(g, chooseForm()))
	}
}

// readAllKeys shows which writes have taken effect, and so keeps the search for a linearization small.
func (w *workload) readAllKeys(c *client, g *group) {
	o := &operation{group: g, form: transactionForm}
	for _, key := range groupKeys {
		o.commands = append(o.commands, makeReadCommand(key))
	}
	if conn := c.connectToSlot(g.slot); conn != nil && c.sendPipeline(conn, o) {
		g.unknownCount = 0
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

// sendSplitPipeline sends two commands in two segments to a node that never serves their slot.
// A WATCH between them makes the second a command to forward, although the first has been redirected.
func (w *workload) sendSplitPipeline(c *client, g *group) {
	watchedSlot := simulator.Choose(dataSlots...)
	owner, isFixed := w.getFixedOwner(g.slot)
	watchedOwner, isWatchedFixed := w.getFixedOwner(watchedSlot)
	if !isFixed || !isWatchedFixed || owner == watchedOwner {
		return
	}
	if conn := c.connectToNode(simulator.Choose(w.listReplicas(watchedOwner)...)); conn != nil {
		conn.splitsWrite, conn.watchedKey = true, slot.MakeKey(watchedSlot, "unused")
		c.sendPipeline(conn, w.makeOperation(g, plainForm), w.makeOperation(g, plainForm))
		c.disconnect(conn)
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
	time.Sleep(simulator.ChooseDuration(w.minWatchDuration, 2*time.Second))
	transaction := w.makeOperation(g, transactionForm)
	if transaction.watchedKey = key; c.sendPipeline(conn, transaction) {
		c.recordEvent("a watched transaction commits")
	}
}

// watchOtherTag watches one counter and changes the other, at the same time as other clients do the opposite.
func (w *workload) watchOtherTag(c *client, g *group) {
	conn, index := c.connectToSlot(g.slot), rand.IntN(2)
	if conn == nil || !c.sendPipeline(conn, &operation{group: g, watchedKey: counterKeys[index]}) {
		return
	}
	w.waitForBurst()
	c.sendPipeline(conn, &operation{group: g, form: transactionForm, watchedKey: counterKeys[index], commands: [][]string{{"INCRBY", counterKeys[1-index], "1"}}})
}

// sendToBothShards ignores redirects, and so reaches the next owner of a slot before the previous one names it.
func (w *workload) sendToBothShards(c *client, g *group) {
	if leader := simulator.Choose(w.leaders...); leader != nil && simulator.WithProbability(0.7) {
		c.routes[g.slot] = leader
	}
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.sendPipeline(conn, w.makeOperation(g, plainForm))
	}
}

// sendBlockingPop rarely has no timeout. A lost wakeup then leaves it unanswered after the final pushes.
func (w *workload) sendBlockingPop(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		o := &operation{group: g, form: plainForm, commands: [][]string{{"BLPOP", simulator.Choose(listKeys...), "0.3"}}}
		if simulator.WithProbability(0.05) {
			o.commands[0][2], w.blockedPops[c.index] = "0", o
		}
		c.sendPipeline(conn, o)
		w.blockedPops[c.index] = nil
	}
}

// trackKey reads a key into a client-side cache, changes it, and waits for the invalidation or a disconnect.
func (w *workload) trackKey(c *client, g *group) {
	route := c.connectToSlot(g.slot)
	if route == nil {
		return
	}
	cache := newClient(w.cluster, c.index)
	conn, key := cache.connectToNode(route.node), simulator.Choose(counterKeys...)
	if conn == nil {
		return
	}
	defer cache.disconnect(conn)
	replies := cache.exchange(conn, []string{"HELLO", "3"}, []string{"CLIENT", "TRACKING", "ON"}, []string{"GET", g.getStoredKey(key)})
	if len(replies) < 3 || replies[2].Kind != resp.KindBulk && replies[2].Kind != resp.KindNull {
		return
	}
	time.Sleep(simulator.ChooseDuration(w.minWatchDuration, time.Second))
	write := &operation{group: g, form: plainForm, commands: [][]string{{"INCRBY", key, w.makeNumber()}}}
	if route = c.connectToSlot(g.slot); route != nil && c.sendPipeline(route, write) {
		w.Logf("client %d waits for the invalidation of %s %s from %s", c.index, g.name, key, conn.node.Name)
		if push, err := conn.ReadValue(); err == nil && push.Kind == resp.KindPush {
			w.recordEvent("a cached key is invalidated")
		}
	}
}

// rewriteColdValues causes evictions and checkpoints.
func (w *workload) rewriteColdValues(c *client, g *group) {
	if conn := c.connectToSlot(g.slot); conn != nil {
		c.exchange(conn, w.listColdWrites(g.slot)...)
	}
}

func (w *workload) listColdWrites(id slot.ID) (commands [][]string) {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(w.coldValues[id])), 4) {
		command := []string{"MSET"}
		for _, key := range keys {
			command = append(command, key, w.coldValues[id][key])
		}
		commands = append(commands, command)
	}
	return commands
}

// flushShard records FLUSHALL in the history of each group that the shard may own. It takes several entries,
// so it often starts a fault.
func (w *workload) flushShard(c *client, g *group) {
	conn := c.connectToSlot(g.slot)
	if conn == nil {
		return
	}
	if len(w.faults) > 0 && w.injector.breakpoint.node == nil && simulator.WithProbability(0.3) {
		w.injector.breakpoint = breakpoint{conn.node, rand.IntN(2000)}
	}
	flush := operation{client: c.index, group: g, form: plainForm, commands: [][]string{{"FLUSHALL", ""}}, calledAt: time.Now()}
	w.Logf("send to %s: %v", conn.node.Name, &flush)
	result := unknown
	if replies := c.exchange(conn, []string{"FLUSHALL"}); len(replies) > 0 {
		result = c.recordReply(conn, &flush, replies)
	}
	w.Logf("reply from %s: %v: %s", conn.node.Name, &flush, flush.reply)
	for _, g := range w.groups {
		owner, isFixed := w.getFixedOwner(g.slot)
		if o := flush; c.router != nil && (result == executed || result == unknown) {
			o.group, o.isUnknown = g, result == unknown
			c.recordRoutedOutcome(conn, &o, result)
			g.history = append(g.history, &o)
		} else if (result == executed || result == unknown) && (!isFixed || owner == conn.node.shard) {
			o.group, o.isUnknown = g, result == unknown || !isFixed
			g.history = append(g.history, &o)
		}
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
	owner, isFixed := w.getFixedOwner(g.slot)
	isOwner := c.router != nil || isFixed && owner == conn.node.shard && w.spareCount == 0
	if isOwner && !w.flushes && strings.HasPrefix(anchor, strings.TrimSuffix(pattern, "*")) && !slices.Contains(keys, anchor) {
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
