package clustertest

import (
	"errors"
	"regexp"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
)

var successorPattern = regexp.MustCompile(`(?s).*a new process replaces the router" pid=(\d+)`)

// ReplaceRouter sends SIGUSR2, and makes router stand for the new process. It needs real time.
func (c *Cluster) ReplaceRouter(router *Process) {
	c.t.Helper()
	pid := c.GetHandle(router).PID
	require.NoError(c.t, syscall.Kill(pid, syscall.SIGUSR2))
	WaitUntil(c.t, "a new process replaces the router", func() (err error) {
		match := successorPattern.FindStringSubmatch(process.ReadLogTail(c.GetLogPath(router), logLineCount))
		if match == nil || match[1] == strconv.Itoa(pid) {
			return errors.New("the log names no new pid")
		}
		pid, err = strconv.Atoi(match[1])
		return err
	})
	handle, err := process.FindHandle(pid)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, process.Kill(handle)) })
	require.NoError(c.t, handle.WritePIDFile(c.GetDataDirectory(router)+".pid"))
}
