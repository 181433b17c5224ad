package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
)

// runOnStreamPairs calls test with both ends of a plaintext stream and of a TLS stream.
func runOnStreamPairs(t *testing.T, test func(t *testing.T, endpoint *Endpoint, dialed, accepted *MessageStream)) {
	for name, config := range map[string]*tls.Config{"plaintext": nil, "TLS": newPeerTLS(t)} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			endpoint := NewEndpoint(Config{Address: listener.Addr().String(), TLS: config})
			go func() { _ = endpoint.Serve(listener) }()
			defer endpoint.Close()
			streams := make(chan *MessageStream)
			endpoint.HandleMessageStream("test", func(stream *MessageStream, _ string) {
				streams <- stream
				<-t.Context().Done()
			})
			dialed, err := endpoint.DialMessageStream(t.Context(), endpoint.GetAddress(), "test")
			require.NoError(t, err)
			defer dialed.Close()
			test(t, endpoint, dialed, <-streams)
		})
	}
}

// moreThanSocketBuffers is a size that the kernel does not accept before the peer reads.
const moreThanSocketBuffers = 64 << 20

func TestSendReturnsOnAFullSocketAndFlushDeliversTheRest(t *testing.T) {
	runOnStreamPairs(t, func(t *testing.T, _ *Endpoint, dialed, accepted *MessageStream) {
		expected := bytes.Repeat([]byte(rand.Text()), moreThanSocketBuffers/len(rand.Text()))
		require.False(t, dialed.Send(append(slices.Collect(slices.Chunk(expected, 9001)), nil)))
		flushed := make(chan error, 1)
		go func() {
			defer dialed.Close()
			flushed <- dialed.Flush()
		}()
		received, err := io.ReadAll(accepted)
		require.NoError(t, err)
		require.NoError(t, <-flushed)
		require.True(t, bytes.Equal(expected, received))
	})
}

func TestClosingInterruptsReadAndFlush(t *testing.T) {
	runOnStreamPairs(t, func(t *testing.T, endpoint *Endpoint, _, accepted *MessageStream) {
		require.False(t, accepted.Send([][]byte{make([]byte, moreThanSocketBuffers)}))
		results := make(chan error)
		go func() { results <- accepted.Flush() }()
		go func() {
			_, err := accepted.Read(make([]byte, 1))
			results <- err
		}()
		require.NoError(t, endpoint.Close())
		require.Error(t, <-results)
		require.Error(t, <-results)
	})
}

func TestHasUnreadBytes(t *testing.T) {
	runOnStreamPairs(t, func(t *testing.T, _ *Endpoint, dialed, accepted *MessageStream) {
		require.False(t, accepted.HasUnreadBytes())
		require.True(t, dialed.Send([][]byte{{1}}))
		require.Eventually(t, accepted.HasUnreadBytes, 30*time.Second, time.Millisecond)
		_, err := accepted.Read(make([]byte, 1))
		require.NoError(t, err)
		require.False(t, accepted.HasUnreadBytes())
	})
}

func newPeerTLS(t *testing.T) *tls.Config {
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, time.Hour))
	credentials, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	return credentials.PeerTLS
}
