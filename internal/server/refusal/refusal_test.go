package refusal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

func TestChooseReply(t *testing.T) {
	moved, overloaded := outcome.NewRefusal(outcome.Moved), outcome.NewRefusal(outcome.Overloaded)
	for _, test := range []struct {
		situation Situation
		form      Form
		err       outcome.Error
	}{
		{situation: Situation{Request: Plain, Refusal: moved}, form: RedirectReply},
		{situation: Situation{Request: Plain, Refusal: outcome.NewRefusal(outcome.NotLeader)}, form: RedirectReply},
		{situation: Situation{Request: Plain, Refusal: moved, IsRedirectIgnored: true}, form: RedirectReply},
		{situation: Situation{Request: Plain, Refusal: moved, RedirectDropsWatch: true}, err: ErrWatchActive},
		{situation: Situation{Request: Plain, Refusal: overloaded, RedirectDropsWatch: true}, err: overloaded},
		{situation: Situation{Request: Subscription, Refusal: moved}, form: RedirectReply},
		{situation: Situation{Request: Subscription, Refusal: moved, RedirectDropsWatch: true}, err: ErrWatchActive},
		{situation: Situation{Request: FirstWatch, Refusal: moved, RedirectDropsWatch: true}, form: RedirectReply},
		{situation: Situation{Request: FirstWatch, Refusal: moved, IsRedirectIgnored: true}, err: ErrJustStarted},
		{situation: Situation{Request: FirstWatch, Refusal: overloaded}, err: overloaded},
		{situation: Situation{Request: LaterWatch, Refusal: moved}, form: OKReply},
		{situation: Situation{Request: LaterWatch, Refusal: overloaded}, err: overloaded},
		{situation: Situation{Request: WatchedExec, Refusal: moved}, form: NullReply},
		{situation: Situation{Request: WatchedExec, Refusal: overloaded}, form: NullReply},
		{situation: Situation{Request: TokenExec, Refusal: moved}, err: ErrWatchActive},
		{situation: Situation{Request: TokenExec, Refusal: overloaded}, err: overloaded},
		{situation: Situation{Request: CrossSlotExec, Refusal: moved}, err: ErrWatchActive},
		{situation: Situation{Request: CrossSlotExec, Refusal: overloaded}, err: overloaded},
	} {
		form, err := ChooseReply(test.situation)
		require.Equal(t, test.form, form, "%+v", test.situation)
		require.Equal(t, test.err, err, "%+v", test.situation)
	}
}

const refusedSlot slot.ID = 7

var startTime = time.Unix(1000, 0)

func findCause(b *Barriers, isWrite bool, elapsed time.Duration) outcome.Cause {
	refusal, _ := b.Check(refusedSlot, isWrite, startTime.Add(elapsed))
	return refusal.Cause
}

func TestBarrierOfEachCauseCoversTheArrivedInputHoweverLate(t *testing.T) {
	for cause := outcome.NoLeader; cause <= outcome.ClocksDisagree; cause++ {
		var b Barriers
		b.Raise(refusedSlot, cause, startTime)
		b.Advance(InputPosition{ConsumedEnd: 10, ArrivedEnd: 11}, startTime)
		b.Advance(InputPosition{ConsumedEnd: 10, ArrivedEnd: 50}, startTime.Add(time.Hour))
		refusal, isRefused := b.Check(refusedSlot, false, startTime.Add(time.Hour))
		require.True(t, isRefused, cause)
		require.Equal(t, cause == outcome.Moved, IsRedirectable(refusal), cause)
		_, isRefused = b.Check(refusedSlot+1, true, startTime)
		require.False(t, isRefused, cause)
		b.ObserveCommandEnd(11)
		b.Advance(InputPosition{ConsumedEnd: 20, ArrivedEnd: 50}, startTime.Add(time.Hour))
		b.ObserveInput(1, 1, false, startTime.Add(time.Hour))
		require.True(t, b.IsEmpty(), cause)
	}
}

func TestErrorReplacesARedirectButNotTheReverse(t *testing.T) {
	var b Barriers
	b.Raise(refusedSlot, outcome.Moved, startTime)
	b.Raise(refusedSlot, outcome.Overloaded, startTime)
	b.Raise(refusedSlot, outcome.Moved, startTime)
	require.Equal(t, outcome.Overloaded, findCause(&b, false, 0))
}

func TestRefusalsRenewABarrierForALimitedTime(t *testing.T) {
	for cause, selected := range map[outcome.Cause]extent{
		outcome.Moved: redirectExtent, outcome.Overloaded: errorExtent, outcome.Throttled: throttleExtent,
	} {
		var b Barriers
		elapsed := time.Duration(0)
		// In each millisecond one command is refused, and the next one arrives before the reply.
		for offset := int64(1); offset == 1 || !b.IsEmpty(); offset++ {
			b.Raise(refusedSlot, cause, startTime.Add(elapsed))
			b.Advance(InputPosition{ConsumedEnd: offset, ArrivedEnd: offset + 1}, startTime.Add(elapsed))
			b.ObserveInput(offset, offset, false, startTime.Add(elapsed))
			elapsed += time.Millisecond
			require.Less(t, elapsed, time.Minute)
		}
		require.InDelta(t, selected.renewal, elapsed, float64(2*time.Millisecond), cause)
	}
}

func TestThrottleAlsoRefusesLaterWrites(t *testing.T) {
	var b Barriers
	b.Raise(refusedSlot, outcome.Throttled, startTime)
	b.Advance(InputPosition{ConsumedEnd: 10, ArrivedEnd: 10}, startTime)
	require.Equal(t, outcome.Throttled, findCause(&b, true, ThrottleWriteDelay-1))
	require.Zero(t, findCause(&b, false, 0))
	require.Zero(t, findCause(&b, true, ThrottleWriteDelay))
	b.Raise(refusedSlot, outcome.Moved, startTime)
	require.Equal(t, outcome.Moved, findCause(&b, false, 0))
}

func TestLaterPositionCorrectsAnOverestimate(t *testing.T) {
	var b Barriers
	b.Raise(refusedSlot, outcome.Moved, startTime)
	b.Advance(InputPosition{ConsumedEnd: 10, ArrivedEnd: 100}, startTime)
	b.Advance(InputPosition{ConsumedEnd: 60, ArrivedEnd: 60}, startTime)
	b.ObserveInput(1, 1, false, startTime)
	require.True(t, b.IsEmpty())
}

func TestBarrierFollowsABacklogUntilTheServerCatchesUp(t *testing.T) {
	var b Barriers
	b.Raise(refusedSlot, outcome.Moved, startTime)
	for offset := int64(1); offset < 100; offset++ {
		b.Advance(InputPosition{ConsumedEnd: offset, ArrivedEnd: offset + 1, HasBacklog: true}, startTime.Add(time.Hour))
	}
	b.Advance(InputPosition{ConsumedEnd: 100, ArrivedEnd: 101}, startTime.Add(time.Hour))
	require.Equal(t, outcome.Moved, findCause(&b, false, time.Hour))
	b.Advance(InputPosition{ConsumedEnd: 101, ArrivedEnd: 102, HasBacklog: true}, startTime.Add(time.Hour))
	require.Zero(t, findCause(&b, false, time.Hour))
}

func TestBarrierCoversInputUntilItsOwnReplyIsDelivered(t *testing.T) {
	var b Barriers
	b.Raise(refusedSlot, outcome.Moved, startTime)
	b.Advance(InputPosition{ConsumedEnd: 10, ArrivedEnd: 10}, startTime)
	b.ObserveInput(50, 49, false, startTime)
	require.Equal(t, outcome.Moved, findCause(&b, false, 0))
	b.Advance(InputPosition{ConsumedEnd: 20, ArrivedEnd: 20}, startTime)
	b.ObserveInput(100, 50, false, startTime)
	require.True(t, b.IsEmpty())
}
