package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// MaxMessageBytes limits the encoded request and response of a method.
const MaxMessageBytes = 128 << 20

// UnservedMethodText is in the error of a process that lacks a method, or has not registered it yet.
const UnservedMethodText = "does not serve method"

// relayHeader marks a request on a relayed Route.
const relayHeader = "Slotkv-Relay"

type rawHandler func(ctx context.Context, request []byte) ([]byte, error)

// Registration removes a handler when it is called. The handler's callers then get CodeUnavailable.
type Registration func()

// Registrations are the handlers of one service.
type Registrations []Registration

// Remove removes all of them.
func (r Registrations) Remove() {
	for _, remove := range r {
		remove()
	}
}

// Method names a remote procedure and fixes the types of its request and response.
type Method[Request, Response any] string

// Name returns the name of the method.
func (m Method[Request, Response]) Name() string { return string(m) }

// Handle registers handler on e, replacing any earlier handler of the method.
func (m Method[Request, Response]) Handle(e *Endpoint, handler func(context.Context, Request) (Response, error)) Registration {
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
	return func() { e.methods.Delete(m.Name()) }
}

// Call runs the method once on the process at address.
func (m Method[Request, Response]) Call(ctx context.Context, e *Endpoint, address string, request Request) (Response, error) {
	return m.CallWith(request, func(encoded []byte) ([]byte, error) { return e.CallRaw(ctx, address, m.Name(), encoded) })
}

// CallReserved is Call, under TLS on connections that no other kind of call can occupy or break. A caller whose messages are small
// thereby keeps its connection on a link that drops large packets, where no TLS handshake succeeds.
func (m Method[Request, Response]) CallReserved(ctx context.Context, e *Endpoint, address string, request Request) (Response, error) {
	return m.CallRoute(ctx, e, Route{Address: address, isReserved: e.config.TLS != nil}, request)
}

// CallRoute is Call for an attempt of FindLeader.
func (m Method[Request, Response]) CallRoute(ctx context.Context, e *Endpoint, route Route, request Request) (Response, error) {
	return m.CallWith(request, func(encoded []byte) ([]byte, error) { return e.callRoute(ctx, route, m.Name(), encoded) })
}

// CallLeader runs the method on the leader of group, retrying until ctx ends. The method must be
// idempotent, because an attempt with an unknown outcome is repeated, even while it still runs.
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
		return nil, Errorf(CodeUnavailable, "%s %s %q", e.GetAddress(), UnservedMethodText, name)
	}
	return handler.(rawHandler)(ctx, request)
}

// CallRaw runs a method once on the process at address with an encoded request.
func (e *Endpoint) CallRaw(ctx context.Context, address, name string, request []byte) ([]byte, error) {
	return e.callRoute(ctx, Route{Address: address}, name, request)
}

func (e *Endpoint) callRoute(ctx context.Context, route Route, name string, request []byte) ([]byte, error) {
	address := route.Address
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, formatURL(address, "method", name), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	e.identifyPeers(httpRequest.Header, address)
	if route.IsRelayed {
		httpRequest.Header.Set(relayHeader, "1")
	}
	setTimeoutHeader(ctx, httpRequest.Header)
	response, err := e.callWithinDeadline(ctx, address, func(ctx context.Context) ([]byte, error) {
		return e.sendRequest(route, httpRequest.WithContext(ctx))
	})
	if _, isRemote := errors.AsType[*Error](err); err != nil && !isRemote {
		return nil, fmt.Errorf("call %s on %s: %w", name, address, err)
	}
	return response, err
}

func (e *Endpoint) sendRequest(route Route, request *http.Request) ([]byte, error) {
	client := e.client
	if route.isReserved {
		client = e.reservedClient
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readError(route.Address, response)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, MaxMessageBytes))
}

func (e *Endpoint) serveMethod(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := newHandlerContext(r)
	defer cancel()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxMessageBytes))
	if err == nil {
		name, request := r.PathValue("name"), body
		body, err = e.CallLocal(ctx, name, request)
		if err != nil && r.Header.Get(relayHeader) != "" {
			body, err = e.RelayCall(ctx, err, name, request)
		}
	}
	// This fails only on a closed connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(bodyTimeout))
	switch {
	case err == nil:
		_, _ = w.Write(body) // The caller detects a broken connection.
	case ctx.Err() != nil:
		w.WriteHeader(http.StatusGatewayTimeout) // An Error would tell a caller with a slower clock that the outcome is known.
	default:
		writeError(w, err)
	}
}
