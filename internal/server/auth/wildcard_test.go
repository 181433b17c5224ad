package auth

import (
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWildcardCertificateServesEachPeerOfItsDomain(t *testing.T) {
	directory := t.TempDir()
	for _, host := range []string{"*", "db*.example.com", "db.*.com", "*.*.com"} {
		require.ErrorContains(t, IssueCertificates(directory, []string{host}, time.Hour), "whole first label")
	}
	require.NoError(t, IssueCertificates(directory, []string{"*.db.example.com"}, time.Hour))
	credentials, err := ServerOptions{TLSDirectory: filepath.Join(directory, "hosts", "_.db.example.com"), AdvertisedHost: "pod-0.db.example.com"}.Load()
	require.NoError(t, err)
	require.NoError(t, credentials.Reload())
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.PeerTLS)
	require.NoError(t, err)
	defer listener.Close()
	dialPeer := func(name string) error {
		config := credentials.hostTLS.Load().peer.Clone()
		config.ServerName = name
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		serverResult := make(chan error, 1)
		go func() { serverResult <- accepted.(*tls.Conn).Handshake() }()
		return errors.Join(tls.Client(connection, config).Handshake(), <-serverResult)
	}
	require.NoError(t, dialPeer("pod-1.db.example.com"))
	require.ErrorContains(t, dialPeer("pod-1.other.example.com"), "certificate is valid for *.db.example.com")
}
