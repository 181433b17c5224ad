package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const getAddressMethod = Method[struct{}, string]("test.get-address")

// startNamedEndpoint returns the listening address of an endpoint that serves getAddressMethod.
func startNamedEndpoint(t *testing.T, config Config) (endpoint *Endpoint, listenAddress string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint = NewEndpoint(config)
	getAddressMethod.Handle(endpoint, func(context.Context, struct{}) (string, error) { return config.Address, nil })
	go func() { _ = endpoint.Serve(listener) }()
	t.Cleanup(func() { endpoint.Close() })
	return endpoint, listener.Addr().String()
}

// newClientWithRecord returns a client that resolves every address to the value of record.
func newClientWithRecord(t *testing.T, record *atomic.Value) *Endpoint {
	client := NewEndpoint(Config{Address: "client:1"})
	client.client.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return client.dial(ctx, record.Load().(string))
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func TestCallReachesItsRecipientAfterADNSUpdate(t *testing.T) {
	_, firstAddress := startNamedEndpoint(t, Config{Address: "first:1"})
	_, secondAddress := startNamedEndpoint(t, Config{Address: "second:1"})
	var record atomic.Value
	record.Store(secondAddress)
	client := newClientWithRecord(t, &record)

	_, err := getAddressMethod.Call(t.Context(), client, "first:1", struct{}{})
	require.True(t, HasCode(err, CodeUnavailable), "expected a refusal, got %v", err)
	require.ErrorContains(t, err, "first:1 resolves to the process that advertises second:1")

	record.Store(firstAddress)
	responder, err := getAddressMethod.Call(t.Context(), client, "first:1", struct{}{})
	require.NoError(t, err)
	require.Equal(t, "first:1", responder)
}

func TestStreamForAnotherRecipientIsRefused(t *testing.T) {
	server, listenAddress := startNamedEndpoint(t, Config{Address: "second:1"})
	server.HandleStream("test", func(net.Conn, string) {})
	_, err := NewEndpoint(Config{Address: "client:1"}).DialStream(t.Context(), listenAddress, "test")
	require.True(t, HasCode(err, CodeUnavailable), "expected a refusal, got %v", err)
}

func TestAliasIsServedAndResolvedAgainAfterAnError(t *testing.T) {
	isAlias := func(string) bool { return true }
	first, firstAddress := startNamedEndpoint(t, Config{Address: "first:1", IsAlias: isAlias})
	_, secondAddress := startNamedEndpoint(t, Config{Address: "second:1", IsAlias: isAlias})
	var record atomic.Value
	record.Store(firstAddress)
	client := newClientWithRecord(t, &record)

	first.HandleStream("test", func(net.Conn, string) {})
	stream, err := client.DialStream(t.Context(), firstAddress, "test")
	require.NoError(t, err)
	require.NoError(t, stream.Close())
	responder, err := getAddressMethod.Call(t.Context(), client, "alias:1", struct{}{})
	require.NoError(t, err)
	require.Equal(t, "first:1", responder)

	first.methods.Delete(getAddressMethod.Name())
	_, err = getAddressMethod.Call(t.Context(), client, "alias:1", struct{}{})
	require.True(t, HasCode(err, CodeUnavailable), err)
	record.Store(secondAddress)
	responder, err = getAddressMethod.Call(t.Context(), client, "alias:1", struct{}{})
	require.NoError(t, err)
	require.Equal(t, "second:1", responder)
}
