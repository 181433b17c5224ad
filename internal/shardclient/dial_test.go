package shardclient

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNodeOfAnEarlierReleaseGivesAClearError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		cluster.nodes["c:1"].upgradeReply = "-ERR unknown command 'SHARDSTREAM', with args beginning with: '1'"
		require.ErrorContains(t, cluster.startClient(t, Config{}).RefreshMap(t.Context()), "c:1: "+ErrUnsupportedNode.Error())
	})
}

func TestCallersCredentialsOpenTheStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		cluster.password = "secret"
		client, request := cluster.startClient(t, Config{}), newRequest("INCR a")
		result, err := client.Execute(t.Context(), request)
		require.ErrorContains(t, err, "NOAUTH")
		require.True(t, result.IsDenied)

		// The first rejection is that of a handshake, and the second that of an open stream.
		for range 2 {
			_, _, err = client.Authenticate(t.Context(), "game", "wrong")
			require.ErrorContains(t, err, "WRONGPASS")
			principal, role, err := client.Authenticate(t.Context(), "game", "secret")
			require.NoError(t, err)
			require.Equal(t, "application", role)
			require.True(t, request.Principal == nil || request.Principal == principal)
			request.Principal = principal
		}
		_, err = client.Execute(t.Context(), request)
		require.NoError(t, err)
		result, _ = client.Execute(t.Context(), newRequest("INCR a"))
		require.True(t, result.IsDenied)
	})
}

func TestRedialResumesTheTLSSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{DNSNames: []string{"a", "b", "c"}, NotAfter: time.Now().Add(time.Hour)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		cluster, authorities := newFakeCluster(), x509.NewCertPool()
		authorities.AddCert(certificate)
		cluster.tls = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
		client, leader := cluster.startClient(t, Config{TLS: &tls.Config{RootCAs: authorities}}), cluster.shards[0].leader
		for range 3 {
			_, err = client.Execute(t.Context(), newRequest("INCR a"))
			require.NoError(t, err)
			cluster.applyChange(leader.closeStreams)
		}
		cluster.applyChange(func() { assert.Equal(t, 2, leader.resumedCount) })
	})
}
