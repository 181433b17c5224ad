package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

// See journal/pipeline-preload.md for what these values trade.
const (
	// maxPreloaderCount goroutines of a node preload, and so as many reads of pipelines overlap.
	maxPreloaderCount = 16
	// preloadedInputBytes is the input buffer of a pipeline that misses the cache.
	preloadedInputBytes = 256 << 10
	// minPreloadedWait separates a read of the device from one of the page cache, which costs less than a preload.
	minPreloadedWait = 60 * time.Microsecond
	// Each such wait pays for the preload of preloadsPerMiss commands, up to maxPreloadCredit.
	preloadsPerMiss  = 16
	maxPreloadCredit = 256
	// maxPreloadBytes of memory end the preload of a command. It would copy a large reply that the real run streams.
	maxPreloadBytes = 256 << 10
)

// pipelinePreload overlaps the disk reads of one connection. While processors are spare, other goroutines run its buffered
// commands with Shard.Preload, and the connection still executes them one after another.
type pipelinePreload struct {
	// credit is positive while enough commands wait for the disk.
	credit atomic.Int32
	// consumedEnd and submittedEnd are the offsets in the input up to which commands have started, and are in a preloadJob.
	consumedEnd  atomic.Int64
	submittedEnd int64
}

func (p *pipelinePreload) recordDiskWait(wait time.Duration) {
	if wait >= minPreloadedWait && p.credit.Load() < maxPreloadCredit {
		p.credit.Add(preloadsPerMiss)
	}
}

// preloadJob is a copy of some input.
type preloadJob struct {
	server   *Server
	shard    *shard.Shard
	pipeline *pipelinePreload
	role     auth.Role
	input    []byte
	// inputEnd is the offset of the end of input in that of the connection.
	inputEnd int64
	memory   membudget.Reservation

	mutex          sync.Mutex
	unparsed       []byte
	preloaderCount int
}

// shouldPreload reports whether the connection's pipeline is limited by the latency of the disk.
func (c *connection) shouldPreload() bool {
	return c.preload.credit.Load() > 0 && c.server.hasSpareCapacity()
}

// startPreload submits the whole commands of the unparsed input that are in no job yet.
func (c *connection) startPreload(hosted *shard.Shard) {
	p := &c.preload
	start := max(p.submittedEnd, c.input.ConsumedBytes)
	p.startJob(c.server, hosted, c.client.role, c.input.GetUnparsed()[start-c.input.ConsumedBytes:], start)
}

// PrepareCommands implements shardservice.Batch. Its offsets count back from the end of the payload.
func (r *routedBatch) PrepareCommands(payload []byte, index int, role auth.Role) {
	b := r.batch
	if index%storage.PrefetchGroupLength == 0 {
		var buffer [storage.PrefetchGroupLength]parsedCommand
		prefetchCommands(r.shard, b.parseAhead(buffer[:0], payload))
	}
	if r.preload == nil && b.request.Waits.Disk >= minPreloadedWait && b.server.hasSpareCapacity() {
		// The preloaders skip the command that is about to run.
		_, rest := resp.PeekArguments(nil, payload)
		r.preload = new(pipelinePreload)
		r.preload.recordDiskWait(b.request.Waits.Disk)
		r.preload.consumedEnd.Store(-int64(len(rest)))
		r.preload.startJob(b.server, r.shard, role, rest, -int64(len(rest)))
	} else if r.preload != nil {
		r.preload.consumedEnd.Store(-int64(len(payload)))
	}
}

// startJob preloads the whole commands of input, which has the offset start.
func (p *pipelinePreload) startJob(server *Server, hosted *shard.Shard, role auth.Role, input []byte, start int64) {
	byteCount := 0
	for args := [][]byte(nil); byteCount < preloadedInputBytes; {
		var consumed int
		if args, consumed = peekCommand(args[:0], input[byteCount:]); consumed == 0 {
			break
		}
		byteCount += consumed
	}
	if p.submittedEnd = start + int64(byteCount); byteCount == 0 || !server.preloaders.TryAcquire(1) {
		return
	}
	job := &preloadJob{
		server: server, shard: hosted, pipeline: p, role: role, inputEnd: p.submittedEnd, preloaderCount: 1,
		input: append(bytepool.Get(byteCount), input[:byteCount]...),
	}
	job.unparsed, job.memory.Budget = job.input, &server.bufferBudget
	job.memory.Grow(cap(job.input))
	go job.preloadCommands()
}

// preloader is the working memory of one goroutine of a job.
type preloader struct {
	context command.Context
	output  resp.Writer
	meter   membudget.Meter
	// budget is separate from client memory, so that a preload causes no refusal.
	budget membudget.Budget
	args   [][]byte
}

var preloaderPool = sync.Pool{New: func() any {
	p := &preloader{output: resp.Writer{Protocol: resp.Protocol2}}
	p.context.Reply, p.context.Meter, p.output.Meter = &p.output, &p.meter, &p.meter
	p.meter.Budget, p.budget.LimitBytes = &p.budget, maxPreloadBytes
	return p
}}

func (j *preloadJob) preloadCommands() {
	p := preloaderPool.Get().(*preloader)
	for j.takeCommand(p) {
		cmd, err := command.Lookup(p.args)
		if err != nil || cmd.Handler == nil || cmd.Scope != command.ScopeSlot || cmd.Has(command.PubSub|command.Importer) ||
			j.role < j.server.commands[cmd.ID].requiredRole || !cmd.Has(command.ReadOnly) && !j.shard.IsLeader() {
			continue
		}
		if id, hasKeys, err := cmd.FindSlot(p.args); hasKeys && err == nil {
			p.meter.Start()
			j.pipeline.recordDiskWait(j.shard.Preload(&p.context, id, cmd, p.args))
			p.meter.Stop()
			p.output.Reset()
			p.output.Shrink(maxPooledOutputBytes)
			p.meter.Release()
		}
	}
	preloaderPool.Put(p)
	j.server.preloaders.Release(1)
}

// takeCommand sets p.args to the next command that the connection has not started. Otherwise p leaves the job.
func (j *preloadJob) takeCommand(p *preloader) (hasCommand bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for !hasCommand && len(j.unparsed) > 0 && j.pipeline.credit.Load() > 0 {
		var consumed int
		p.args, consumed = peekCommand(p.args[:0], j.unparsed)
		j.unparsed = j.unparsed[consumed:]
		hasCommand = j.inputEnd-int64(len(j.unparsed)) > j.pipeline.consumedEnd.Load()
	}
	if hasCommand {
		if j.pipeline.credit.Add(-1); len(j.unparsed) > 0 && j.server.preloaders.TryAcquire(1) {
			j.preloaderCount++
			go j.preloadCommands()
		}
	} else if j.preloaderCount--; j.preloaderCount == 0 {
		bytepool.Put(j.input)
		j.memory.Release()
	}
	return hasCommand
}
