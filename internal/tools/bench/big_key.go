package bench

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// bigKeyMemberBytes and a score of 8 bytes make 2 GB of 30 million members.
	bigKeyMemberBytes = 59
	minBigKeyMembers  = 1000
	maxBigKeyMembers  = 1_000_000_000

	bigKeyLoadBatch       = 500
	bigKeyLoadConcurrency = 4
	bigKeyCommandTimeout  = 10 * time.Minute
	memorySampleInterval  = 250 * time.Millisecond
)

// BigKey is the scenario in which one large sorted set is queried, written, moved,
// streamed and cut down. Member i always has a score in [i, i+1), so every rank is
// known while scores change.
type BigKey struct {
	MemberCount int64
	// Steps are elements of ListBigKeySteps.
	Steps      []string
	Rate       float64
	IsShuffled bool
	// IsReused keeps the set of an earlier run that had neither a removal nor a deletion.
	IsReused bool

	session *Session
	router  *respclient.Router
	slot    slot.ID
	key     string
	probers []*bigKeyProber
	// firstIndex is the lowest member that has not been removed.
	firstIndex int64
	isDeleted  bool
	peakRSS    atomic.Int64
	result     BigKeyResult
}

// BigKeyResult is the result of BigKey.
type BigKeyResult struct {
	MemberCount int64              `json:"members"`
	LoadSeconds float64            `json:"load_seconds"`
	Steps       []BigKeyStepResult `json:"steps"`
	// PeakResidentBytes is the largest used_memory_rss of any node, the load included.
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
}

// BigKeyStepResult has the latencies on the big key itself during a step.
type BigKeyStepResult struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Rank    Latency `json:"zrank"`
	Write   Latency `json:"zadd"`
}

func (r BigKeyResult) String() string {
	text := fmt.Sprintf("%d members loaded in %.1f s; largest resident memory of a node %d MB", r.MemberCount, r.LoadSeconds, r.PeakResidentBytes/1e6)
	for _, step := range r.Steps {
		if text += fmt.Sprintf("\n%s: %.3f s", step.Name, step.Seconds); step.Rank.Count > 0 {
			text += fmt.Sprintf("; ZRANK p50 %.2f ms, p99 %.2f ms; ZADD p50 %.2f ms, p99 %.2f ms, max %.2f ms",
				step.Rank.P50, step.Rank.P99, step.Write.P50, step.Write.P99, step.Write.Max)
		}
	}
	return text
}

// Validate checks the exported fields.
func (b *BigKey) Validate() error {
	if b.MemberCount < minBigKeyMembers || b.MemberCount > maxBigKeyMembers {
		return fmt.Errorf("the big key has %d members, expected %d to %d", b.MemberCount, minBigKeyMembers, maxBigKeyMembers)
	}
	if !(b.Rate >= 1 && b.Rate <= maxRate) {
		return fmt.Errorf("the big key's rate is %v, expected 1 to %.0f", b.Rate, maxRate)
	}
	for index, name := range b.Steps {
		if !slices.Contains(ListBigKeySteps(), name) || (name == deleteStepName && index != len(b.Steps)-1) {
			return fmt.Errorf("big-key step %q is not one of %s, with %s last", name, strings.Join(ListBigKeySteps(), ", "), deleteStepName)
		}
	}
	return nil
}

// formatBigKeyMember returns member index: the index, and random text that depends only on it.
func formatBigKeyMember(index int64) string {
	random, noise := rand.NewPCG(uint64(index), 0), make([]byte, 0, 48)
	for len(noise) < cap(noise) {
		noise = binary.LittleEndian.AppendUint64(noise, random.Uint64())
	}
	member := append(strconv.AppendInt(make([]byte, 0, 80), index, 10), ':')
	return string(base64.RawURLEncoding.AppendEncode(member, noise)[:bigKeyMemberBytes])
}

// Name implements Scenario.
func (b *BigKey) Name() string { return "big-key" }

// Prepare implements Scenario.
func (b *BigKey) Prepare(ctx context.Context, session *Session) error {
	b.slot, _ = session.Config.MovingSlots.FindNext(0)
	b.session, b.key = session, slot.MakeKey(b.slot, ":big-key")
	b.router = &respclient.Router{Pool: &session.Client.Pool, Routes: respclient.RouteTable{Seeds: session.Client.ListSeeds()}, ResendsCommands: true}
	for index := range int64(bigKeyProberCount) {
		b.probers = append(b.probers, newBigKeyProber(b, index))
	}
	defer b.startMemorySampler(ctx)()
	session.Logf("loading %d members into %s", b.MemberCount, b.key)
	startedAt := time.Now()
	err := b.loadMembers(ctx)
	b.result = BigKeyResult{MemberCount: b.MemberCount, LoadSeconds: time.Since(startedAt).Seconds()}
	return err
}

func (b *BigKey) loadMembers(ctx context.Context) error {
	if b.IsReused {
		return b.restoreMembers(ctx)
	}
	if _, err := b.sendCommand(ctx, "UNLINK", b.key); err != nil {
		return err
	}
	stride := int64(1)
	if b.IsShuffled {
		stride = 2_654_435_761 // a prime above maxBigKeyMembers, so it visits every index
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bigKeyLoadConcurrency)
	limiter := rate.NewLimiter(cmp.Or(rate.Limit(b.session.Config.LoadRate), rate.Inf), 1)
	for first := int64(0); first < b.MemberCount && ctx.Err() == nil; first += bigKeyLoadBatch {
		group.Go(func() error {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			args := append(make([]any, 0, 2+2*bigKeyLoadBatch), "zadd", b.key)
			for position := first; position < min(first+bigKeyLoadBatch, b.MemberCount); position++ {
				index := position * stride % b.MemberCount
				args = append(args, index, formatBigKeyMember(index))
			}
			_, err := b.sendCommand(ctx, args...)
			return err
		})
	}
	return group.Wait()
}

// restoreMembers removes what an earlier run appended.
func (b *BigKey) restoreMembers(ctx context.Context) error {
	if _, err := b.sendCommand(ctx, "ZREMRANGEBYRANK", b.key, b.MemberCount, -1); err != nil {
		return err
	}
	count, err := b.sendCommand(ctx, "ZCARD", b.key)
	if err == nil && count.Integer != b.MemberCount {
		err = fmt.Errorf("key %s has %d members, expected %d from an earlier run", b.key, count.Integer, b.MemberCount)
	}
	return err
}

func (b *BigKey) sendCommand(ctx context.Context, args ...any) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, bigKeyCommandTimeout)
	defer cancel()
	return b.router.Do(ctx, b.slot, args...)
}

// startMemorySampler tracks peakRSS until the returned function is called.
func (b *BigKey) startMemorySampler(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		for clock.Sleep(ctx, memorySampleInterval) == nil {
			for _, end := range b.session.migrator.Ends {
				for _, address := range append([]string{end.Primary}, end.Replicas...) {
					// A node that does not answer contributes no sample.
					fields, _ := b.session.Client.ReadInfo(ctx, address, "memory")
					residentBytes, _ := strconv.ParseInt(fields["used_memory_rss"], 10, 64)
					b.peakRSS.Store(max(b.peakRSS.Load(), residentBytes))
				}
			}
		}
		return nil
	})
	return func() {
		cancel()
		_ = group.Wait() // The sampler returns no error.
	}
}

// Run implements Scenario.
func (b *BigKey) Run(ctx context.Context, session *Session) error {
	defer b.startMemorySampler(ctx)()
	for _, name := range b.Steps {
		step := bigKeySteps[slices.Index(ListBigKeySteps(), name)]
		if name == deleteStepName {
			if err := b.verifyWrites(ctx); err != nil {
				return err
			}
		}
		session.Logf("big key: %s", name)
		if err := b.runStep(ctx, step); err != nil {
			return fmt.Errorf("big-key step %s: %w", name, err)
		}
	}
	return nil
}

func (b *BigKey) runStep(ctx context.Context, step bigKeyStep) error {
	var probers errgroup.Group
	var isStopped atomic.Bool
	if step.hasTraffic {
		for _, prober := range b.probers {
			probers.Go(func() error { return prober.run(ctx, &isStopped) })
		}
	}
	startedAt := time.Now()
	err := step.run(b, ctx)
	result := BigKeyStepResult{Name: step.name, Seconds: time.Since(startedAt).Seconds()}
	b.session.AddEvent("big key: "+step.name, startedAt)
	isStopped.Store(true)
	err = errors.Join(err, probers.Wait())
	result.Rank, result.Write = takeProberLatencies(b.probers)
	b.result.Steps = append(b.result.Steps, result)
	return err
}

// Finish implements Scenario.
func (b *BigKey) Finish(ctx context.Context, _ *Session) (fmt.Stringer, error) {
	b.result.PeakResidentBytes = b.peakRSS.Load()
	if b.router == nil || b.isDeleted {
		return b.result, nil
	}
	err := b.verifyWrites(ctx)
	b.router = nil
	return b.result, err
}

// verifyWrites reads back the set's size and every score that was written.
func (b *BigKey) verifyWrites(ctx context.Context) error {
	appendedCount := int64(0)
	for _, prober := range b.probers {
		appendedCount += prober.appendedCount
		if err := prober.verifyScores(ctx); err != nil {
			return err
		}
	}
	return b.checkInteger(ctx, b.MemberCount-b.firstIndex+appendedCount, "ZCARD", b.key)
}

// checkInteger returns the command's error, and records a reply other than expected.
func (b *BigKey) checkInteger(ctx context.Context, expected int64, args ...any) error {
	reply, err := b.sendCommand(ctx, args...)
	if err == nil && (reply.Kind != resp.KindInteger || reply.Integer != expected) {
		b.session.Recorder.RecordWrongAnswer(fmt.Sprintf("%v: %c%d, expected %d", args, reply.Kind, reply.Integer, expected))
	}
	return err
}
