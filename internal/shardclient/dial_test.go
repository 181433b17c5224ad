package shardclient

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"strconv"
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
			principal, description, err := client.Authenticate(t.Context(), "game", "secret")
			require.NoError(t, err)
			require.Equal(t, "application", string(description.Detail))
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

func TestPrincipalIsDroppedWithItsLastHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFakeCluster().startClient(t, Config{})
		// The nodes must accept these credentials. The first dial may use them, and a denial would drop their entry too.
		held, _ := client.HoldPrincipal(Principal{Username: "held", Role: "application"}, func() {})
		for index := range 100 {
			_, release := client.HoldPrincipal(Principal{Username: strconv.Itoa(index), Role: "application"}, func() {})
			release()
		}
		synctest.Wait()
		require.Len(t, client.principals.entries, 2, "the held principal and the latest")
		require.Same(t, held, client.principals.entries[*held].principal)
	})
}

func TestRevokedPrincipalsDoNotDelayTheDialOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, request := newFakeCluster(), newRequest("INCR a")
		cluster.password = "secret"
		client := cluster.startClient(t, Config{})
		request.Principal, _ = client.HoldPrincipal(Principal{Username: "game", Password: "secret", Role: "application"}, func() { t.Error("revoked") })
		require.NoError(t, client.RefreshMap(t.Context()))
		for index := range 100 {
			client.HoldPrincipal(Principal{Username: strconv.Itoa(index), Password: "removed", Role: "application"}, func() {})
		}
		start := time.Now()
		_, err := client.Execute(t.Context(), request)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}

// The fake node ignores wire.Login.Role, like one of release 0.5.0.
func TestChangedRoleRevokesAPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, revoked := newFakeCluster().startClient(t, Config{}), make(chan struct{}, 1)
		client.HoldPrincipal(Principal{Username: "game", Role: "operator"}, func() { sendSignal(revoked) })
		time.Sleep(2 * principalCheckInterval)
		require.Len(t, revoked, 1)
	})
}
