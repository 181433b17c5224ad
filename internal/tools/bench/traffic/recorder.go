package traffic

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxExampleCount bounds the messages that Problems keeps of each kind.
const maxExampleCount = 10

// Class groups operations for latency statistics.
type Class int

// The classes. A moving class is the other one plus MovingRead.
const (
	OtherRead Class = iota
	OtherWrite
	MovingRead
	MovingWrite
	ClassCount
)

// Problems counts everything other than a right answer at the first attempt.
type Problems struct {
	WrongAnswerCount int64    `json:"wrong_answers"`
	WrongAnswers     []string `json:"wrong_answer_examples,omitempty"`
	// FailedCount includes UnknownCount, the writes that may have been applied.
	FailedCount     int64            `json:"failed_operations"`
	UnknownCount    int64            `json:"unknown_outcomes"`
	Failures        []string         `json:"failure_examples,omitempty"`
	FailureCodes    map[string]int64 `json:"failures_by_reason,omitempty"`
	FailuresByShard FailureCounts    `json:"failures_by_shard,omitempty"`
	// ReasonExamples holds the first failure of each reason.
	ReasonExamples map[string]string `json:"reason_examples,omitempty"`
	// SlowCount is the number of operations that succeeded after more than MaxGoodLatency.
	SlowCount int64 `json:"slow_operations"`
	// SlowOperations are recorded only with an ExternalClient.
	SlowOperations []string `json:"slow_examples,omitempty"`
	// ConflictCount is the number of WATCH transactions that lost every race.
	ConflictCount int64            `json:"abandoned_conflicts"`
	Retries       map[string]int64 `json:"retries,omitempty"`
	// MaxRedirectCount is the most MOVED replies that one operation received.
	MaxRedirectCount int `json:"max_redirects"`
	// ThrottledCount counts the operations that an open loop dropped after the refusal of a migration's throttle.
	ThrottledCount int64 `json:"throttled_operations,omitzero"`
	// MaxThrottledMillis is the longest time from the intended start of one until its refusal.
	MaxThrottledMillis float64 `json:"max_throttled_ms,omitzero"`
}

// AddProblems adds the counts and examples of other.
func (p *Problems) AddProblems(other Problems) {
	p.WrongAnswerCount += other.WrongAnswerCount
	p.FailedCount += other.FailedCount
	p.UnknownCount += other.UnknownCount
	p.SlowCount += other.SlowCount
	p.ConflictCount += other.ConflictCount
	p.ThrottledCount += other.ThrottledCount
	p.MaxThrottledMillis = max(p.MaxThrottledMillis, other.MaxThrottledMillis)
	p.MaxRedirectCount = max(p.MaxRedirectCount, other.MaxRedirectCount)
	p.WrongAnswers = appendExamples(p.WrongAnswers, other.WrongAnswers...)
	p.Failures = appendExamples(p.Failures, other.Failures...)
	p.SlowOperations = appendExamples(p.SlowOperations, other.SlowOperations...)
	for reason, count := range other.FailureCodes {
		addCount(&p.FailureCodes, reason, count)
	}
	p.FailuresByShard.AddCounts(other.FailuresByShard)
	for reason, example := range other.ReasonExamples {
		p.addReasonExample(reason, example)
	}
	for reason, count := range other.Retries {
		addCount(&p.Retries, reason, count)
	}
}

func (p *Problems) addReasonExample(reason, example string) {
	if p.ReasonExamples == nil {
		p.ReasonExamples = map[string]string{}
	}
	reason = limitReason(p.ReasonExamples, reason)
	p.ReasonExamples[reason] = cmp.Or(p.ReasonExamples[reason], example)
}

func appendExamples(examples []string, more ...string) []string {
	return append(examples, more[:min(len(more), max(0, maxExampleCount-len(examples)))]...)
}

func addCount(counts *map[string]int64, reason string, count int64) {
	if *counts == nil {
		*counts = map[string]int64{}
	}
	(*counts)[limitReason(*counts, reason)] += count
}

// Interval holds the operations that ended between two calls of Recorder.Drain.
type Interval struct {
	// Latencies and PayloadBytes cover the operations that succeeded.
	Latencies    [ClassCount]Histogram
	PayloadBytes [ClassCount]int64
	// PacerDelays measure how late the open loop generated its operations.
	PacerDelays Histogram
	Problems    Problems
	Pool        PoolOutcomes
}

// PoolOutcomes are recorded only with Config.PoolTimeout.
type PoolOutcomes struct {
	// Answers and Refusals hold the time from the send to the reply.
	Answers, Refusals Histogram
	TimeoutCount      int64
}

// CountOperations returns the number of operations that succeeded.
func (i *Interval) CountOperations() (count int64) {
	for _, latencies := range i.Latencies {
		count += latencies.Count()
	}
	return count
}

type sample struct {
	class        Class
	latency      time.Duration
	payloadBytes int
}

type recorderStripe struct {
	sync.Mutex
	Interval
}

// Recorder collects outcomes from all connections.
type Recorder struct {
	stripes      []recorderStripe
	longestWrite atomic.Int64
	hasFailure   atomic.Bool
}

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder {
	return &Recorder{stripes: make([]recorderStripe, min(2*runtime.GOMAXPROCS(0), 16))}
}

// lockStripe prefers a stripe that is free, so that Drain delays no connection.
func (r *Recorder) lockStripe() *recorderStripe {
	index := rand.IntN(len(r.stripes))
	if stripe := &r.stripes[index]; stripe.TryLock() {
		return stripe
	}
	stripe := &r.stripes[(index+len(r.stripes)/2)%len(r.stripes)]
	stripe.Lock()
	return stripe
}

func (r *Recorder) recordSamples(samples []sample) {
	if len(samples) == 0 {
		return
	}
	var longestWrite time.Duration
	stripe := r.lockStripe()
	for _, s := range samples {
		stripe.Latencies[s.class].Record(s.latency)
		stripe.PayloadBytes[s.class] += int64(s.payloadBytes)
		if s.latency > MaxGoodLatency {
			stripe.Problems.SlowCount++
		}
		if s.class == MovingWrite {
			longestWrite = max(longestWrite, s.latency)
		}
	}
	stripe.Unlock()
	for previous := r.longestWrite.Load(); previous < int64(longestWrite); previous = r.longestWrite.Load() {
		r.longestWrite.CompareAndSwap(previous, int64(longestWrite))
	}
}

// TakeLongestMovingWrite returns the highest latency of a write to a moving slot since the previous call.
func (r *Recorder) TakeLongestMovingWrite() time.Duration {
	return time.Duration(r.longestWrite.Swap(0))
}

func (r *Recorder) recordPacerDelay(delay time.Duration) {
	stripe := r.lockStripe()
	defer stripe.Unlock()
	stripe.PacerDelays.Record(delay)
}

func (r *Recorder) recordRoundTrip(duration time.Duration, isRefused bool) {
	stripe := r.lockStripe()
	defer stripe.Unlock()
	if isRefused {
		stripe.Pool.Refusals.Record(duration)
	} else {
		stripe.Pool.Answers.Record(duration)
	}
}

func (r *Recorder) recordPoolTimeout() {
	stripe := r.lockStripe()
	defer stripe.Unlock()
	stripe.Pool.TimeoutCount++
}

func (r *Recorder) recordRetry(reason string, redirectCount int) {
	stripe := r.lockStripe()
	defer stripe.Unlock()
	addCount(&stripe.Problems.Retries, reason, 1)
	stripe.Problems.MaxRedirectCount = max(stripe.Problems.MaxRedirectCount, redirectCount)
}

// RecordProblems adds the counts and examples of problems.
func (r *Recorder) RecordProblems(problems Problems) {
	stripe := r.lockStripe()
	defer stripe.Unlock()
	stripe.Problems.AddProblems(problems)
}

func (r *Recorder) recordConflict() { r.RecordProblems(Problems{ConflictCount: 1}) }

// RecordWrongAnswer counts a violation of the server's guarantees.
func (r *Recorder) RecordWrongAnswer(message string) {
	r.RecordProblems(Problems{WrongAnswerCount: 1, WrongAnswers: []string{message}})
}

// recordFailure calls describe only if it keeps an example, so that a flood of failures is cheap.
func (r *Recorder) recordFailure(reason, shard string, mayHaveApplied bool, describe func() string) {
	r.hasFailure.Store(true)
	stripe := r.lockStripe()
	defer stripe.Unlock()
	p := &stripe.Problems
	if len(p.Failures) < maxExampleCount || p.FailureCodes[reason] == 0 {
		message := describe()
		p.Failures = appendExamples(p.Failures, message)
		p.addReasonExample(reason, message)
	}
	if p.FailedCount++; mayHaveApplied {
		p.UnknownCount++
	}
	addCount(&p.FailureCodes, reason, 1)
	p.FailuresByShard.addCount(reason, shard, 1)
}

// HasFailure reports whether any operation has ever failed.
func (r *Recorder) HasFailure() bool { return r.hasFailure.Load() }

// Drain returns what was recorded since the previous call.
func (r *Recorder) Drain() (interval Interval) {
	for index := range r.stripes {
		stripe := &r.stripes[index]
		stripe.Lock()
		for class := range ClassCount {
			stripe.Latencies[class].moveTo(&interval.Latencies[class])
			interval.PayloadBytes[class] += stripe.PayloadBytes[class]
		}
		stripe.PacerDelays.moveTo(&interval.PacerDelays)
		interval.Problems.AddProblems(stripe.Problems)
		stripe.Pool.Answers.moveTo(&interval.Pool.Answers)
		stripe.Pool.Refusals.moveTo(&interval.Pool.Refusals)
		interval.Pool.TimeoutCount += stripe.Pool.TimeoutCount
		stripe.PayloadBytes, stripe.Problems, stripe.Pool.TimeoutCount = [ClassCount]int64{}, Problems{}, 0
		stripe.Unlock()
	}
	return interval
}
