package shardclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// uploadMargin is planned between the last chunk of an upload and its fence, for the bytes in transit and the commit.
const uploadMargin = 300 * time.Millisecond

// selectUpload returns the upload that sends the next chunk. The order is round robin, unless an upload would miss its deadline that way.
func (st *stream) selectUpload(now time.Time) *exchange {
	first := st.uploads[0]
	selected := first
	if first.isUploadLate(uploadMargin, now) {
		shortest := slices.MinFunc(st.uploads, func(a, b *exchange) int { return cmp.Compare(len(a.transfer.unsent), len(b.transfer.unsent)) })
		// Among uploads of a similar size, catching up would only make another one late.
		canCatchUp := len(first.call.Request.Payload) >= 2*len(shortest.call.Request.Payload) &&
			first.canSendInTime(len(first.transfer.unsent), 0, now) && !shortest.isUploadLate(uploadMargin, now)
		switch {
		case canCatchUp && !slices.ContainsFunc(st.uploads, func(x *exchange) bool { return x.isUploadLong(now) }):
			// It stays first until it has caught up. A long upload could not wait for that, because only its chunks extend its deadline.
			return first
		case !canCatchUp && first.isUploadLate(0, now):
			// With equal shares of an overloaded link, all uploads would reach their deadlines unfinished.
			selected = shortest
		}
	}
	st.uploads = append(slices.Delete(st.uploads, 0, 1), first)
	return selected
}

// isUploadLate reports whether an equal share of its stream would leave x less than margin before its fence.
func (x *exchange) isUploadLate(margin time.Duration, now time.Time) bool {
	precedingBytes := 0
	for _, upload := range x.stream.uploads {
		precedingBytes += min(len(upload.transfer.unsent), len(x.transfer.unsent))
	}
	return !x.canSendInTime(precedingBytes, margin, now) && !x.isUploadLong(now)
}

// isUploadLong reports whether x extends its deadline, or is expected to.
func (x *exchange) isUploadLong(now time.Time) bool {
	return max(x.call.work.duration, x.estimateSendDuration(len(x.call.Request.Payload), now)) >= x.selectMinLongDuration()
}

// canSendInTime reports whether the stream sends byteCount bytes at least margin before the fence of x.
func (x *exchange) canSendInTime(byteCount int, margin time.Duration, now time.Time) bool {
	return x.call.deadline.IsZero() || x.estimateSendDuration(byteCount, now) <= x.call.deadline.Sub(now)-x.call.fenceMargin-margin
}

// estimateSendDuration uses the stream's rate since the first credit of x.
func (x *exchange) estimateSendDuration(byteCount int, now time.Time) time.Duration {
	writtenBytes := max(x.stream.writtenBytes-x.transfer.startOffset, wire.MaxChunkBytes)
	return time.Duration(float64(now.Sub(x.transfer.startedAt)) * float64(byteCount) / float64(writtenBytes))
}
