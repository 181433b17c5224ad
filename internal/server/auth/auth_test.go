package auth

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func TestSetUserReplacesPasswordAndStoresOnlyItsHash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	oldPassword, err := SetUser(path, "game", RoleReadOnly)
	require.NoError(t, err)
	password, err := SetUser(path, "game", RoleApplication)
	require.NoError(t, err)

	users, err := LoadUsers(path)
	require.NoError(t, err)
	require.Equal(t, RoleApplication, users.Authenticate("game", password))
	require.Equal(t, RoleNone, users.Authenticate("game", oldPassword))
	require.Equal(t, RoleNone, users.Authenticate("other", password))
	require.Equal(t, RoleNone, users.Authenticate("", ""))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), password)
}

func TestLoadUsersRejectsInvalidFilesWithoutQuotingSecrets(t *testing.T) {
	const header = "version = 1\n[[users]]\nname = 'a'\n"
	for content, expected := range map[string]string{
		"version = 3":                     "has version 3, expected 1 or 2",
		"\uFEFFversion = 1\r\n":           "no user is defined",
		"version = 1":                     "no user is defined",
		header + "password = 'hunter2'":   "line 4",
		header + "role = hunter2":         "line 4",
		header + "role = 'administrator'": `role "administrator"`,
		header + "role = 'operator'\npassword_sha256 = 'hunter2'": "not 64 hexadecimal digits",
	} {
		path := filepath.Join(t.TempDir(), "users.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), secretFileMode))
		_, err := LoadUsers(path)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestRequireRole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	password, err := SetUser(path, "game", RoleApplication)
	require.NoError(t, err)
	users, err := LoadUsers(path)
	require.NoError(t, err)
	getStatus := func(users *Users, required Role, password string) int {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.SetBasicAuth("game", password)
		users.RequireRole(required, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusOK, getStatus(users, RoleReadOnly, password))
	require.Equal(t, http.StatusForbidden, getStatus(users, RoleOperator, password))
	require.Equal(t, http.StatusUnauthorized, getStatus(users, RoleReadOnly, "wrong"))
	require.Equal(t, http.StatusOK, getStatus(nil, RoleOperator, ""))
}

func TestListeningOffLoopbackRequiresCredentials(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := ServerCredentials{PeerTLS: &tls.Config{}}.ListenForClients(address)
		require.ErrorContains(t, err, "requires --users-file")
		_, err = ServerCredentials{Users: &Users{}}.ListenForPeers(address)
		require.ErrorContains(t, err, "requires --tls-dir")
	}
	listener, err := ServerCredentials{}.ListenForClients("127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func issueCredentials(t *testing.T, directory, host string) ServerCredentials {
	t.Helper()
	require.NoError(t, IssueCertificates(directory, []string{host}, time.Hour))
	credentials, err := ServerOptions{TLSDirectory: GetHostDirectory(directory, host)}.Load()
	require.NoError(t, err)
	return credentials
}

func TestPeerPortAcceptsOnlyCertificatesOfItsAuthority(t *testing.T) {
	const method = transport.Method[int, int]("test.echo")
	directory := t.TempDir()
	credentials := issueCredentials(t, directory, "127.0.0.1")
	listener, err := credentials.ListenForPeers("127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewEndpoint(transport.Config{Address: listener.Addr().String(), TLS: credentials.PeerTLS})
	defer server.Close()
	method.Handle(server, func(_ context.Context, value int) (int, error) { return value, nil })
	go func() { _ = server.Serve(listener) }()
	callWith := func(config *tls.Config) error {
		client := transport.NewEndpoint(transport.Config{TLS: config})
		defer client.Close()
		_, err := method.Call(t.Context(), client, server.GetAddress(), 1)
		return err
	}

	require.NoError(t, callWith(issueCredentials(t, directory, "added-later").PeerTLS))
	require.Error(t, callWith(nil))
	client, err := ClientOptions{AuthorityFile: filepath.Join(directory, AuthorityFileName)}.Load()
	require.NoError(t, err)
	require.Error(t, callWith(client.TLS))
	foreign := issueCredentials(t, t.TempDir(), "127.0.0.1").hostTLS.Load().peer
	foreign.RootCAs = client.TLS.RootCAs
	require.Error(t, callWith(foreign))
}

func TestIssueCertificatesRejectsInvalidHostBeforeWriting(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "certificates")
	require.ErrorContains(t, IssueCertificates(directory, []string{"a", "../b"}, time.Hour), `host "../b"`)
	require.NoDirExists(t, directory)
}
