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
	"time"
)

const (
	defaultSilenceTimeout = 30 * time.Second
	minSilenceTimeout     = 2 * time.Second
	maxErrorBytes         = 64 << 10
)

// transports holds an s3Transport for each timeout, so that successive Stores share their connections.
var transports sync.Map

// getTransport returns a transport that fails a request once no byte has been sent or received for silenceTimeout.
func getTransport(silenceTimeout time.Duration) http.RoundTripper {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.IdleConnTimeout = silenceTimeout / 2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: silenceTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timeoutConnection{connection, silenceTimeout}, nil
	}
	shared, _ := transports.LoadOrStore(silenceTimeout, s3Transport{transport})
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
