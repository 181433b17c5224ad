package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/chaos/history"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

const (
	// replyTimeout exceeds the time after which a deposed leader answers UNKNOWNOUTCOME.
	replyTimeout = 3 * time.Second
	retryDelay   = 10 * time.Millisecond
	// maxOnceAttempts bounds the retries of an idempotent purchase, whose outcome may stay unknown.
	maxOnceAttempts = 50
)

// client has one operation in flight and records every attempt. It learns routes
// only from its own redirects and failures, so it keeps using a deposed leader
// for as long as that leader answers.
type client struct {
	run    *run
	id     int
	random *rand.Rand
	// pinnedAddress, if set, receives every request.
	pinnedAddress string
	// obeysSuspension limits the client to reads while a fault has suspended writes.
	obeysSuspension bool
	routes          respclient.RouteTable
	connections     respclient.Pool
	writeCount      int
}

func (r *run) newClient(pinnedAddress string) *client {
	return &client{
		run: r, id: int(r.clientCount.Add(1)) - 1, random: r.newRandom(), pinnedAddress: pinnedAddress, obeysSuspension: pinnedAddress == "",
		routes:      respclient.RouteTable{Seeds: r.session.Client.ListSeeds()},
		connections: respclient.Pool{Credentials: r.session.Client.Credentials},
	}
}

// sendUntilCancelled sends random operations on slots, with a mean pause of thinkTime.
func (c *client) sendUntilCancelled(ctx context.Context, slots []slot.ID, actions []history.Action, thinkTime time.Duration) {
	defer c.connections.Close()
	for clock.Sleep(ctx, time.Duration(c.random.ExpFloat64()*float64(thinkTime))) == nil {
		id, action := injector.PickRandom(c.random, slots), injector.PickRandom(c.random, actions)
		if c.obeysSuspension && c.run.session.Workload.AreWritesSuspended() {
			action = injector.PickRandom(c.random, readActions)
		}
		operation := c.sendOperation(id, action, c.makeValue(action))
		switch {
		case c.pinnedAddress != "":
		case action == history.BuyOnce:
			// Some acknowledged purchases are sent again too, as after a lost reply.
			for attempt := 1; attempt < maxOnceAttempts && (operation.Outcome != history.OK || c.random.IntN(8) == 0); attempt++ {
				if clock.Sleep(ctx, retryDelay) != nil {
					return
				}
				operation = c.sendOperation(id, action, operation.Value)
			}
		case strings.HasPrefix(operation.Error, traffic.ReasonMoved):
			// A new value shows whether the redirected attempt was applied after all.
			c.sendOperation(id, action, c.makeValue(action))
		}
	}
}

func (c *client) makeValue(action history.Action) string {
	if !isWrite(action) {
		return ""
	}
	c.writeCount++
	return fmt.Sprintf("%d.%d", c.id, c.writeCount)
}

func (c *client) sendOperation(id slot.ID, action history.Action, value string) history.Operation {
	operation := history.Operation{Client: c.id, Node: cmp.Or(c.pinnedAddress, c.routes.LocateSlot(id)), Slot: id, Action: action, Value: value}
	c.exchange(&operation)
	operation.ReturnNanos = c.run.getNanos()
	c.run.history.AddOperation(operation)
	if operation.Outcome != history.OK {
		c.routes.HandleFailure(id, operation.Node, operation.Error)
	}
	return operation
}

func (c *client) exchange(operation *history.Operation) {
	var replies []resp.Value
	operation.CallNanos, operation.Outcome = c.run.getNanos(), history.Rejected
	err := c.connections.WithConnection(context.Background(), operation.Node, func(connection *respclient.Connection) (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
		defer cancel()
		operation.CallNanos, operation.Outcome = c.run.getNanos(), history.Unknown
		replies, err = connection.DoPipeline(ctx, listCommands(operation, c.run.id)...)
		return err
	})
	if err != nil {
		operation.Error = err.Error()
		return
	}
	var reply resp.Value
	for _, reply = range replies {
		if reply.Kind == resp.KindError && operation.Error == "" {
			operation.Error = string(reply.Bytes)
		}
	}
	switch code := resp.ParseErrorCode(operation.Error); {
	case code == "" && parseReply(operation, reply):
		operation.Outcome = history.OK
	case reply.Kind == resp.KindError && respclient.IsRetryableCode(code) && (code != "MOVED" || !slices.Contains(c.run.routers, operation.Node)):
		operation.Outcome = history.Rejected
	case code == "UNKNOWNOUTCOME":
		operation.Outcome = history.Unknown
	default:
		operation.Outcome, operation.Error = history.Unexpected, cmp.Or(operation.Error, fmt.Sprintf("%+v", reply))
	}
}

// requireOperation sends one operation, and returns an error if it was rejected or its outcome is unknown.
func (c *client) requireOperation(id slot.ID, action history.Action) error {
	if operation := c.sendOperation(id, action, c.makeValue(action)); operation.Outcome == history.Rejected || operation.Outcome == history.Unknown {
		return fmt.Errorf("slot %d: %s", id, &operation)
	}
	return nil
}

// readFinalState ends the history of every object with a successful read.
func (c *client) readFinalState(ctx context.Context, slots []slot.ID) error {
	defer c.connections.Close()
	for _, id := range slots {
		for _, action := range []history.Action{history.ReadRegister, history.ReadLease, history.Audit, history.ListReceipts} {
			err := injector.RetryUntilRecovered(ctx, func(context.Context) error { return c.requireOperation(id, action) })
			if err != nil {
				return fmt.Errorf("final read of %w", err)
			}
		}
	}
	return nil
}

// probeNodes implements injector.Injector.ProbeNodes, on the slots of each node's shard.
func (r *run) probeNodes(ctx context.Context, nodes []*localcluster.Process, probes ...injector.Probe) (stop func()) {
	var loops []func(context.Context)
	for _, node := range nodes {
		if node.Kind != localcluster.KindNode {
			continue
		}
		slots := r.listHistorySlots(r.getStatus().Shards[node.Shard].Slots)
		for _, probe := range probes {
			if c := r.newClient(node.ClientAddress); len(slots) > 0 {
				loops = append(loops, func(ctx context.Context) { c.sendUntilCancelled(ctx, slots, actionsByProbe[probe], retryDelay) })
			}
		}
	}
	return startLoops(ctx, loops...)
}

// startLoops runs each of loops on a goroutine. stop cancels them and waits.
func startLoops(ctx context.Context, loops ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, loop := range loops {
		group.Go(func() { loop(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *run) writeAndReadBack(ctx context.Context, shard int, inject func() error) error {
	c := r.newClient("")
	defer c.connections.Close()
	var id slot.ID
	err := injector.RetryUntilRecovered(ctx, func(context.Context) error {
		slots := r.listHistorySlots(r.getStatus().Shards[shard].Slots)
		if len(slots) == 0 {
			return fmt.Errorf("shard %d owns no recorded slot", shard)
		}
		id = injector.PickRandom(c.random, slots)
		return c.requireOperation(id, history.WriteRegister)
	})
	if err != nil {
		return err
	} else if err := inject(); err != nil {
		return err
	}
	return injector.RetryUntilRecovered(ctx, func(context.Context) error { return c.requireOperation(id, history.ReadRegister) })
}
