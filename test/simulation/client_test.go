package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	maxClientCount = 10
	lostReplyEvent = "a reply is lost"
	lostReply      = "lost"
)

// client sends operations and records them. It never resends one, and has no timeout.
type client struct {
	*cluster
	index int
	// isNamed makes it name itself redis-py, so that it gets none of the replies for phpredis.
	isNamed bool
	// usesReplicas makes it send READONLY, and send many requests to any replica of a shard.
	usesReplicas bool
	// router, if set, gets all its requests.
	router      *member
	routes      map[slot.ID]*member
	connections map[*member]*connection
}

type connection struct {
	*respclient.Connection
	node    *member
	process *simulator.Process
	// closesAfterWrite makes the next request the last, so that the node sees a disconnect while it runs.
	closesAfterWrite bool
	// splitsWrite sends requests in two segments.
	splitsWrite bool
	// watchedKey, if set, is watched between the first two commands of the next pipeline.
	watchedKey string
	// unknownOperations is only kept for a router.
	unknownOperations []*operation
}

// outcome classifies the reply to an operation.
type outcome int

const (
	executed outcome = iota
	redirected
	// overtaken is the refusal of an operation whose successor has an unknown outcome.
	overtaken
	refused
	unknown
)

func newClient(c *cluster, index int) *client {
	return &client{cluster: c, index: index, routes: map[slot.ID]*member{}, connections: map[*member]*connection{}}
}

// connectToSlot returns nil if the node that is believed to serve slot id is unreachable.
func (c *client) connectToSlot(id slot.ID) *connection {
	if c.routes[id] == nil {
		c.routes[id] = simulator.Choose(c.nodes...)
	}
	if shard := c.routes[id].shard; c.usesReplicas && shard != noShard && simulator.WithProbability(0.7) {
		c.routes[id] = simulator.Choose(slices.DeleteFunc(slices.Clone(c.nodes), func(node *member) bool { return node.shard != shard })...)
	}
	conn := c.connectToNode(c.routes[id])
	if conn == nil {
		delete(c.routes, id)
	}
	return conn
}

func (c *client) connectToNode(node *member) *connection {
	node = cmp.Or(c.router, node)
	if conn := c.connections[node]; conn != nil && conn.process.HasEnded() {
		c.disconnect(conn)
	}
	if c.connections[node] == nil {
		dialed, err := respclient.Dial(context.Background(), node.clientAddress, auth.ClientCredentials{})
		if err != nil {
			return nil
		}
		c.connections[node] = &connection{Connection: dialed, node: node, process: node.Process}
		if c.usesReplicas {
			c.exchange(c.connections[node], []string{"READONLY"})
		} else if c.isNamed {
			c.exchange(c.connections[node], []string{"CLIENT", "SETINFO", "LIB-NAME", "redis-py"})
		}
	}
	return c.connections[node]
}

// timedReply is a reply with its arrival.
type timedReply struct {
	resp.Value
	arrivedAt time.Time
}

// exchange sends commands in one write. It returns fewer replies if the connection breaks.
func (c *client) exchange(conn *connection, commands ...[]string) (replies []timedReply) {
	var request resp.Writer
	for _, command := range commands {
		request.WriteCommand(command...)
	}
	unsent := request.Bytes()
	if conn.splitsWrite {
		count, _ := conn.Write(unsent[:rand.IntN(len(unsent))]) // The second write fails too.
		time.Sleep(10 * c.networkLatency)
		unsent = unsent[count:]
	}
	_, err := conn.Write(unsent)
	if conn.closesAfterWrite && err == nil {
		err = conn.Conn.(*net.TCPConn).CloseWrite()
		defer c.disconnect(conn)
	}
	for err == nil && len(replies) < len(commands) {
		var reply resp.Value
		if reply, err = conn.ReadValue(); err == nil {
			replies = append(replies, timedReply{reply, time.Now()})
		}
	}
	if err != nil {
		c.disconnect(conn)
	}
	return replies
}

// exchangeOnSlot sends commands outside the histories, and returns the result of selectReply.
func (c *client) exchangeOnSlot(id slot.ID, commands ...[]string) resp.Value {
	var replies []timedReply
	if conn := c.connectToSlot(id); conn != nil {
		replies = c.exchange(conn, commands...)
	}
	return c.selectReply(id, replies, len(commands))
}

// selectReply returns the first error, after which it updates the route of slot id, or else the last reply.
func (c *client) selectReply(id slot.ID, replies []timedReply, expectedCount int) resp.Value {
	if len(replies) < expectedCount {
		delete(c.routes, id)
		c.recordEvent(lostReplyEvent)
		return resp.Value{Token: resp.Token{Kind: resp.KindError}}
	}
	index := slices.IndexFunc(replies, func(reply timedReply) bool { return reply.Kind == resp.KindError })
	if index < 0 {
		return replies[expectedCount-1].Value
	}
	delete(c.routes, id)
	if address, isMoved := resp.ParseMoved(string(replies[index].Bytes)); isMoved {
		c.routes[id] = c.findNode(address)
	} else if strings.Contains(string(replies[index].Bytes), "ERR ONCE") {
		c.fail("slot %d returned the unexpected error %q", id, replies[index].Bytes)
	}
	return replies[index].Value
}

func (c *client) disconnect(conn *connection) {
	conn.Close()
	if c.connections[conn.node] == conn {
		delete(c.connections, conn.node)
	}
}

// sendPipeline records operations in their histories, and reports whether all were executed.
func (c *client) sendPipeline(conn *connection, operations ...*operation) (isExecuted bool) {
	var commands [][]string
	var endIndexes []int
	for _, o := range operations {
		o.client, o.calledAt = c.index, time.Now()
		commands = append(commands, encodeOperation(o)...)
		endIndexes = append(endIndexes, len(commands))
		c.Logf("send to %s: %v", conn.node.Name, o)
	}
	if conn.watchedKey != "" {
		commands = slices.Insert(commands, 1, []string{"WATCH", conn.watchedKey})
	}
	replies := c.exchange(conn, commands...)
	if conn.watchedKey != "" && len(replies) > 1 {
		replies = slices.Delete(replies, 1, 2)
	}
	defer func() { conn.splitsWrite, conn.watchedKey = false, "" }()
	var outcomes []outcome
	for index, o := range operations {
		if end := endIndexes[index]; end > len(replies) {
			outcomes = append(outcomes, c.recordLostReply(conn, o))
		} else {
			start := append([]int{0}, endIndexes...)[index]
			outcomes = append(outcomes, c.recordReply(conn, o, replies[start:end]))
			c.checkPipelineOrder(operations[:index+1], outcomes)
			if !conn.splitsWrite {
				c.checkBarrier(operations[:index+1], outcomes)
			}
		}
		c.Logf("reply from %s: %v: %s", conn.node.Name, o, o.reply)
		if c.router != nil {
			c.recordRoutedOutcome(conn, o, outcomes[index])
		}
		if outcomes[index] == executed || outcomes[index] == unknown && !o.isRead() {
			o.group.history = append(o.group.history, o)
		}
		if o.form == scriptForm && outcomes[index] == executed && !o.isRead() && o.reply != errorReply && !o.usesDigest {
			o.group.storedScripts = append(o.group.storedScripts, o.scriptComment)
		}
		if o.isUnknown && !o.isRead() {
			o.group.unknownCount++
		}
	}
	return !slices.ContainsFunc(outcomes, func(o outcome) bool { return o != executed })
}

// recordLostReply relies on the node having closed the connection, after which only a forwarded command can still run,
// or an unpipelined transaction whose unknown outcome the disconnect reports. Both need conn.splitsWrite.
func (c *client) recordLostReply(conn *connection, o *operation) outcome {
	o.reply, o.isUnknown = lostReply, true
	delete(c.routes, o.group.slot)
	c.recordEvent(lostReplyEvent)
	if !conn.splitsWrite {
		o.returnedAt = time.Now()
	}
	return unknown
}

// recordReply takes the replies to all commands of o.
func (c *client) recordReply(conn *connection, o *operation, replies []timedReply) outcome {
	last := replies[len(replies)-1]
	o.reply, o.returnedAt = formatOperationReply(o, last.Value), last.arrivedAt
	// A refused command of a transaction explains the EXECABORT that follows.
	if index := slices.IndexFunc(replies, func(reply timedReply) bool { return reply.Kind == resp.KindError }); index >= 0 {
		return c.recordError(o, string(replies[index].Bytes))
	}
	isReplica := conn.node.shard != noShard
	if isReplica && c.usesReplicas && conn.node != c.leaders[conn.node.shard] && o.isRead() {
		c.recordEvent("a follower answers")
	} else if isReplica && o.form == plainForm && last.Kind != resp.KindNull && !o.isFlush() {
		c.leaders[conn.node.shard], c.lastLeader, c.lastSlot = conn.node, conn.node, o.group.slot
	}
	// A watched transaction may abort, and a blocking command may time out, without a cause in the history.
	if last.Kind == resp.KindNull && o.commands != nil && (o.watchedKey != "" || o.commands[0][0] == "BLPOP") {
		return refused
	}
	return executed
}

func (c *client) recordError(o *operation, text string) outcome {
	o.reply = "-" + text
	code, _, _ := strings.Cut(strings.TrimPrefix(text, "CLUSTERDOWN: "), " ")
	c.recordEvent("reply " + code)
	switch address, isMoved := resp.ParseMoved(text); {
	case isMoved:
		c.routes[o.group.slot] = c.findNode(address)
		return redirected
	case code == "UNAVAILABLE" && strings.Contains(text, "a later one"):
		return overtaken
	case code == "UNAVAILABLE", code == "OOM", strings.Contains(text, "exceeded the time limit"):
		delete(c.routes, o.group.slot)
		return refused
	case code == "UNKNOWNOUTCOME":
		// A leader has executed the operation before its reply, but a forwarded one may still be on its way.
		if o.isUnknown = true; strings.Contains(text, "did not answer") {
			o.returnedAt = time.Time{}
		}
		return unknown
	case strings.Contains(text, "not an integer"), strings.Contains(text, "no such key"),
		strings.Contains(text, "NOGROUP"), strings.Contains(text, "BUSYGROUP"), strings.Contains(text, "requires the key to exist"):
		o.reply = errorReply
		return executed
	}
	c.fail("%v got the undocumented error %q", o, text)
	return unknown
}

// checkPipelineOrder checks the last of operations. A client resends a redirected operation, which must
// therefore not be overtaken in its slot. A dropped write takes its successors with it, unlike an unconfirmed read.
func (c *client) checkPipelineOrder(operations []*operation, outcomes []outcome) {
	last, lastOutcome := operations[len(operations)-1], outcomes[len(outcomes)-1]
	for index, earlier := range operations[:len(operations)-1] {
		isOvertaken := outcomes[index] == redirected && (lastOutcome == executed || lastOutcome == unknown) ||
			outcomes[index] == overtaken && lastOutcome == executed && earlier.hasEffects()
		if isOvertaken && earlier.group.slot == last.group.slot {
			c.fail("a pipeline continued after %q to %v:\n%v returned %s", earlier.reply, earlier, last, last.reply)
		}
	}
}
