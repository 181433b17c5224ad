package objectstore

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultResponseTimeout = 5 * time.Second
	minResponseTimeout     = 2 * time.Second
	maxErrorBytes          = 64 << 10
)

// transportTimeouts bounds the wait for a connection or the headers of a response, and the time without any byte sent or received.
type transportTimeouts struct{ response, silence time.Duration }

// transports holds an s3Transport for each transportTimeouts, so that successive Stores share their connections.
var transports sync.Map

// escalatingTransport cannot tell a lost request from a slow server. It aborts requests early, for a retry,
// only until the first has timed out.
type escalatingTransport struct {
	initial, escalated http.RoundTripper
	hasTimedOut        atomic.Bool
	// hasAnswered tells a malformed or truncated answer in an outage from a wrong scheme or certificate.
	hasAnswered atomic.Bool
}

func newEscalatingTransport(timeouts transportTimeouts) *escalatingTransport {
	initial := transportTimeouts{timeouts.response, max(timeouts.response, timeouts.silence/10)}
	return &escalatingTransport{initial: getTransport(initial), escalated: getTransport(transportTimeouts{timeouts.silence, timeouts.silence})}
}

func (t *escalatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := t.initial
	if t.hasTimedOut.Load() {
		transport = t.escalated
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		t.hasAnswered.Store(true)
	} else if cause, hasCause := errors.AsType[net.Error](err); hasCause && cause.Timeout() {
		t.hasTimedOut.Store(true)
	}
	return response, err
}

func getTransport(timeouts transportTimeouts) http.RoundTripper {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.IdleConnTimeout, transport.ResponseHeaderTimeout = min(timeouts.silence/2, transport.IdleConnTimeout), timeouts.response
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: timeouts.response}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timeoutConnection{connection, timeouts.silence}, nil
	}
	shared, _ := transports.LoadOrStore(timeouts, s3Transport{transport})
	return shared.(s3Transport)
}

type timeoutConnection struct {
	net.Conn
	silenceTimeout time.Duration
}

func (c timeoutConnection) extendDeadline() {
	_ = c.SetDeadline(time.Now().Add(c.silenceTimeout)) // It fails only if the read or write does too.
}

func (c timeoutConnection) Read(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Read(buffer)
}

func (c timeoutConnection) Write(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Write(buffer)
}

// s3Transport turns a 404 without an S3 error document, as from a proxy, into a 502. minio-go would report a missing object.
type s3Transport struct{ *http.Transport }

func (t s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err != nil {
		return nil, err
	} else if !bytes.Contains(body, []byte("</Error>")) {
		response.StatusCode = http.StatusBadGateway
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// isNetworkError reports whether a request got no answer, for another reason than a wrong certificate or scheme.
func isNetworkError(err error) bool {
	_, isUnanswered := errors.AsType[*url.Error](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnanswered && !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
}
