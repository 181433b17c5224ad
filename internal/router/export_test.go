package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/server/transaction"
)

const (
	MaxQueuedCount      = maxQueuedCount
	MaxUnsentReplyBytes = maxUnsentReplyBytes
	ErrExecAbort        = transaction.ErrAborted
)

var ErrEarlierRefusal = errEarlierRefusal

func (r *Router) SetHeapLimit(byteCount int64) { r.heapLimitBytes.Store(byteCount) }

func (r *Router) GetMetric(name string) int64 {
	for _, metric := range metrics {
		if metric.name == name {
			return metric.getValue(r)
		}
	}
	panic("the router has no metric " + name)
}

func (r *Router) RecordInputDelay(delay time.Duration) { r.recordInputDelay(delay) }
