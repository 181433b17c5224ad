package shardclient

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestOnlyLongWorkOfItsOwnExtendsADeadline(t *testing.T) {
	type series struct {
		kind     progressKind
		count    int
		interval time.Duration
	}
	for name, test := range map[string]struct {
		signs    []series
		expected time.Duration
	}{
		"short command":            {[]series{{executionProgress, 4, wire.RunningInterval}}, 0},
		"long command":             {[]series{{executionProgress, 5, wire.RunningInterval}}, progressTimeout},
		"parts with slow commits":  {[]series{{executionProgress, 3, 750 * time.Millisecond}}, progressTimeout},
		"short runs far apart":     {[]series{{executionProgress, 5, 1200 * time.Millisecond}}, 0},
		"wait after an upload":     {[]series{{uploadProgress, 5, 0}, {executionProgress, 1, time.Second}}, 0},
		"few chunks behind others": {[]series{{uploadProgress, 5, 300 * time.Millisecond}}, 0},
		"slow upload":              {[]series{{uploadProgress, 20, 65 * time.Millisecond}}, progressTimeout},
		"short download":           {[]series{{downloadProgress, 5, time.Millisecond}}, maxChunkDuration + maxFenceMargin},
		"slowly computed parts": {[]series{
			{downloadProgress, 1, 0}, {productionProgress, 2, wire.RunningInterval}, {downloadProgress, 2, 0}, {productionProgress, 2, wire.RunningInterval},
		}, progressTimeout},
		"slow download": {[]series{{downloadProgress, 20, 65 * time.Millisecond}}, progressTimeout},
	} {
		meter, now, extension := workMeter{uploadShare: 1}, time.Unix(1, 0), time.Duration(0)
		for _, signs := range test.signs {
			for range signs.count {
				now = now.Add(signs.interval)
				extension = meter.recordProgress(signs.kind, now, selectLongWorkDuration(DefaultTimeout))
			}
		}
		require.Equal(t, test.expected, extension, name)
	}
}

func TestShortCommandWithASlowCommitIsAnsweredByItsDeadline(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				if request.Mode != wire.ModeFence {
					time.AfterFunc(1500*time.Millisecond, func() {
						f.applyChange(func() { stream.sendReply(request, wire.Reply{Status: wire.StatusRunning}) })
					})
				}
				return true
			}
		})
		f.requireError(outcome.Unknown, f.startRequest(newRequest("INCR a")))
	})
}

func TestRepeatedUploadsDoNotExtendTheDeadline(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		attemptCount := 0
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				attemptCount++
				return attemptCount < 100 && answerWith(wire.Reply{Status: wire.StatusNotLeader})(stream, request)
			}
		})
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR "+strings.Repeat("k", 4*wire.MaxChunkBytes))))
	})
}

func TestReadBehindOtherRepliesEndsAtItsDeadline(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const callCount, chunkCount, chunkInterval = 4, 30, 20 * time.Millisecond
		var results []<-chan timedResult
		for callIndex := range callCount {
			var offsets []time.Duration
			for index := range chunkCount {
				offsets = append(offsets, time.Duration((index+1)*callCount+callIndex)*chunkInterval)
			}
			sendSlowReply(f, 0, offsets...)
			request := newRequest("GET a")
			request.AllowsFollower = false
			results = append(results, f.startRequest(request))
		}
		for _, result := range results {
			require.Equal(f, outcome.Timeout, (<-result).Err.Cause)
		}
		time.Sleep(DefaultTimeout) // The node sends the remaining chunks.
	})
}

func TestLaterCallOfACommandLosesTheWaitsAndShortWorkOfEarlierOnes(t *testing.T) {
	client := &Client{config: Config{RequestTimeout: DefaultTimeout}}
	const quarter = DefaultTimeout / 4
	for name, test := range map[string]struct{ timeout, workDuration, waitDuration, expected time.Duration }{
		"first call":                     {DefaultTimeout, 0, 0, DefaultTimeout},
		"short work and a wait":          {DefaultTimeout, quarter, quarter, 2 * quarter},
		"long work":                      {DefaultTimeout, time.Minute, 0, DefaultTimeout},
		"long work and a wait":           {DefaultTimeout, time.Minute, quarter, 3 * quarter},
		"long work and many waits":       {DefaultTimeout, time.Minute, time.Minute, progressTimeout},
		"short work in stalled pipeline": {quarter, quarter, 0, quarter},
		"long work in stalled pipeline":  {quarter, time.Minute, time.Minute, quarter},
	} {
		require.Equal(t, test.expected, client.LimitNextTimeout(test.timeout, test.workDuration, test.waitDuration), name)
	}
}

func TestWaitsBetweenChunksAreSubtractedOnce(t *testing.T) {
	meter, now := workMeter{uploadShare: 0.5}, time.Unix(1, 0)
	for range 11 {
		now = now.Add(2 * maxChunkDuration)
		meter.recordProgress(uploadProgress, now, longWorkDuration)
	}
	require.Equal(t, 10*maxChunkDuration, meter.duration)
}

func TestUploadShareOmitsTheBytesInTransit(t *testing.T) {
	const payloadBytes = 1000
	x := exchange{call: &Call{Request: Request{Payload: make([]byte, payloadBytes)}}}
	for acknowledgedBytes, expected := range map[int]float64{0: 1, payloadBytes / 4: 1, payloadBytes / 2: 0.5, payloadBytes: 0.25} {
		x.transfer = &transfer{streamBytes: 4 * payloadBytes, acknowledgedBytes: acknowledgedBytes}
		require.InDelta(t, expected, x.computeUploadShare(), 0.001, "%d acknowledged bytes", acknowledgedBytes)
	}
}

func TestPriorWorkLetsARunningCallOutlastItsDeadline(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const intervalCount = 6
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				for index := 1; index <= intervalCount; index++ {
					reply := wire.Reply{Status: wire.StatusRunning}
					if index == intervalCount {
						reply = stream.executeRequest(request)
					}
					time.AfterFunc(time.Duration(index)*wire.RunningInterval, func() {
						f.applyChange(func() { stream.sendReply(request, reply) })
					})
				}
				return true
			}
		})
		request := newRequest("INCR a")
		request.PriorWorkDuration = 800 * time.Millisecond
		request.Deadline = time.Now().Add(DefaultTimeout - request.PriorWorkDuration)
		result := <-f.startRequest(request)
		require.Zero(f, result.Err)
		require.Less(f, result.WaitDuration, wire.RunningInterval)
	})
}
