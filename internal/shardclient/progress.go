package shardclient

import (
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// longWorkDuration of its own execution and transfer lets a call outlast its deadline. A call cannot know its remaining work, so
	// this is as long as it can be while a call that has waited in a node's queue still reaches it before its fence.
	longWorkDuration = DefaultTimeout / 2
	// progressTimeout is the time that such a call has after each sign of progress.
	progressTimeout = 4 * wire.RunningInterval
	// maxChunkDuration bounds the work that one sign of a transfer counts for, because the rest is the wait behind other calls.
	maxChunkDuration = 100 * time.Millisecond
)

// progressKind is a sign that a call's own work advances.
type progressKind uint8

const (
	uploadProgress progressKind = iota + 1
	executionProgress
	downloadProgress
	// productionProgress is execution between the chunks of a reply.
	productionProgress
)

func (k progressKind) followsReply() bool { return k >= downloadProgress }

// workMeter sums the time that a call has spent on its own execution and bytes. It has no clock.
type workMeter struct {
	duration time.Duration
	lastKind progressKind
	lastAt   time.Time
	// An upload's work is at most maxUploadDuration, and at most the part uploadShare of uploadDuration, which includes its waits.
	maxUploadDuration, uploadDuration time.Duration
	uploadShare                       float64
}

// recordProgress returns the time that the call has from now on at least. The call is long from minLongDuration of work on.
func (m *workMeter) recordProgress(kind progressKind, now time.Time, minLongDuration time.Duration) time.Duration {
	switch elapsed := now.Sub(m.lastAt); {
	case kind != m.lastKind && (!kind.followsReply() || !m.lastKind.followsReply()):
	case kind == productionProgress:
		m.duration += min(elapsed, wire.RunningInterval)
	case kind == uploadProgress:
		m.maxUploadDuration += min(elapsed, maxChunkDuration)
		m.uploadDuration += min(elapsed, progressTimeout/2)
		m.duration = max(m.duration, min(m.maxUploadDuration, time.Duration(float64(m.uploadDuration)*m.uploadShare)))
	case kind == downloadProgress:
		m.duration += min(elapsed, maxChunkDuration)
	case elapsed <= progressTimeout:
		m.duration += elapsed
	}
	m.lastKind, m.lastAt = kind, now
	switch {
	case m.duration >= minLongDuration:
		return progressTimeout
	case kind.followsReply():
		return maxChunkDuration + maxFenceMargin
	default:
		return 0
	}
}

// selectLongWorkDuration lets a call with a short timeout become long before its fence.
func selectLongWorkDuration(timeout time.Duration) time.Duration {
	return min(longWorkDuration, max(timeout-longWorkDuration, 0))
}

func (x *exchange) selectMinLongDuration() time.Duration {
	return selectLongWorkDuration(x.stream.shard.client.config.RequestTimeout) - x.call.Request.PriorWorkDuration
}

// LimitNextTimeout returns the part of timeout that the next call of a command has, after the given work and waits of its earlier calls.
// As within one call, short work counts against the request timeout, and long work is followed by at least progressTimeout.
func (c *Client) LimitNextTimeout(timeout, workDuration, waitDuration time.Duration) time.Duration {
	if workDuration >= selectLongWorkDuration(c.config.RequestTimeout) {
		return max(timeout-waitDuration, min(timeout, progressTimeout))
	}
	return min(timeout, c.config.RequestTimeout-workDuration) - waitDuration
}

// recordProgress ignores a repeated upload, which could otherwise restart without end, and the work of an attempt that is being fenced.
func (x *exchange) recordProgress(kind progressKind, now time.Time) {
	x.hasProgress = true
	call := x.call
	if kind == uploadProgress && x.transfer.isRepeated || !kind.followsReply() && call.retry.IsStopping {
		return
	}
	// The wait behind other replies does not extend the deadline of a write, which checkDeadline never ends while its reply arrives.
	// Nor does it extend that of a client's read, whose delay would make the client resend the writes of its pipeline.
	hasClientDeadline := kind.followsReply() && (call.retry.IsWrite || call.Request.Mode.RunsClientCommands())
	if hasClientDeadline && kind == downloadProgress && x.stream.lastChunkAt.After(call.work.lastAt) {
		call.work.lastAt = x.stream.lastChunkAt
	}
	if kind == uploadProgress {
		call.work.uploadShare = x.computeUploadShare()
	}
	extension := call.work.recordProgress(kind, now, x.selectMinLongDuration())
	if extension == progressTimeout || extension > 0 && !hasClientDeadline {
		call.extendDeadline(now.Add(extension))
	}
	call.Result.WorkDuration = call.work.duration
}

// computeUploadShare returns the part of the upload's time so far that its whole payload alone would take at the stream's rate, or 1.
// An upload that is long by itself thus extends its deadline even if it shares the stream.
func (x *exchange) computeUploadShare() float64 {
	t, payloadBytes := x.transfer, len(x.call.Request.Payload)
	receivedFraction := float64(t.acknowledgedBytes) / float64(max(payloadBytes-len(t.unsent), 1))
	return float64(payloadBytes) / max(float64(payloadBytes), float64(t.streamBytes)*receivedFraction)
}
