package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// connectionsPerNode pipelines run on each node, which executes one pipeline serially.
	connectionsPerNode = 4
	sectionsPerShard   = 4
	retryInterval      = 100 * time.Millisecond
)

// request is an encoded command that may be executed any number of times.
type request struct {
	slot    slot.ID
	encoded []byte
	// largeUnit, if set, continues encoded. file resolves its references.
	largeUnit []byte
	file      *io.SectionReader
	// wrapper, unless empty, is the subcommand of IMPORTSLOT that runs the request on the fenced slot of key.
	wrapper string
	key     []byte
}

// newKeyRequest returns the command "name key args...".
func newKeyRequest(name string, key []byte, args ...string) request {
	r := newRequest(slot.HashKey(key), append(append(strings.Fields(name), string(key)), args...)...)
	if r.wrapper, r.key = "READ", key; slices.Contains([]string{"DEL", "PEXPIREAT", "HPEXPIREAT", "XGROUP SETID", "XGROUP CREATECONSUMER", "XCLAIM"}, name) {
		r.wrapper = "WRITE"
	} else if strings.HasPrefix(name, "IMPORTSLOT ") {
		r.wrapper = "LOAD"
	}
	return r
}

// appendWrapped appends the parts of the request's encoding within its wrapper.
func (r *request) appendWrapped(parts [][]byte, importID uint64) [][]byte {
	prefix := []string{"IMPORTSLOT", r.wrapper, string(r.key)}
	if r.wrapper != "READ" {
		prefix = append(prefix, formatInt(int64(importID)))
	}
	header, headerBytes, _ := resp.ParseToken(r.encoded) // A resp.Writer has encoded it.
	var w resp.Writer
	w.WriteArrayHeader(len(prefix) + header.CountChildren())
	for _, argument := range prefix {
		w.WriteBulkString(argument)
	}
	return append(parts, w.Bytes(), r.encoded[headerBytes:])
}

func newRequest(id slot.ID, args ...string) request {
	var w resp.Writer
	w.WriteCommand(args...)
	return request{slot: id, encoded: w.Bytes()}
}

func formatInt[Integer int | int64](value Integer) string { return strconv.FormatInt(int64(value), 10) }

// rejectionError is an error reply that a retry would not change.
type rejectionError struct {
	requestIndex int
	reply        string
}

func (e *rejectionError) Error() string { return e.reply }

func isRejectedWith(err error, replyPrefix string) bool {
	rejection, isRejected := errors.AsType[*rejectionError](err)
	return isRejected && strings.HasPrefix(rejection.reply, replyPrefix)
}

// bulkRouter pipelines many requests to the owners of their slots at once. It is safe for concurrent use.
type bulkRouter struct {
	pool         *respclient.Pool
	stallTimeout time.Duration
	routes       respclient.RouteTable
	// bypassesFence is set for the destination of a live import.
	bypassesFence bool
	// importID is the keyspace.ImportID that each write then carries. A retry has the latest epoch.
	importID atomic.Uint64
	// shardSlots has one slot of each shard.
	shardSlots []slot.ID
	// loadPermits admits the sections that load at once, and so bounds their memory.
	loadPermits    *semaphore.Weighted
	largeUnitMutex sync.Mutex
}

func newBulkRouter(pool *respclient.Pool, shards []*admin.Shard, stallTimeout time.Duration) *bulkRouter {
	r := &bulkRouter{pool: pool, stallTimeout: stallTimeout, loadPermits: semaphore.NewWeighted(int64(min(sectionsPerShard*len(shards), runtime.GOMAXPROCS(0))))}
	for _, shard := range shards {
		r.routes.Seeds = append(append(r.routes.Seeds, shard.Primary), shard.Replicas...)
		r.shardSlots = append(r.shardSlots, shard.Slots.ListRanges()[0].First)
		for id := range shard.Slots.All() {
			r.routes.SetRoute(id, shard.Primary)
		}
	}
	return r
}

// doAll returns a reply for each request. The requests of a slot are sent in order, but an earlier one may
// be retried after a later one. With a rejectionError, it also returns the replies so far.
func (r *bulkRouter) doAll(ctx context.Context, requests []request) ([]resp.Value, error) {
	replies := make([]resp.Value, len(requests))
	pending := make([]int, len(requests))
	for index := range pending {
		pending[index] = index
	}
	for deadline := time.Now().Add(r.stallTimeout); len(pending) > 0; {
		failure := r.sendRound(ctx, requests, pending, replies)
		var remaining []int
		for _, index := range pending {
			if reply := replies[index]; reply.Kind == resp.KindError {
				if failure = errors.New(string(reply.Bytes)); !r.handleErrorReply(requests[index].slot, string(reply.Bytes)) {
					return replies, &rejectionError{index, string(reply.Bytes)}
				}
			} else if reply.Kind != 0 {
				continue
			}
			remaining, replies[index] = append(remaining, index), resp.Value{}
		}
		if len(remaining) < len(pending) {
			deadline = time.Now().Add(r.stallTimeout)
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("no request succeeded for %s: %w", r.stallTimeout, failure)
		} else if err := clock.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
		pending = remaining
	}
	return replies, nil
}

// readLatestTime returns the latest clock among the owners of ids.
func (r *bulkRouter) readLatestTime(ctx context.Context, ids ...slot.ID) (nowMillis int64, err error) {
	var requests []request
	for _, id := range ids {
		requests = append(requests, newRequest(id, "TIME"))
	}
	replies, err := r.doAll(ctx, requests)
	if err != nil {
		return 0, fmt.Errorf("TIME: %w", err)
	}
	for _, reply := range replies {
		if len(reply.Elements) != 2 {
			return 0, fmt.Errorf("the reply to TIME has %d elements, expected 2", len(reply.Elements))
		}
		seconds, secondsErr := strconv.ParseInt(string(reply.Elements[0].Bytes), 10, 64)
		micros, microsErr := strconv.ParseInt(string(reply.Elements[1].Bytes), 10, 64)
		nowMillis, err = max(nowMillis, seconds*1000+micros/1000), errors.Join(err, secondsErr, microsErr)
	}
	return nowMillis, err
}

// handleErrorReply updates the slot's address, and reports whether to retry.
func (r *bulkRouter) handleErrorReply(id slot.ID, reply string) bool {
	code := resp.ParseErrorCode(reply)
	if code == "MOVED" || code == "UNAVAILABLE" || code == "UNKNOWNOUTCOME" {
		r.routes.HandleFailure(id, r.routes.LocateSlot(id), reply)
	}
	return respclient.IsRetryableCode(code) || code == "UNKNOWNOUTCOME" || code == "OOM"
}

// sendRound sends each pending request once, and returns a network error if there was one.
func (r *bulkRouter) sendRound(ctx context.Context, requests []request, pending []int, replies []resp.Value) error {
	type pipeline struct {
		address         string
		connectionIndex slot.ID
	}
	indexesByPipeline := map[pipeline][]int{}
	// The requests of a slot must share a pipeline, even if its route changes meanwhile.
	addressBySlot := map[slot.ID]string{}
	for _, index := range pending {
		id := requests[index].slot
		if addressBySlot[id] == "" {
			addressBySlot[id] = r.routes.LocateSlot(id)
		}
		target := pipeline{addressBySlot[id], id % connectionsPerNode}
		indexesByPipeline[target] = append(indexesByPipeline[target], index)
	}
	var group errgroup.Group
	for target, indexes := range indexesByPipeline {
		group.Go(func() error {
			err := r.sendPipeline(ctx, target.address, requests, indexes, replies)
			if err == nil || ctx.Err() != nil {
				return nil //nolint:nilerr // doAll reports the end of ctx.
			}
			// A paused node costs a quarter of stallTimeout, so the next attempt avoids it.
			r.routes.AvoidNode(target.address)
			return fmt.Errorf("node %s: %w", target.address, err)
		})
	}
	return group.Wait()
}

func (r *bulkRouter) sendPipeline(ctx context.Context, address string, requests []request, indexes []int, replies []resp.Value) error {
	parts := make([][]byte, 0, 3*len(indexes))
	for _, index := range indexes {
		if r.bypassesFence && requests[index].wrapper != "" {
			parts = requests[index].appendWrapped(parts, r.importID.Load())
		} else {
			parts = append(parts, requests[index].encoded)
		}
		parts = append(parts, requests[index].largeUnit)
	}
	// A paused node is abandoned early enough to try the others.
	replyTimeout := r.stallTimeout / 4
	return r.pool.WithConnection(ctx, address, func(c *respclient.Connection) error {
		defer context.AfterFunc(ctx, func() { _ = c.Close() })()
		encoded, largeUnit := slices.Concat(parts[:len(parts)-1]...), parts[len(parts)-1]
		if largeUnit != nil {
			// Its request is sent alone, so no reply is due yet, and the unit needs no copy.
			output := writerFunc(func(data []byte) error {
				deadlineErr := c.SetDeadline(time.Now().Add(replyTimeout))
				_, err := c.Write(data)
				return errors.Join(err, deadlineErr)
			})
			if err := output(encoded); err != nil {
				return err
			} else if err := rdb.WriteResolved(output, largeUnit, requests[indexes[0]].file); err != nil {
				return err
			}
			encoded = nil
		}
		return c.Exchange(time.Now().Add(replyTimeout), encoded, len(indexes), func(encoded []byte) {
			replies[indexes[0]], _, _ = resp.ParseValue(bytes.Clone(encoded)) // Exchange has parsed it.
			indexes = indexes[1:]
			_ = c.SetDeadline(time.Now().Add(replyTimeout)) // It fails only on a closed connection.
		})
	})
}
