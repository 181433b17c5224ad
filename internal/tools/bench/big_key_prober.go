package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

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
		err := p.checkInteger(ctx, index-p.firstIndex, "ZRANK", p.key, formatBigKeyMember(index))
		p.rankLatencies.Record(time.Since(startedAt))
		return err
	case 2:
		return p.checkInteger(ctx, p.MemberCount-index, "ZCOUNT", p.key, index, fmt.Sprint("(", p.MemberCount))
	case 3:
		reply, err := p.sendCommand(ctx, "ZRANGE", p.key, index-p.firstIndex, index-p.firstIndex+rangeLength-1, "WITHSCORES")
		if err == nil && len(reply.Elements) != 2*rangeLength {
			p.session.Recorder.RecordWrongAnswer(fmt.Sprintf("ZRANGE returned %d members, expected %d", len(reply.Elements)/2, rangeLength))
		}
		for offset := range len(reply.Elements) / 2 {
			p.checkEntry(index+int64(offset), reply.Elements[2*offset].Bytes, reply.Elements[2*offset+1].Bytes)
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
	_, err := p.sendCommand(ctx, "ZADD", p.key, score, formatBigKeyMember(index))
	p.writeLatencies.Record(time.Since(startedAt))
	p.writtenScores[index] = score
	return err
}

func (p *bigKeyProber) verifyScores(ctx context.Context) error {
	maps.DeleteFunc(p.writtenScores, func(index int64, _ float64) bool { return index < p.firstIndex })
	for indexes := range slices.Chunk(slices.Collect(maps.Keys(p.writtenScores)), bigKeyLoadBatch) {
		args := []any{"ZMSCORE", p.key}
		for _, index := range indexes {
			args = append(args, formatBigKeyMember(index))
		}
		scores, err := p.sendCommand(ctx, args...)
		if err != nil {
			return err
		}
		for position, text := range scores.Elements {
			score, err := strconv.ParseFloat(string(text.Bytes), 64)
			if expected := p.writtenScores[indexes[position]]; err != nil || score != expected {
				p.session.Recorder.RecordWrongAnswer(fmt.Sprintf("member %s has score %v, expected %v", args[2+position], score, expected))
			}
		}
	}
	return nil
}

// checkEntry records a wrong answer unless the entry is member index.
func (b *BigKey) checkEntry(index int64, member, scoreText []byte) {
	score, err := strconv.ParseFloat(string(scoreText), 64)
	if err != nil || int64(score) != index || string(member) != formatBigKeyMember(index) {
		b.session.Recorder.RecordWrongAnswer(fmt.Sprintf("the big key has member %q with score %v, expected member %d", member, score, index))
	}
}
