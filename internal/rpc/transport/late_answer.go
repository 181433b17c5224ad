package transport

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// lateAnswerTimeout is how long a connection waits for the answer to a call that has timed out.
	lateAnswerTimeout = 10 * time.Second
	// timeoutHeader holds the time that remains to the caller, after which the handler's context ends.
	timeoutHeader = "Slotkv-Timeout"
)

// errSuperseded cancels a call whose answer is no longer needed, and keeps its connection as a timeout does.
var errSuperseded = errors.New("another attempt has ended the call")

// callWithinDeadline returns when ctx ends. HTTP/1.1 can cancel a request only by closing its connection, and the next call
// would cost a slow peer a handshake. So a request that has been sent outlives a timeout, and its answer is discarded.
func (e *Endpoint) callWithinDeadline(ctx context.Context, address string, call func(context.Context) ([]byte, error)) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var isSent atomic.Bool
	callContext, closeConnection := context.WithCancel(context.WithValue(context.WithoutCancel(ctx), callerKey{}, ctx))
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { isSent.Store(true) }}
	var response []byte
	var err error
	go func() {
		defer closeConnection()
		response, err = call(httptrace.WithClientTrace(callContext, trace))
		if callContext.Err() == nil && !isTimeout(err) {
			e.dialBudgets.recordAnswer(address)
		}
	}()
	select {
	case <-callContext.Done():
		// The handler's timeout may arrive just before the caller's.
		if deadline, hasDeadline := ctx.Deadline(); err == nil || !hasDeadline || time.Now().Before(deadline) {
			return response, err
		}
		<-ctx.Done()
		return nil, context.Cause(ctx)
	case <-ctx.Done():
	}
	hasTimedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
	if hasTimedOut {
		e.dialBudgets.recordTimeout(address)
	}
	if isSent.Load() && (hasTimedOut || errors.Is(context.Cause(ctx), errSuperseded)) {
		timer := time.AfterFunc(lateAnswerTimeout, closeConnection)
		context.AfterFunc(callContext, func() { timer.Stop() })
	} else {
		closeConnection()
	}
	return nil, context.Cause(ctx)
}

func isTimeout(err error) bool {
	var typed interface{ Timeout() bool }
	return errors.As(err, &typed) && typed.Timeout()
}

func setTimeoutHeader(ctx context.Context, header http.Header) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header.Set(timeoutHeader, time.Until(deadline).String())
	}
}

// newHandlerContext returns a context that is cancelled when the caller has timed out or disconnected.
func newHandlerContext(r *http.Request) (context.Context, context.CancelFunc) {
	if timeout, err := time.ParseDuration(r.Header.Get(timeoutHeader)); err == nil {
		return context.WithTimeout(r.Context(), timeout)
	}
	return context.WithCancel(r.Context())
}
