//go:build extended

package consistency

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// Errors that the client substitutes for a reply.
const (
	notSentError = "NOTSENT"
	noReplyError = "NOREPLY"
)

// reply is a RESP2 value with the time of its arrival.
type reply struct {
	text, errorText string
	isNull          bool
	elements        []reply
	arrival         time.Duration
}

func convertReply(value resp.Value) (r reply) {
	switch r.isNull = value.Kind == resp.KindNull; value.Kind {
	case resp.KindError:
		r.errorText = string(value.Bytes)
	case resp.KindInteger:
		r.text = strconv.FormatInt(value.Integer, 10)
	default:
		r.text = string(value.Bytes)
	}
	for _, element := range value.Elements {
		r.elements = append(r.elements, convertReply(element))
	}
	return r
}

func (r reply) listTexts() (texts []string) {
	for _, element := range r.elements {
		texts = append(texts, element.text)
	}
	return texts
}

func classifyReply(r reply) string {
	switch code, _, _ := strings.Cut(strings.TrimPrefix(r.errorText, "CLUSTERDOWN: "), " "); code {
	case "":
		return okOutcome
	case "MOVED", "UNAVAILABLE", notSentError:
		return rejectedOutcome
	case "UNKNOWNOUTCOME", noReplyError:
		return unknownOutcome
	}
	return unexpectedOutcome
}

// client never resends by itself, and learns routes only from its own redirects.
type client struct {
	*experiment
	index       int
	random      *rand.Rand
	connections map[string]*respclient.Connection
	routes      map[slot.ID]string
	valueCount  int
	operations  []operation
	// usesReplicas makes the client send READONLY, and choose any replica of the shard that it would ask.
	usesReplicas bool

	// The destination of the next request.
	slot    slot.ID
	address string
	timeout time.Duration
}

// selectNode chooses the node for slot id. One request in 16 ignores the route, to reach deposed leaders and old owners.
func (c *client) selectNode(id slot.ID) {
	c.slot, c.address, c.timeout = id, c.routes[id], 5*time.Second
	if c.address == "" || c.random.IntN(16) == 0 {
		c.address = c.addresses[c.random.IntN(len(c.addresses))]
		c.timeout = 150 * time.Millisecond
	} else if c.index%2 == 0 {
		c.timeout = 400 * time.Millisecond
	}
	for shard := c.shardOf[c.address]; c.usesReplicas; {
		if c.address = c.addresses[c.random.IntN(len(c.addresses))]; c.shardOf[c.address] == shard {
			break
		}
	}
	for c.isReadOnly(c.address) {
		c.address = c.addresses[c.random.IntN(len(c.addresses))]
	}
	if !c.hasFaults.Load() {
		c.timeout = 30 * time.Second
	}
}

func (c *client) isReadOnly(address string) bool {
	_, isReadOnly := c.readOnlyNodes.Load(address)
	return isReadOnly
}

func (c *client) closeConnection() {
	if open := c.connections[c.address]; open != nil {
		_ = open.Close()
		delete(c.connections, c.address)
	}
}

// sendCommands sends commands in one write, and returns one reply for each. A command's arguments are separated by spaces.
func (c *client) sendCommands(commands ...string) (call time.Duration, replies []reply) {
	var request resp.Writer
	sendsReadOnly := c.usesReplicas && c.connections[c.address] == nil
	if sendsReadOnly {
		request.WriteCommand("READONLY")
	}
	for _, command := range commands {
		request.WriteCommand(strings.Split(command, " ")...)
	}
	var err error
	failure := noReplyError
	if c.connections[c.address] == nil {
		var dialed net.Conn
		if dialed, err = net.DialTimeout("tcp", c.address, c.timeout); err == nil {
			c.connections[c.address] = respclient.NewConnection(dialed)
		} else {
			failure = notSentError
		}
	}
	open, call := c.connections[c.address], c.getTime()
	if err == nil {
		_ = open.SetDeadline(time.Now().Add(c.timeout))
		_, err = open.Write(request.Bytes())
	}
	if sendsReadOnly && err == nil {
		_, err = open.ReadValue()
	}
	for range commands {
		var value resp.Value
		if err == nil {
			value, err = open.ReadValue()
		}
		r := convertReply(value)
		if err != nil {
			r = reply{errorText: failure}
		}
		r.arrival = c.getTime()
		replies = append(replies, r)
		if fields := strings.Fields(r.errorText); len(fields) == 3 && fields[0] == "MOVED" {
			c.routes[c.slot] = fields[2]
		} else if r.errorText != "" && classifyReply(r) != unexpectedOutcome && c.routes[c.slot] == c.address {
			delete(c.routes, c.slot)
		}
	}
	if err != nil {
		c.closeConnection()
	} else if c.routes[c.slot] == "" && replies[len(replies)-1].errorText == "" {
		c.routes[c.slot] = c.address
	}
	return call, replies
}

// recordReply completes o and appends it to the history. The result is valid until the next call.
func (c *client) recordReply(o operation, call time.Duration, r reply) *operation {
	o.Slot, o.Node, o.Shard = c.slot, c.address, c.shardOf[c.address]
	o.IsOnFollower = c.usesReplicas && c.routes[c.slot] != c.address
	o.Call, o.Return, o.Outcome, o.Error = call, r.arrival, classifyReply(r), r.errorText
	c.operations = append(c.operations, o)
	return &c.operations[len(c.operations)-1]
}

// runCommand sends one command and records it as o.
func (c *client) runCommand(o operation, format string, args ...any) (*operation, reply) {
	call, replies := c.sendCommands(fmt.Sprintf(format, args...))
	return c.recordReply(o, call, replies[0]), replies[0]
}

// runTransaction sends commands between MULTI and EXEC and records them as o.
func (c *client) runTransaction(o operation, commands ...string) (*operation, reply) {
	call, replies := c.sendCommands(append(append([]string{"MULTI"}, commands...), "EXEC")...)
	result := replies[len(replies)-1]
	recorded := c.recordReply(o, call, result)
	for _, queued := range replies[:len(replies)-1] {
		if classifyReply(queued) == rejectedOutcome && strings.HasPrefix(result.errorText, "EXECABORT") {
			recorded.Outcome = rejectedOutcome
		}
	}
	switch {
	case o.WatchedCount != nil && result.isNull:
		recorded.Outcome = rejectedOutcome
	case o.WatchedCount != nil && strings.HasPrefix(result.errorText, "MOVED"),
		recorded.Outcome == okOutcome && len(result.elements) != len(commands):
		recorded.Outcome = unexpectedOutcome
	}
	return recorded, result
}
