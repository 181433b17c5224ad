package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// MaxMessageBytes limits the encoded request and response of a method.
const MaxMessageBytes = 128 << 20

const (
	// firstAttemptTimeout bounds the wait for a silent replica. It doubles after each timeout, so
	// a slow method still completes.
	firstAttemptTimeout = time.Second
	minRetryDelay       = 5 * time.Millisecond
	maxRetryDelay       = 250 * time.Millisecond
)

type rawHandler func(ctx context.Context, request []byte) ([]byte, error)

// Method names a remote procedure and fixes the types of its request and response.
type Method[Request, Response any] string

// Name returns the name of the method.
func (m Method[Request, Response]) Name() string { return string(m) }

// Handle registers handler on e, replacing any earlier handler of the method.
func (m Method[Request, Response]) Handle(e *Endpoint, handler func(context.Context, Request) (Response, error)) {
	e.methods.Store(m.Name(), rawHandler(func(ctx context.Context, encoded []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, fmt.Errorf("invalid request for method %q: %w", m.Name(), err)
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return encodeResponse(&response)
	}))
}

// Unhandle removes the handler of the method; its callers then get CodeUnavailable.
func (m Method[Request, Response]) Unhandle(e *Endpoint) { e.methods.Delete(m.Name()) }

// Call runs the method once on the process at address.
func (m Method[Request, Response]) Call(ctx context.Context, e *Endpoint, address string, request Request) (Response, error) {
	return m.CallWith(request, func(encoded []byte) ([]byte, error) { return e.CallRaw(ctx, address, m.Name(), encoded) })
}

// CallLeader runs the method on the leader of group, retrying until ctx ends. The method must be
// idempotent, because an attempt with an unknown outcome is retried.
func (m Method[Request, Response]) CallLeader(ctx context.Context, group *Group, request Request) (Response, error) {
	return m.CallWith(request, func(encoded []byte) ([]byte, error) { return group.CallRaw(ctx, m.Name(), encoded) })
}

// CallWith encodes request, passes it to send and decodes the response.
func (m Method[Request, Response]) CallWith(request Request, send func([]byte) ([]byte, error)) (response Response, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	if encoded, err = send(encoded); err != nil {
		return response, err
	}
	if err := decodeResponse(encoded, &response); err != nil {
		return response, fmt.Errorf("invalid response of method %q: %w", m.Name(), err)
	}
	return response, nil
}

// CallLocal runs a method of this process with an encoded request.
func (e *Endpoint) CallLocal(ctx context.Context, name string, request []byte) ([]byte, error) {
	handler, isRegistered := e.methods.Load(name)
	if !isRegistered {
		return nil, Errorf(CodeUnavailable, "%s does not serve method %q", e.GetAddress(), name)
	}
	return handler.(rawHandler)(ctx, request)
}

// CallRaw runs a method once on the process at address with an encoded request.
func (e *Endpoint) CallRaw(ctx context.Context, address, name string, request []byte) ([]byte, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, formatURL(address, "method", name), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	e.identifySender(httpRequest.Header)
	response, err := e.client.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("call %s on %s: %w", name, address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readError(address, response)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, MaxMessageBytes))
}

func (e *Endpoint) serveMethod(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxMessageBytes))
	if err == nil {
		body, err = e.CallLocal(r.Context(), r.PathValue("name"), body)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	_, _ = w.Write(body) // The caller detects a broken connection.
}

// Group calls the leader of a Raft group, starting with the replica that answered last.
type Group struct {
	endpoint *Endpoint

	mutex     sync.Mutex
	addresses []string
	leader    string
}

// NewGroup returns a client of the replicas at addresses.
func (e *Endpoint) NewGroup(addresses []string) *Group {
	return &Group{endpoint: e, addresses: addresses}
}

// SetAddresses replaces the replicas of the group.
func (g *Group) SetAddresses(addresses []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addresses = addresses
}

// CallRaw is Method.CallLeader with an encoded request.
func (g *Group) CallRaw(ctx context.Context, name string, request []byte) (response []byte, err error) {
	timeout := firstAttemptTimeout
	err = g.FindLeader(ctx, func(address string) error {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err = g.endpoint.CallRaw(attemptContext, address, name, request)
		if attemptContext.Err() != nil {
			timeout *= 2
		}
		return err
	})
	return response, err
}

// FindLeader calls attempt with one replica after another, following leader hints and backing off
// after each round, until attempt succeeds, returns an Error that is not retryable, or ctx ends.
func (g *Group) FindLeader(ctx context.Context, attempt func(address string) error) error {
	lastErr := errors.New("the group has no replica")
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		g.mutex.Lock()
		candidates := append([]string{g.leader}, g.addresses...)
		g.mutex.Unlock()
		isTried := map[string]bool{"": true}
		for len(candidates) > 0 && ctx.Err() == nil {
			address := candidates[0]
			candidates = candidates[1:]
			if isTried[address] {
				continue
			}
			isTried[address] = true
			lastErr = attempt(address)
			remote, isRemote := errors.AsType[*Error](lastErr)
			if lastErr == nil || isRemote && remote.Code != CodeNotLeader && remote.Code != CodeUnavailable {
				g.mutex.Lock()
				g.leader = address
				g.mutex.Unlock()
				return lastErr
			}
			if isRemote {
				candidates = append([]string{remote.Leader}, candidates...)
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no leader answered: %w; last error: %w", context.Cause(ctx), lastErr)
		case <-time.After(delay):
		}
	}
}
