package clustertest

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
)

// routerPortOffset is the last client port of a cluster's reserved block. Further routers count down.
const routerPortOffset = 49

// StartRouter runs `slotkv router args...` until the test ends, and returns once it accepts connections.
// Kill, Stop, Pause and Resume accept the result.
func (c *Cluster) StartRouter(args ...string) *Process {
	c.t.Helper()
	port := fmt.Sprint(c.BasePort + routerPortOffset - c.routerCount)
	c.routerCount++
	router := &Process{Name: "router-" + port, ListenHost: "127.0.0.1", ClientAddress: net.JoinHostPort("127.0.0.1", port)}
	c.RunRouter(router, args...)
	return router
}

// RunRouter starts a router of StartRouter that is not running, at the same address.
func (c *Cluster) RunRouter(router *Process, args ...string) {
	c.t.Helper()
	handle, err := process.Start(process.Spec{
		Args:        slices.Concat([]string{c.Binary, "router", "--seed", strings.Join(c.ListSeeds(), ","), "--listen", router.ClientAddress}, args),
		Environment: c.Environment, LogPath: c.GetLogPath(router),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		require.NoError(c.t, process.Kill(handle))
		if crash := c.FindCrash(router); crash != "" {
			c.t.Errorf("%s crashed:\n%s", router.Name, crash)
		} else if c.t.Failed() {
			c.t.Logf("log of %s:\n%s", router.Name, process.ReadLogTail(c.GetLogPath(router), logLineCount))
		}
	})
	require.NoError(c.t, handle.WritePIDFile(c.GetDataDirectory(router)+".pid"))
	require.NoError(c.t, c.WaitUntilListening(c.t.Context(), router))
}
