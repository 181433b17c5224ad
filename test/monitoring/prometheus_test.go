//go:build extended

package monitoring

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func init() {
	simulator.UseRealTime(TestEveryQueryOfTheDashboardHasAResult, TestRedisExporterReadsANode)
}

func reserveAddress(t *testing.T) string {
	ports, err := localcluster.ReserveBasePort(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return fmt.Sprint("127.0.0.1:", ports.BasePort)
}

// startWebProgram returns the URL of a program that takes Prometheus's flag for its address.
func startWebProgram(t *testing.T, name string, args ...string) string {
	address := reserveAddress(t)
	process := exec.Command(name, append(args, "--web.listen-address="+address)...)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	return "http://" + address
}

func readURL(address string) (string, error) {
	response, err := http.Get(address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestEveryQueryOfTheDashboardHasAResult(t *testing.T) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(readModuleFile(t, "packaging/grafana-dashboard.json")), &dashboard))
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	targets := []string{reserveAddress(t)}
	cluster.StartRouter("--http-listen", targets[0])
	cluster.Migrate("0-99", 1)
	cluster.RunCLI("backup", "--dir", t.TempDir())
	cluster.RunCLI("archive", "start", "--dir", t.TempDir())
	for _, process := range cluster.Processes {
		targets = append(targets, process.HTTPAddress)
	}
	directory := t.TempDir()
	config := fmt.Sprintf("global: {scrape_interval: 1s}\nrule_files: [%q]\nscrape_configs: [{job_name: slotkv, static_configs: [{targets: ['%s']}]}]\n",
		filepath.Join(clustertest.GetModuleDirectory(), "packaging/prometheus-alerts.yml"), strings.Join(targets, "', '"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yml"), []byte(config), 0o600))
	prometheus := startWebProgram(t, "prometheus", "--config.file="+filepath.Join(directory, "config.yml"), "--storage.tsdb.path="+directory)

	client, variables := cluster.NewClient(), strings.NewReplacer("$job", "slotkv", "$shard", ".*", "$__rate_interval", "1m")
	requireResult := func(query string, labelNames ...string) {
		clustertest.WaitUntil(t, "Prometheus has a result for "+query, func() error {
			client.Set(t.Context(), "key", "value", 0)
			client.Incr(t.Context(), "key")
			body, err := readURL(prometheus + "/api/v1/query?query=" + url.QueryEscape(variables.Replace(query)))
			for _, pattern := range append(labelNames, `value":\[[\d.]+,"\d[^"]*"\]`) {
				if err == nil && !regexp.MustCompile(`"`+pattern).MatchString(body) {
					err = fmt.Errorf("the reply %.300s does not match %s", body, pattern)
				}
			}
			return err
		})
	}
	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			var labelNames []string
			for _, match := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				labelNames = append(labelNames, match[1]+`":"`)
			}
			requireResult(target.Expr, labelNames...)
			queryCount++
		}
	}
	require.NotZero(t, queryCount)
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			match := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query)
			requireResult(match[1], match[2]+`":"`)
		}
	}
}

func TestRedisExporterReadsANode(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	leader := cluster.FindLeader(0)
	client := cluster.NewNodeClient(leader)
	require.NoError(t, client.Set(t.Context(), "key", "value", 0).Err())
	require.Error(t, client.LPush(t.Context(), "key", 1).Err())
	require.Error(t, client.Eval(t.Context(), "return redis.error_reply('a:b,c=d')", []string{"key"}).Err())
	subscription := client.SSubscribe(t.Context(), "news")
	defer subscription.Close()
	_, err := subscription.Receive(t.Context())
	require.NoError(t, err)
	require.Contains(t, client.Info(t.Context()).Val(), "pubsubshard_channels:1\r")
	exporter := startWebProgram(t, "prometheus-redis-exporter", "--redis.addr="+leader.ClientAddress)
	var metrics string
	clustertest.WaitUntil(t, "the exporter answers", func() (err error) {
		metrics, err = readURL(exporter + "/metrics")
		return err
	})
	for _, line := range []string{`redis_up 1`, `redis_errors_total{err="WRONGTYPE"} 1`, `redis_db_keys{db="db0"} 1`} {
		require.Contains(t, metrics, "\n"+line+"\n")
	}
	require.Regexp(t, `\nredis_total_error_replies [1-9]`, metrics)
}
