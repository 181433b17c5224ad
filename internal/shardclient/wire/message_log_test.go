package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
)

var (
	exampleTopic = Topic{ChannelPattern, "c*"}
	examplePoll  = Poll{
		Cursor: 1, FilterNumber: 2, BaseVersion: 3, Version: 4, Topics: []TopicCount{{exampleTopic, 5, 6}, {}}, IsRenewal: true, Predecessor: RouterID{7},
		SeenEnds: []LogEnd{{8, 9}, {}},
	}
	exampleBatch = MessageBatch{
		Messages: []LogMessage{{1, 2, ClusterChannel, []byte("channel"), []byte("payload"), true}, {}}, Cursor: 3, LogStart: 4, LogEnd: 5,
		Refused: []TopicError{{exampleTopic, outcome.NewRefusal(outcome.Memory)}}, Lost: []Topic{exampleTopic, {}}, IsFilterUnknown: true,
		LogEndMillis: 6, HasDiverged: true,
	}
)

func TestMessagePayloadsSurviveARoundTrip(t *testing.T) {
	var poll Poll
	require.NoError(t, poll.Decode(examplePoll.AppendPayload(nil)))
	require.Equal(t, examplePoll, poll)
	var batch MessageBatch
	require.NoError(t, batch.Decode(exampleBatch.AppendPayload(nil)))
	require.Equal(t, exampleBatch, batch)
}

func TestMessagePayloadsHaveALimitOfElements(t *testing.T) {
	require.ErrorIs(t, new(Poll).Decode((&Poll{Topics: make([]TopicCount, maxElementCount+1)}).AppendPayload(nil)), errElementCount)
	require.ErrorIs(t, new(MessageBatch).Decode((&MessageBatch{Messages: make([]LogMessage, maxElementCount+1)}).AppendPayload(nil)), errElementCount)
}

func FuzzDecodedMessagePayloadsSurviveARoundTrip(f *testing.F) {
	f.Add(examplePoll.AppendPayload(nil))
	f.Add(exampleBatch.AppendPayload(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if poll, repeated := new(Poll), new(Poll); poll.Decode(input) == nil {
			require.NoError(t, repeated.Decode(poll.AppendPayload(nil)))
			require.Equal(t, poll, repeated)
		}
		if batch, repeated := new(MessageBatch), new(MessageBatch); batch.Decode(input) == nil && batch.Refused == nil {
			require.NoError(t, repeated.Decode(batch.AppendPayload(nil)))
			require.Equal(t, batch, repeated)
		}
	})
}
