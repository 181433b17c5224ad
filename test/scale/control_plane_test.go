// Package scale measures three real controllers with more nodes than one machine could run.
package scale

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var controllerCores = flag.Int("controller-cores", 0, "limit each controller to this many processors")

func TestMain(m *testing.M) {
	if config := os.Getenv(workerVariable); config == "" {
		m.Run()
	} else if err := runWorker(config); err != nil {
		panic(err)
	}
}

// BenchmarkControlPlane forms a cluster with TLS, leaves it idle, drains a tenth of its shards, and pauses
// a zone with the controllers' leader as a second drain starts. Run it with -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	shardCounts, phaseSeconds := []int{240, 1000}, 10
	if testing.Short() {
		shardCounts, phaseSeconds = []int{24}, 1
	}
	for _, shardCount := range shardCounts {
		b.Run(fmt.Sprint(shardCount, "-shards"), func(b *testing.B) {
			b.ReportMetric(0, "ns/op")
			c := startControllers(b, shardCount)
			c.reportTotalCost("formation", c.startWorkers)
			time.Sleep(time.Duration(phaseSeconds) * time.Second / 2)
			c.reportCPUUse("idle", phaseSeconds)
			c.reportTotalCost("plan", func() {
				c.startDrain(0)
				c.waitForPlan()
			})
			c.measureZoneLoss(phaseSeconds)
		})
	}
}

type cluster struct {
	*clustertest.Cluster
	b           *testing.B
	config      workerConfig
	controllers *transport.Group
	// workers has the process of each zone.
	workers []worker
}

type worker struct {
	process *os.Process
	input   io.Writer
	output  *bufio.Scanner
}

func startControllers(b *testing.B, shardCount int) *cluster {
	directory := b.TempDir()
	require.NoError(b, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 365*24*time.Hour))
	tlsDirectory := auth.GetHostDirectory(directory, "127.0.0.1")
	credentials, err := auth.ServerOptions{TLSDirectory: tlsDirectory}.Load()
	require.NoError(b, err)
	arguments := []string{"--shards", fmt.Sprint(shardCount), "--tls-dir", tlsDirectory, "--plaintext-clients"}
	c := &cluster{b: b, Cluster: clustertest.Create(b, clustertest.Options{ControllerArgs: arguments})}
	for _, controller := range c.ListControllers() {
		if *controllerCores > 0 {
			controller.Environment = append(controller.Environment, fmt.Sprint("GOMAXPROCS=", *controllerCores))
		}
	}
	c.Start(c.ListControllers()...)
	endpoint := transport.NewEndpoint(transport.Config{ClusterName: c.ClusterName, TLS: credentials.PeerTLS})
	b.Cleanup(func() { endpoint.Close() })
	c.controllers = endpoint.NewGroup(c.ControllerAddresses)
	c.config = workerConfig{
		ShardCount: shardCount, Controllers: c.ControllerAddresses, ClusterName: c.ClusterName, Directory: directory, TLSDirectory: tlsDirectory,
	}
	return c
}

// startWorkers returns once the cluster is ready.
func (c *cluster) startWorkers() {
	for c.config.Zone = range api.ReplicaCount {
		config, err := json.Marshal(c.config)
		require.NoError(c.b, err)
		command := exec.CommandContext(c.b.Context(), os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), workerVariable+"="+string(config)), os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Linux divides CPU time by session, and each controller has one.
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		require.NoError(c.b, errors.Join(inputErr, outputErr, command.Start()))
		c.b.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
		c.workers = append(c.workers, worker{command.Process, input, bufio.NewScanner(output)})
	}
	c.waitUntil("the cluster is ready", func() bool { return c.getStatus().IsReady })
}

// waitUntil polls rarely, because each request costs the controllers CPU time.
func (c *cluster) waitUntil(description string, isDone func() bool) {
	require.NoError(c.b, clock.Retry(c.b.Context(), 3*time.Minute, time.Second, func() error {
		if isDone() {
			return nil
		}
		return errors.New("expected that " + description)
	}))
}

func (c *cluster) getStatus() api.ClusterStatus {
	status, err := api.GetClusterStatus.CallLeader(c.b.Context(), c.controllers, api.Empty{})
	require.NoError(c.b, err)
	return status
}

// startDrain starts a plan that drains every tenth shard from firstID on.
func (c *cluster) startDrain(firstID int) {
	request := api.PlanRequest{RequestID: fmt.Sprint("drain", firstID), Metric: api.MetricSlots}
	for id := firstID; id < c.config.ShardCount; id += 10 {
		request.Drain = append(request.Drain, api.ShardID(id))
	}
	plan, err := api.StartPlan.CallLeader(c.b.Context(), c.controllers, request)
	require.NoError(c.b, err)
	if firstID == 0 {
		c.reportMetric(float64(len(plan.Moves)), "plan-moves")
	}
}

func (c *cluster) waitForPlan() {
	c.waitUntil("the plan is complete", func() bool {
		plan, err := api.GetPlan.CallLeader(c.b.Context(), c.controllers, api.PlanSelector{})
		require.NoError(c.b, err)
		return plan.State == api.PlanCompleted
	})
}

func (c *cluster) measureZoneLoss(phaseSeconds int) {
	zone := slices.IndexFunc(c.getStatus().Controllers, func(controller api.ControllerStatus) bool { return controller.IsLeader })
	leader, survivors := c.ListControllers()[zone], slices.Concat(c.workers[:zone], c.workers[zone+1:])
	c.startDrain(1)
	electionCount, downCount := c.countLogLines("leading the controller"), c.countLogLines("its heartbeats have ceased")
	c.Pause(leader)
	require.NoError(c.b, c.workers[zone].process.Signal(syscall.SIGSTOP))
	pausedAt, mapDelay := time.Now(), make(chan time.Duration, 1)
	for _, survivor := range survivors {
		_, err := fmt.Fprintln(survivor.input, formatZone(zone))
		require.NoError(c.b, err)
	}
	go func() {
		for _, survivor := range survivors {
			survivor.output.Scan()
		}
		mapDelay <- time.Since(pausedAt)
	}()
	c.reportCPUUse("loss", phaseSeconds)
	select {
	case delay := <-mapDelay:
		c.reportMetric(delay.Seconds(), "stale-map-s")
	case <-time.After(clustertest.WaitTimeout):
		require.FailNow(c.b, "a map still names a paused leader")
	}
	c.Resume(leader)
	require.NoError(c.b, c.workers[zone].process.Signal(syscall.SIGCONT))
	c.reportCPUUse("return", phaseSeconds)
	c.waitForPlan()
	c.reportMetric(float64(c.countLogLines("leading the controller")-electionCount), "elections")
	c.reportMetric(float64(c.countLogLines("its heartbeats have ceased")-downCount), "nodes-marked-down")
}

func (c *cluster) countLogLines(text string) (count int) {
	for _, controller := range c.ListControllers() {
		log, err := os.ReadFile(c.GetLogPath(controller))
		require.NoError(c.b, err)
		count += strings.Count(string(log), text)
	}
	return count
}

func (c *cluster) readCPUSeconds() (seconds []float64) {
	for _, controller := range c.ListControllers() {
		process, err := procfs.NewProc(c.GetHandle(controller).PID)
		require.NoError(c.b, err)
		statistics, err := process.Stat()
		require.NoError(c.b, err)
		seconds = append(seconds, statistics.CPUTime())
	}
	return seconds
}

// measureCost returns the duration of run, and the CPU time of the busiest controller meanwhile.
func (c *cluster) measureCost(run func()) (seconds, cpuSeconds float64) {
	startedAt, before := time.Now(), c.readCPUSeconds()
	run()
	for index, after := range c.readCPUSeconds() {
		cpuSeconds = max(cpuSeconds, after-before[index])
	}
	return time.Since(startedAt).Seconds(), cpuSeconds
}

func (c *cluster) reportTotalCost(phase string, run func()) {
	seconds, cpuSeconds := c.measureCost(run)
	c.reportMetric(seconds, phase+"-s")
	c.reportMetric(cpuSeconds, phase+"-cpu-s")
}

// reportCPUUse reports the cores that the busiest controller uses on average, and in its busiest second.
func (c *cluster) reportCPUUse(phase string, secondCount int) {
	var total, peak float64
	for range secondCount {
		seconds, cpuSeconds := c.measureCost(func() { time.Sleep(time.Second) })
		total, peak = total+cpuSeconds/seconds, max(peak, cpuSeconds/seconds)
	}
	c.reportMetric(total/float64(secondCount), phase+"-cores")
	c.reportMetric(peak, phase+"-peak-cores")
}

// reportMetric also logs the figure, because a benchmark that fails later reports none.
func (c *cluster) reportMetric(value float64, unit string) {
	c.b.ReportMetric(value, unit)
	c.b.Logf("%.2f %s", value, unit)
}
