// Package monitoring tests the HTTP endpoints of real processes.
package monitoring

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// fetch sends one request as user, who has no credentials if the name is empty.
func fetch(user auth.ClientCredentials, process *clustertest.Process, path string) (status int, body string, err error) {
	scheme := "http"
	if user.TLS != nil {
		scheme = "https"
	}
	request, err := http.NewRequest(http.MethodGet, scheme+"://"+process.HTTPAddress+path, nil)
	if err != nil {
		return 0, "", err
	}
	if user.User != "" {
		request.SetBasicAuth(user.User, user.Password)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: user.TLS, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func waitForResponse(t *testing.T, process *clustertest.Process, path string, expectedStatus int, expectedText string) (body string) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprintf("%s of %s has %q", path, process.HTTPAddress, expectedText), func() (err error) {
		var status int
		if status, body, err = fetch(auth.ClientCredentials{}, process, path); err == nil && (status != expectedStatus || !strings.Contains(body, expectedText)) {
			err = fmt.Errorf("status %d, body %.200q", status, body)
		}
		return err
	})
	return body
}

func readModuleFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(clustertest.GetModuleDirectory(), path))
	require.NoError(t, err)
	return string(content)
}

func TestEndpointsFollowTheCluster(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 1})
	require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	cluster.Migrate("0-99", 1)
	for _, process := range cluster.Processes {
		waitForResponse(t, process, "/readyz", http.StatusOK, "ok")
	}

	metrics := waitForResponse(t, cluster.FindLeader(0), "/metrics", http.StatusOK, `slotkv_owned_slots{shard="0"} 8092`)
	leaderCount := 0
	for _, controller := range cluster.ListControllers() {
		waitForResponse(t, controller, "/", http.StatusOK, `<span class="badge healthy">success</span>`)
		text := waitForResponse(t, controller, "/metrics", http.StatusOK, "slotkv_controller_is_leader")
		leaderCount += strings.Count(text, "slotkv_controller_is_leader 1\n")
		metrics += text
	}
	require.Equal(t, 1, leaderCount)
	require.Contains(t, metrics, `slotkv_migrations{phase="success"} 1`)

	documentation := readModuleFile(t, "docs/monitoring.md")
	for _, match := range regexp.MustCompile(`# TYPE slotkv_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.True(t, strings.Contains(documentation, "`"+match[1]+"`"), "metric %s is not documented", match[1])
	}

	require.NotContains(t, metrics, "slotkv_last_backup_timestamp_seconds")
	require.Contains(t, readModuleFile(t, "packaging/prometheus-alerts.yml"), "absent_over_time(slotkv_last_backup_timestamp_seconds", "an alert covers the missing metric")
	cluster.RunCLI("backup", "--dir", t.TempDir())
	for _, controller := range cluster.ListControllers() {
		metrics += waitForResponse(t, controller, "/metrics", http.StatusOK, "slotkv_controller_is_leader")
	}
	cluster.RunCLI("archive", "start", "--dir", t.TempDir())
	metrics += waitForResponse(t, cluster.FindLeader(0), "/metrics", http.StatusOK, `slotkv_archive_gaps_total{shard="0"} 0`)
	cluster.RunCLI("archive", "stop")
	const onlyDuringMigration = "slotkv_migration_throttle_per_second"
	for _, name := range regexp.MustCompile(`slotkv_\w+`).FindAllString(readModuleFile(t, "packaging/prometheus-alerts.yml"), -1) {
		require.True(t, name == onlyDuringMigration || strings.Contains(metrics, "\n"+name), "an alert uses the unknown metric %s", name)
	}

	survivor := cluster.FindLeader(1)
	cluster.Kill(cluster.FindFollowers(1)...)
	waitForResponse(t, survivor, "/readyz", http.StatusServiceUnavailable, "no leader")
	waitForResponse(t, survivor, "/healthz", http.StatusOK, "ok")
	waitForResponse(t, cluster.ListControllers()[0], "/", http.StatusOK, "not serving")

	cluster.Kill(cluster.ListControllers()[1:]...)
	waitForResponse(t, cluster.ListControllers()[0], "/readyz", http.StatusServiceUnavailable, "no controller leader")
}

func TestEndpointsRequireTheirRole(t *testing.T) {
	directory := t.TempDir()
	usersFile := filepath.Join(directory, "users.toml")
	clustertest.RequireSuccess(t, "certs", "--dir", directory, "--hosts", "127.0.0.1")
	addUser := func(role string) auth.ClientCredentials {
		passwordFile := filepath.Join(directory, role)
		clustertest.RequireSuccess(t, "users", "set", role, "--role", role, "--users-file", usersFile, "--password-file", passwordFile)
		user, err := auth.ClientOptions{User: role, PasswordFile: passwordFile, AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
		require.NoError(t, err)
		return user
	}
	reader, operator := addUser("read-only"), addUser("operator")
	anonymous := auth.ClientCredentials{TLS: operator.TLS}
	serverArgs := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1")}
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1, NodeArgs: serverArgs, ControllerArgs: serverArgs, Credentials: operator})
	node, controller := cluster.ListNodes()[0], cluster.ListControllers()[0]

	for _, test := range []struct {
		user           auth.ClientCredentials
		process        *clustertest.Process
		path           string
		expectedStatus int
	}{
		{anonymous, node, "/healthz", http.StatusOK},
		{anonymous, node, "/metrics", http.StatusUnauthorized},
		{anonymous, controller, "/", http.StatusUnauthorized},
		{anonymous, node, "/debug/pprof/heap", http.StatusUnauthorized},
		{reader, node, "/metrics", http.StatusOK},
		{reader, controller, "/", http.StatusOK},
		{reader, controller, "/debug/pprof/heap", http.StatusForbidden},
		{operator, node, "/debug/pprof/heap", http.StatusOK},
		{auth.ClientCredentials{}, node, "/healthz", http.StatusBadRequest},
	} {
		status, _, err := fetch(test.user, test.process, test.path)
		require.NoError(t, err)
		require.Equal(t, test.expectedStatus, status, "user %q, path %s", test.user.User, test.path)
	}
}
