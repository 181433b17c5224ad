package retry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsLeadToActions(t *testing.T) {
	type step struct {
		event    Event
		expected Action
	}
	sent := step{AttemptSent, NoAction}
	lost := step{ReplyLost, SendFence}
	for name, test := range map[string]struct {
		isWrite bool
		steps   []step
	}{
		"write is answered":                   {true, []step{sent, {ResultReceived, AnswerResult}}},
		"redirected write needs no fence":     {true, []step{sent, {AttemptRejected, SendAttempt}, sent, {ResultReceived, AnswerResult}}},
		"fence returns the stored result":     {true, []step{sent, lost, {ResultReceived, AnswerResult}}},
		"write is resent after an empty one":  {true, []step{sent, lost, {AttemptRejected, SendAttempt}, sent, {ResultReceived, AnswerResult}}},
		"lost fence is repeated":              {true, []step{sent, lost, lost, {ResultReceived, AnswerResult}}},
		"evicted row leaves the outcome open": {true, []step{sent, lost, {RecordLost, AnswerUnknown}}},
		"unsent write ends without a fence":   {true, []step{{DeadlineApproached, AnswerNotExecuted}}},
		"not executed needs the fence":        {true, []step{sent, {DeadlineApproached, SendFence}, {AttemptRejected, AnswerNotExecuted}}},
		"cancelled write may still succeed":   {true, []step{sent, {Cancelled, SendFence}, {ResultReceived, AnswerResult}}},
		"open fence is not repeated":          {true, []step{sent, lost, {DeadlineApproached, NoAction}, {AttemptRejected, AnswerNotExecuted}}},
		"abandoned write is still fenced":     {true, []step{sent, {DeadlineReached, Abandon}, lost, {AttemptRejected, ReleaseSuccessors}}},
		"abandoned write is answered once":    {true, []step{sent, {DeadlineReached, Abandon}, {ResultReceived, ReleaseSuccessors}}},
		"lost read is resent":                 {false, []step{sent, {ReplyLost, SendAttempt}, sent, {ResultReceived, AnswerResult}}},
		"read uses its whole time":            {false, []step{sent, {DeadlineApproached, NoAction}, {DeadlineReached, AnswerNotExecuted}}},
		"cancelled read ends at once":         {false, []step{sent, {Cancelled, AnswerNotExecuted}}},
	} {
		t.Run(name, func(t *testing.T) {
			state := State{IsWrite: test.isWrite}
			for index, step := range test.steps {
				require.Equal(t, step.expected, state.HandleEvent(step.event), "step %d", index)
			}
			require.Equal(t, Finished, state.Phase)
		})
	}
}

func TestEveryEventSequenceOfAWriteKeepsTheInvariants(t *testing.T) {
	type history struct {
		state State
		// mayTakeEffect is true from an attempt until an event that resolves it.
		mayTakeEffect, mayHaveTakenEffect, isAnswered bool
	}
	isVisited := map[history]bool{}
	var visit func(history)
	visit = func(before history) {
		if isVisited[before] {
			return
		}
		isVisited[before] = true
		for event := AttemptSent; event <= Cancelled; event++ {
			isReply := event != AttemptSent && event < DeadlineApproached
			if event == AttemptSent && before.state.Phase != Unsent || isReply && !before.mayTakeEffect {
				continue
			}
			after := before
			switch event {
			case AttemptSent:
				after.mayTakeEffect = true
			case AttemptRejected, ResultReceived, RecordLost:
				after.mayTakeEffect, after.mayHaveTakenEffect = false, event != AttemptRejected
			}
			action := after.state.HandleEvent(event)
			if action == SendAttempt || action == AnswerNotExecuted {
				require.False(t, after.mayTakeEffect || after.mayHaveTakenEffect, "%+v, event %d", before, event)
			}
			if action >= AnswerResult && action <= Abandon {
				require.False(t, after.isAnswered, "%+v, event %d", before, event)
				after.isAnswered = true
			}
			require.False(t, after.state.Phase == Finished && after.mayTakeEffect, "%+v, event %d", before, event)
			require.True(t, after.isAnswered || event != DeadlineReached, "%+v", before)
			visit(after)
		}
	}
	visit(history{state: State{IsWrite: true}})
	require.Greater(t, len(isVisited), 8)
}

func TestLowestUnresolvedSequenceWaitsForTheOldestAttempt(t *testing.T) {
	var sequences Sequences
	for expected := range uint64(4) {
		require.Equal(t, expected+1, sequences.AllocateSequence())
	}
	for _, step := range [][2]uint64{{2, 1}, {4, 1}, {1, 3}, {3, 5}} {
		sequences.ResolveSequence(step[0])
		require.Equal(t, step[1], sequences.GetLowestUnresolved())
	}
}
