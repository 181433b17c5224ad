package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const bigKeyProberCount = 16

// bigKeyProber sends its share of the big key's traffic in an open loop. It writes
// only the members whose index equals its own modulo bigKeyProberCount, and
// only absolute scores, so a write that the client repeats changes nothing.
type bigKeyProber struct {
	*BigKey
	index         int64
	random        *rand.Rand
	writtenScores map[int64]float64
	appendedCount int64

	rankLatencies, writeLatencies traffic.Histogram
}

func newBigKeyProber(bigKey *BigKey, index int64) *bigKeyProber {
	random := rand.New(rand.NewPCG(bigKey.session.Config.Workload.Seed, uint64(index)))
	return &bigKeyProber{BigKey: bigKey, index: index, random: random, writtenScores: map[int64]float64{}}
}

func takeProberLatencies(probers []*bigKeyProber) (rank, write Latency) {
	var ranks, writes []traffic.Histogram
	for _, prober := range probers {
		ranks, writes = append(ranks, prober.rankLatencies), append(writes, prober.writeLatencies)
		prober.rankLatencies, prober.writeLatencies = traffic.Histogram{}, traffic.Histogram{}
	}
	return SummarizeLatency(ranks...), SummarizeLatency(writes...)
}

func (p *bigKeyProber) run(ctx context.Context, isStopped *atomic.Bool) error {
	interval := time.Duration(float64(time.Second) * bigKeyProberCount / p.Rate)
	for due := time.Now().Add(interval * time.Duration(p.index) / bigKeyProberCount); !isStopped.Load(); due = due.Add(interval) {
		// An operation that is overdue is timed from its due time; a timer's own delay is not counted.
		startedAt := due
		if wait := time.Until(due); wait > 0 {
			if err := clock.Sleep(ctx, wait); err != nil {
				return err
			}
			startedAt = time.Now()
		}
		if err := p.sendOperation(ctx, startedAt); err != nil {
			return err
		}
	}
	return nil
}

func (p *bigKeyProber) sendOperation(ctx context.Context, startedAt time.Time) error {
	const rangeLength = 10
	index := p.firstIndex + p.random.Int64N(p.MemberCount-p.firstIndex-2*bigKeyProberCount)
	switch p.random.IntN(6) {
	case 0, 1:
		err := p.checkInteger(p.client.ZRank(ctx, p.key, formatBigKeyMember(index)), index-p.firstIndex)
		p.rankLatencies.Record(time.Since(startedAt))
		return err
	case 2:
		return p.checkInteger(p.client.ZCount(ctx, p.key, fmt.Sprint(index), fmt.Sprint("(", p.MemberCount)), p.MemberCount-index)
	case 3:
		entries, err := p.client.ZRangeWithScores(ctx, p.key, index-p.firstIndex, index-p.firstIndex+rangeLength-1).Result()
		if err == nil && len(entries) != rangeLength {
			p.session.Recorder.RecordWrongAnswer(fmt.Sprintf("ZRANGE returned %d members, expected %d", len(entries), rangeLength))
		}
		for offset, entry := range entries {
			p.checkEntry(index+int64(offset), fmt.Sprint(entry.Member), entry.Score)
		}
		return err
	case 4:
		return p.writeScore(ctx, index-index%bigKeyProberCount+bigKeyProberCount+p.index, startedAt)
	}
	// Appended members rank above all others.
	firstAppended := p.MemberCount - p.MemberCount%bigKeyProberCount + bigKeyProberCount + p.index
	p.appendedCount++
	return p.writeScore(ctx, firstAppended+(p.appendedCount-1)*bigKeyProberCount, startedAt)
}

func (p *bigKeyProber) writeScore(ctx context.Context, index int64, startedAt time.Time) error {
	const fractionCount = 1024
	score := float64(index) + float64(p.random.IntN(fractionCount))/fractionCount
	err := p.client.ZAdd(ctx, p.key, redis.Z{Score: score, Member: formatBigKeyMember(index)}).Err()
	p.writeLatencies.Record(time.Since(startedAt))
	p.writtenScores[index] = score
	return err
}

func (p *bigKeyProber) verifyScores(ctx context.Context) error {
	maps.DeleteFunc(p.writtenScores, func(index int64, _ float64) bool { return index < p.firstIndex })
	for indexes := range slices.Chunk(slices.Collect(maps.Keys(p.writtenScores)), bigKeyLoadBatch) {
		members := make([]string, len(indexes))
		for position, index := range indexes {
			members[position] = formatBigKeyMember(index)
		}
		scores, err := p.client.ZMScore(ctx, p.key, members...).Result()
		if err != nil {
			return err
		}
		for position, score := range scores {
			if expected := p.writtenScores[indexes[position]]; score != expected {
				p.session.Recorder.RecordWrongAnswer(fmt.Sprintf("member %s has score %v, expected %v", members[position], score, expected))
			}
		}
	}
	return nil
}

// checkEntry records a wrong answer unless the entry is member index.
func (b *BigKey) checkEntry(index int64, member string, score float64) {
	if int64(score) != index || member != formatBigKeyMember(index) {
		b.session.Recorder.RecordWrongAnswer(fmt.Sprintf("the big key has member %q with score %v, expected member %d", member, score, index))
	}
}
