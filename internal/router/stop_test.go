package router_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func init() { simulator.UseRealTime(TestFirstProcessOfAContainerHandsOver) }

func TestWatchesAndTransactionsGetTheGracePeriod(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{StopGracePeriod: router.DefaultStopGracePeriod})
	watching, queuing, abandoning, uploading := r.connectClient(), r.connectClient(), r.connectClient(), r.connectClient()
	watching.requireExchange("CLIENT MAINT_NOTIFICATIONS ON", "-ERR CLIENT MAINT_NOTIFICATIONS needs RESP3", "WATCH {b}k", "+OK")
	queuing.requireExchange("MULTI", "+OK")
	abandoning.callCommand("HELLO 3")
	abandoning.requireExchange("CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none", "+OK", "WATCH {b}k", "+OK")
	uploading.requireExchange("PING", "+PONG")
	_, err := uploading.conn.Write([]byte("*2\r\n"))
	require.NoError(t, err)
	time.Sleep(time.Second)

	start := time.Now()
	go r.stop()
	abandoning.requireReplies(">3 $9 MIGRATING :1 :20")
	uploading.requireClosed()
	require.Less(t, time.Since(start), 4*time.Second)
	time.Sleep(time.Until(start.Add(router.DefaultStopGracePeriod - time.Second)))
	// The second WATCH could not end within the grace period, so it is not accepted.
	watching.sendCommands("MULTI", "INCR {b}k", "EXEC", "WATCH {b}k")
	watching.requireReplies("+OK", "+QUEUED", "*1 :1")
	watching.requireClosed()
	queuing.requireExchange("INCR {b}k", "+QUEUED", "EXEC", "*1 :2")
	abandoning.requireClosed()
	require.InDelta(t, router.DefaultStopGracePeriod.Seconds(), time.Since(start).Seconds(), 1)
}

func TestRequestOutlastsItsRouterItsLeaderAndAMigration(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	request := func(identity, line string) string {
		return fmt.Sprint("REQUEST ", identity, " ", time.Now().Add(10*time.Minute).UnixMilli(), " RUN ", line)
	}
	increment, pop, splitPop := request("1", "INCR {b}k"), request("2", "BLPOP {b}list 0"), request("3", "BLPOP {a}list {b}list 0")
	failing, client, worker := request("4", "LPOP {b}k"), r.connectClient(), r.connectClient()
	worker.sendCommands(pop)
	client.requireExchange(increment, ":1", "RPUSH {b}list x y z", ":3")
	worker.requireReplies("*2 $7 {b}list $1 x")
	require.Contains(t, client.callCommand(failing), "WRONGTYPE")
	client.requireExchange(splitPop, "*2 $7 {b}list $1 y", "DEL {b}k", ":1")
	r.stop()
	r.cluster.Migrate("3300", 1)
	r.cluster.Kill(r.cluster.FindLeader(1))
	client = startTestRouter(t, r.cluster, longTimeout).connectClient()
	require.Contains(t, client.callCommand(failing), "WRONGTYPE")
	client.requireExchange(increment, ":1", pop, "*2 $7 {b}list $1 x", "EXISTS {b}k", ":0", "LLEN {b}list", ":1")
}

// startRouterAsFirstProcess replaces the process of running by the first one of a new PID namespace.
func startRouterAsFirstProcess(t *testing.T, cluster *clustertest.Cluster, running *clustertest.Process) *exec.Cmd {
	cluster.Kill(running)
	log, err := os.Create(cluster.GetLogPath(running))
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), cluster.Binary, "router", "--seed", cluster.GetSeed(), "--listen", running.ClientAddress, "--request-timeout", "1m")
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	}
	if err := cmd.Start(); os.IsPermission(err) {
		t.Skipf("this user cannot create a PID namespace: %v", err)
	} else {
		require.NoError(t, err)
	}
	return cmd
}

func listChildren(t *testing.T, pid int) []string {
	tasks, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	require.NoError(t, err)
	var children []string
	for _, task := range tasks {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, task.Name())) // A thread may have ended.
		children = append(children, strings.Fields(string(content))...)
	}
	return children
}

func TestFirstProcessOfAContainerHandsOver(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	running := cluster.StartRouter()
	r := &testRouter{t: t, address: running.ClientAddress}
	waitForLog := func(text string, count int) {
		r.waitUntil(text, func() bool {
			return strings.Count(process.ReadLogTail(cluster.GetLogPath(running), 1000), text) >= count
		})
	}
	first := startRouterAsFirstProcess(t, cluster, running)
	waitForLog("the router has reached the cluster", 1)
	client := r.connectClient()
	client.requireExchange("WATCH k", "+OK")
	for round := 1; round <= 2; round++ {
		require.NoError(t, first.Process.Signal(syscall.SIGUSR2))
		waitForLog("the previous process has no connections left", round)
		client.requireExchange("GET k", "$-1")
	}
	require.NoError(t, first.Process.Signal(syscall.SIGHUP))
	waitForLog("reloaded the credentials", 1)
	r.waitUntil("no zombie is left", func() bool { return len(listChildren(t, first.Process.Pid)) == 1 })
	r.connectClient().requireExchange("SET k 1", "+OK", "QUIT", "+OK")
	require.NoError(t, first.Process.Signal(syscall.SIGTERM))
	client.requireExchange("MULTI", "+OK", "SET k 2", "+QUEUED", "EXEC", "*-1")
	require.NoError(t, first.Wait())

	// The crash of the router must end the container with a failure, so that it is restarted.
	first = startRouterAsFirstProcess(t, cluster, running)
	waitForLog("the router has reached the cluster", 1)
	child, err := strconv.Atoi(listChildren(t, first.Process.Pid)[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(child, syscall.SIGKILL))
	require.ErrorContains(t, first.Wait(), "exit status 1")
}
