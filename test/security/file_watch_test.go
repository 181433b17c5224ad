package security

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestChangedFilesAreReloadedWithoutASignal(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	// Kubernetes updates a mounted secret by replacing a symbolic link to its directory.
	mountCertificate := func(name string, validity time.Duration) {
		require.NoError(t, auth.IssueCertificates(directory, []string{loopbackHost}, validity))
		require.NoError(t, os.Rename(auth.GetHostDirectory(directory, loopbackHost), getPath(name)))
		require.NoError(t, os.Symlink(name, getPath("link")))
		require.NoError(t, os.Rename(getPath("link"), getPath("tls")))
	}
	addUser := func(name string) auth.ClientCredentials {
		clustertest.RequireSuccess(t, "users", "set", name, "--role", "operator", "--users-file", getPath("users"), "--password-file", getPath(name))
		user, err := auth.ClientOptions{User: name, PasswordFile: getPath(name), AuthorityFile: getPath("ca.pem")}.Load()
		require.NoError(t, err)
		return user
	}
	mountCertificate("first", 24*time.Hour)
	operator, serverArgs := addUser("admin"), []string{"--users-file", getPath("users"), "--tls-dir", getPath("tls")}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: serverArgs, ControllerArgs: serverArgs, Credentials: operator})
	router := cluster.StartRouter(append(serverArgs, "--tls-ca", getPath("tls/ca.pem"))...)

	mountCertificate("second", 100*time.Hour)
	for _, process := range append(slices.Clone(cluster.Processes), router) {
		clustertest.WaitUntil(t, process.Name+" presents the new certificate", func() error {
			connection, err := tls.Dial("tcp", cmp.Or(process.ClientAddress, process.HTTPAddress), operator.TLS)
			if err != nil {
				return err
			}
			defer connection.Close()
			if expiresAt := connection.ConnectionState().PeerCertificates[0].NotAfter; time.Until(expiresAt) < 48*time.Hour {
				return fmt.Errorf("its certificate expires at %s", expiresAt)
			}
			return nil
		})
	}
	added := addUser("added")
	client := redis.NewClient(&redis.Options{Addr: router.ClientAddress, Username: added.User, Password: added.Password, TLSConfig: added.TLS})
	defer client.Close()
	clustertest.WaitUntil(t, "the new user can write", func() error { return client.Set(t.Context(), "key", "value", 0).Err() })
}
