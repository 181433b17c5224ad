package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const loopbackHost = "127.0.0.1"

// reloadCredentials signals every process as an operator does, through its pid file, and waits until
// each has logged expectedMessage once more.
func reloadCredentials(t *testing.T, cluster *clustertest.Cluster, expectedMessage string) {
	t.Helper()
	for _, process := range cluster.Processes {
		countMessages := func() int { return strings.Count(readFile(t, cluster.GetLogPath(process)), expectedMessage) }
		previousCount := countMessages()
		pid, err := strconv.Atoi(strings.TrimSpace(readFile(t, cluster.GetDataDirectory(process)+".pid")))
		require.NoError(t, err)
		require.Equal(t, cluster.GetHandle(process).PID, pid)
		require.NoError(t, syscall.Kill(pid, syscall.SIGHUP))
		clustertest.WaitUntil(t, process.Name+" logs "+expectedMessage, func() error {
			if countMessages() == previousCount {
				return errors.New("the log has no new message")
			}
			return nil
		})
	}
}

func waitForWarning(t *testing.T, cluster *clustertest.Cluster, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "the status warns: "+expected, func() error {
		status, err := cluster.Admin.GetStatus(t.Context())
		if !strings.Contains(strings.Join(status.Warnings, "\n"), expected) {
			return errors.Join(err, fmt.Errorf("the warnings are %q", status.Warnings))
		}
		return nil
	})
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestPasswordAndAuthorityAreReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	directory, newDirectory := t.TempDir(), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	editUsers := func(args ...string) {
		clustertest.RequireSuccess(t, append([]string{"users", "--users-file", getPath("users")}, args...)...)
	}
	clustertest.RequireSuccess(t, "certs", "--dir", directory, "--hosts", loopbackHost)
	// Certificates are backdated by an hour, so this one is in the last quarter of its validity.
	require.NoError(t, auth.IssueCertificates(newDirectory, []string{loopbackHost}, 15*time.Minute))
	hostDirectory, newHostDirectory := auth.GetHostDirectory(directory, loopbackHost), auth.GetHostDirectory(newDirectory, loopbackHost)
	bothAuthorities := readFile(t, getPath("ca.pem")) + readFile(t, filepath.Join(newDirectory, "ca.pem"))
	require.NoError(t, os.WriteFile(getPath("both.pem"), []byte(bothAuthorities), 0o600))
	editUsers("set", "admin", "--role", "operator", "--password-file", getPath("admin"))
	editUsers("set", "game", "--role", "application", "--password-file", getPath("old"))
	operator, err := auth.ClientOptions{User: "admin", PasswordFile: getPath("admin"), AuthorityFile: getPath("both.pem")}.Load()
	require.NoError(t, err)
	serverArgs := []string{"--users-file", getPath("users"), "--tls-dir", hostDirectory}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: serverArgs, ControllerArgs: serverArgs, Credentials: operator})
	connect := func(passwordName string) *redis.Conn {
		client := redis.NewClient(&redis.Options{
			Addr: cluster.GetSeed(), Username: "game", Password: strings.TrimSpace(readFile(t, getPath(passwordName))), TLSConfig: operator.TLS, MaxRetries: -1,
		})
		t.Cleanup(func() { client.Close() })
		return client.Conn()
	}
	oldConnection := connect("old")
	require.NoError(t, oldConnection.Ping(t.Context()).Err())

	clustertest.RequireFailure(t, "--overwrite", "users", "rotate", "game", "--users-file", getPath("users"), "--password-file", getPath("old"))
	editUsers("rotate", "game", "--password-file", getPath("new"))
	require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, "ca.pem"), []byte(bothAuthorities), 0o600))
	reloadCredentials(t, cluster, "reloaded the credentials")
	newConnection := connect("new")
	require.NoError(t, errors.Join(oldConnection.Ping(t.Context()).Err(), newConnection.Ping(t.Context()).Err(), connect("old").Ping(t.Context()).Err()))

	// The certificate no longer matches its key, so the users are not reloaded either.
	editUsers("finish-rotation", "game")
	installFile := func(name string) {
		require.NoError(t, os.Rename(filepath.Join(newHostDirectory, name), filepath.Join(hostDirectory, name)))
	}
	installFile("cert.pem")
	reloadCredentials(t, cluster, "the reload of the credentials failed")
	waitForWarning(t, cluster, "and 3 more, the reload of the credentials failed")
	require.NoError(t, connect("old").Ping(t.Context()).Err())

	installFile("key.pem")
	reloadCredentials(t, cluster, "reloaded the credentials")
	waitForWarning(t, cluster, "and 3 more, the TLS certificate or its issuer expires on")
	clustertest.WaitUntil(t, "the connection with the old password is closed", func() error {
		if oldConnection.Ping(t.Context()).Err() == nil {
			return errors.New("it answers")
		}
		return nil
	})
	require.ErrorContains(t, connect("old").Ping(t.Context()).Err(), "WRONGPASS")
	require.NoError(t, newConnection.Ping(t.Context()).Err())

	installFile("ca.pem")
	reloadCredentials(t, cluster, "reloaded the credentials")
	trustingOnlyNew, err := auth.ClientOptions{AuthorityFile: filepath.Join(newDirectory, "ca.pem")}.Load()
	require.NoError(t, err)
	secured, err := tls.Dial("tcp", cluster.GetSeed(), trustingOnlyNew.TLS)
	require.NoError(t, err)
	require.NoError(t, secured.Close())
	// The restarted node knows only the new authority, and the others must both accept and dial it.
	follower := cluster.FindFollowers(0)[0]
	cluster.Restart(follower)
	cluster.WaitUntilReady()
	cluster.Kill(cluster.FindLeader(0, follower))
	require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(0)).Set(t.Context(), "key", "value", 0).Err())
}

func TestStatusWarnsOfAProcessThatMissedAReload(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	usersPath, passwordPath := filepath.Join(directory, "users"), filepath.Join(directory, "password")
	for _, name := range []string{"admin", "former"} {
		clustertest.RequireSuccess(t, "users", "set", name, "--role", "operator", "--users-file", usersPath, "--password-file", passwordPath+name)
	}
	operator, err := auth.ClientOptions{User: "admin", PasswordFile: passwordPath + "admin"}.Load()
	require.NoError(t, err)
	clustertest.RequireSuccess(t, "certs", "--dir", directory, "--hosts", loopbackHost)
	serverArgs := []string{"--users-file", usersPath, "--tls-dir", auth.GetHostDirectory(directory, loopbackHost), "--plaintext-clients"}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: serverArgs, ControllerArgs: serverArgs, Credentials: operator})
	clustertest.RequireSuccess(t, "users", "remove", "former", "--users-file", usersPath)
	outdated := cluster.ListNodes()[0]
	for _, process := range cluster.Processes {
		if process != outdated {
			require.NoError(t, syscall.Kill(cluster.GetHandle(process).PID, syscall.SIGHUP))
		}
	}
	waitForWarning(t, cluster, "the users on "+outdated.ClientAddress+" differ")

	require.NoError(t, syscall.Kill(cluster.GetHandle(outdated).PID, syscall.SIGHUP))
	waitForNoWarning(t, cluster)
}

func waitForNoWarning(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	clustertest.WaitUntil(t, "the status has no warning", func() error {
		status, err := cluster.Admin.GetStatus(t.Context())
		if len(status.Warnings) > 0 {
			return fmt.Errorf("the warnings are %q", status.Warnings)
		}
		return err
	})
}

func TestFailedReloadIsReportedAndRepeatedUntilItSucceeds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	clustertest.RequireSuccess(t, "certs", "--dir", directory, "--hosts", loopbackHost)
	authorityPath, hostDirectory := filepath.Join(directory, "ca.pem"), auth.GetHostDirectory(directory, loopbackHost)
	serverArgs := []string{"--tls-dir", hostDirectory, "--plaintext-clients"}
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1, NodeArgs: serverArgs, ControllerArgs: serverArgs})
	node, router := cluster.ListNodes()[0], cluster.StartRouter("--tls-dir", hostDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, "ca.pem"), nil, 0o600))
	for _, process := range []*clustertest.Process{node, router} {
		require.NoError(t, syscall.Kill(cluster.GetHandle(process).PID, syscall.SIGHUP))
	}
	waitForWarning(t, cluster, "on "+node.ClientAddress+", the reload of the credentials failed")
	waitForWarning(t, cluster, "on router "+router.ClientAddress)

	require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, "ca.pem"), []byte(readFile(t, authorityPath)), 0o600))
	waitForNoWarning(t, cluster)
}
